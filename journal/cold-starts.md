# After a cold start, hear everybody
<!-- Control and operation: why a cell waits for absent nodes or an operator's word after a blackout, and what that costs -->

## The problem

[Five runs](bugs/look-alikes.md) served older bytes or denied a volume. Each looked, to every running process, like a harmless run in which Weir had promised to go on unaided.
We had called them impossible to fix. They were impossible only while that promise stood, since waiting is safe in both runs of each pair. A sixth run was [a recovery that called an older copy whole](bugs/recovery-says-whole.md).

## The rules

| What | Waits while | Home |
|---|---|---|
| The store | A recorder is silent, and those that have restarted or are silent could be a quorum | `Roster::is_cold` |
| A dead gateway's credit | The same, among the holders of its notes | `are_notes_cold` |
| An open log | A copy is silent, and none has been up since the extent was opened | `log_end::end_without` |
| A recovery of the store | Any recorder is silent | `awaited_among` |
| A silent gateway's session | A quorum of recorders has been forgotten, for 65 minutes | `ownership/stranded.rs` |
| Lists and denials of an empty store | No operator has begun the cell | `CellInfo::is_begun` |

The first five end at `weir go-on`. The models of recorders, credit, log ends and leases each have the new fault, and a planted flaw that is the old rule. Each flaw is found.

## When is a start cold?

| Option | Verdict |
|---|---|
| Only if every recorder that answers has restarted | Narrowest, but wrong. Two frozen recorders that missed the write are enough to end the wait, and older bytes are served |
| **If the restarted and the silent could be a quorum** | Chosen. From four failure domains on that takes faults in three, which is more than any policy survives |
| Whenever any recorder is silent after a failover | One dead node and a controller's crash would need an operator |

A restart counts only until a leader has found that recorder up to date. So restarts in turn add up only while no controller leads.

Nothing of the cell can go on beside a silent recorder. The history that only it has may have written to any volume, and a repair would ship under a ballot that outranks its copy.
A node that is no recorder holds up only the logs that it has, and those get [spares](repair.md#open-extents) meanwhile.

A blank recorder has been heard, so the new rule never waits for it. We first missed that a wiped node takes no calls until it may rejoin, which an erased store cannot allow.
The seeds found that, and such a node now reports that it has read all its disks and they are blank. The older rule stays beneath it, and still stops a cell of three with one blank node, or of five with two.
To drop that would serve older bytes after one machine has gone back while another has not mounted its disks, which 0.3.1 survives.

Since 0.5.0 that report [counts for nothing](bugs/unmounted-node-was-heard.md), and [the word is part of the roster's rule](bugs/small-cell-without-its-store.md).

## The word

| Option | Verdict |
|---|---|
| `weir node forget` | It works, but gives up the node's data, and is refused if the node may have a last copy |
| `weir metadata dismiss` | It ends only the first of three waits, for one node |
| A word without names | A node that fails a moment later, or is slow to answer one fence, would be passed over too |
| A flag on the node until it is heard again | A node with a missing disk is heard all the time |
| **Names, and the next piece identifier** | Chosen. The node's record keeps that number, so the word outlives a failover, needs no clearing, and covers no later log |

The word is lost if the store is before it has been saved. The cell then asks again. A cell of version 10 cannot store it, so its logs keep the timer of 0.3.1.

## A forgotten quorum

| Option | Verdict |
|---|---|
| Recorders extend no lease an hour after a leader's last call | Every longer outage of the controllers would stop all guests |
| Wait for a word on the gateway, without a limit | That is one more word that can be wrong |
| **After an hour the gateway needs all recorders** | Chosen. One that is left can then recall the lease. An outage stops guests only if it lasts an hour and a recorder fails too. No message has changed |

A store that goes on from a backup has forgotten its sessions, so it cannot wait for them. Its volumes give errors until their loss is accepted, and the manual says to stop the old gateways first.

## Beginning a cell

Since 0.5.0 [no creation begins a cell](bugs/creation-began-an-erased-cell.md). The rest of this section is what we thought at 0.4.0.

A flag such as `--new-cell` would stay in a unit's settings, and so would be there on the day of the erasure. `weir join` runs on replaced machines too. So the act is a command.
An operator's `weir volume create` counts as one while no cell of the cluster has begun, which keeps procedures that start the roles by hand working. The API cannot, since it first has to learn that the name is free.

Such a creation cannot be told from a mistake. Take two runs. In one, new machines are started by hand, and the first volume is created. In the other, the store and every controller's state have been erased, only blank nodes run, and the same is done.
Every running process has the same disks and gets the same messages in both, for as long as the former nodes stay away. So it gives the same answers. Scripts for 0.3.1 need the first run to create the volume and then to list just that one.
To refuse the creation would only move the same guess to `weir metadata begin`, which a script runs just as blindly. So lists and bare names are beyond help, and [the fault model](../docs/design/fault-model.md#what-cannot-be-told-apart) says so.

The runs differ in two places, and there Weir must do better. A URI that Weir has printed names its store. The new cell answered it with "no such volume", and now says that it does not have that store.
And former nodes that return are turned away unharmed, while status names one and says how to get their cell back. They cannot be allowed to stop the new cell, or any stray node could stop any cell.

`a_creation_among_blank_nodes_on_an_erased_store_denies_no_volume` was an expected failure that demanded the impossible list. `a_cell_that_is_begun_on_an_erased_store_neither_denies_nor_harms_a_former_volume` takes its place.
It has the same faults, gives the new volume the former one's name, and demands the refusal, the warning, and the former bytes after the advice has been followed.

## What it costs

No request takes longer. Of seven recorders, any one that stays away after a blackout now stops the cell until an operator comes, where two could be missing before.
About forty scenarios expected such service unaided. They now give the word in advance.

## Replaced tests

- Those scenarios have one new first line, and run again in the module `at_a_word` with the default. There an operator gives what status advises, the same bytes are demanded, and a run that needed no word fails.
  Those that assert a wait or older bytes have no such copy. `takeovers/cold_starts.rs` and `look_alikes.rs` show the default's side of them.
- `five_nodes_serve_three_copies_unaided_after_a_blackout_that_destroys_two` was an expected failure. It now demands the wait, gives the word, and demands the right bytes. `real/cold_starts.rs` does that with processes.
- The test of a forgotten quorum wrote through another gateway at once. It now demands that this write waits, also across a failover, and makes the same last check after 65 minutes.
- The test of a dead gateway's notes accepted any answer but older bytes. It now demands none, and the newer bytes once the third holder is back.
- `a_new_cell_holds_up_no_other_while_its_nodes_join_and_needs_no_command` now demands that the cell takes no volume before the command, and one afterwards.
  It repeats one creation throughout. The directory carries out a creation that got no answer once the cell is begun, so a second request for that name was rightly refused. It also opens the volume, and creates another.
- Four more scenarios met the wait once they ran with recorders. They give the word in advance, and three have a copy in `at_a_word`.

  | Scenario | Why it waits |
  |---|---|
  | `a_store_that_is_rolled_back_by_less_than_a_heartbeat_...` | Five of seven recorders are forgotten, and the gateway's machine restarts, so nothing shows that its last run has stopped. Status advised starting it, and now says when that helps |
  | `nodes_that_started_without_their_journals_...` | After a blackout, one recorder's journal stays away |
  | `the_last_writes_to_a_lost_leaf_..._returns_late` | A backup is restored while a recorder is away |
  | `trying_an_older_backup_waits_for_a_missing_copy_...` | The same. It asserts that the log waits for that node, which the word would end, so it has no copy |
- The second controller of `a_leader_that_is_left_with_one_of_three_recorders_...` is started by hand, and now gets the cell's setting too.
- `a_controller_takes_no_call_that_is_meant_for_another_clusters` begins its cell first. The test of a controller's objection splits the advised names at commas, as the command does.
- A seed draws either setting. With the default, it reads everything back after a destroying blackout twice: at the word, and again once the nodes are forgotten.

## The rules in full

This is the detail behind [the manual's page](../docs/design/recorders.md), as it stood at release 0.4.0.

A start is **cold** if the recorders that have restarted or are silent could be a whole quorum. No process that has kept running need then know of the last change, and any number of disks may have gone back.
So the leader waits for every recorder's answer. One that answers blank has been heard. The holders of [a dead gateway's notes](../docs/design/credit.md#ending-a-credit) are waited for in the same way, and so are the copies of an open log if none of their nodes has kept running.

`weir go-on --without NODE,...` is the operator's word that ends all three waits, and status gives it with the names. Unlike `weir node forget`, it gives up none of a node's data. It covers only the logs that exist when it is given.
It refuses silent recorders that would make a quorum, since they could still be extending a lease. So do `weir metadata dismiss`, which ends only the wait for one recorder, and `weir metadata recover --without` while the store is whole.

With `--after-blackout go-on`, only the rules of the last section hold, and a log with 3 copies goes on from two once the third's node is lost. Logs also do that until `weir upgrade finish` has switched version 11 on.

Forgotten recorders may only be cut off. If they are a quorum, they can go on extending the lease of a gateway that is cut off with them. So a gateway that no leader has answered for an hour needs the agreement of every recorder, and the leader keeps a silent gateway's session for 65 minutes.
The wait ends sooner when that gateway calls or is started again, or when an operator has made sure that it has stopped and names it in `weir go-on`. It has no time limit if every recorder has been forgotten, and is left out with `--after-blackout go-on`.
