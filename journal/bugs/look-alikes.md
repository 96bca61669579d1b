# Runs that look like others

The manual has long listed these as [beyond the tolerance](../../docs/reference/promises.md#beyond-the-tolerance), or as limits. A review of the admitted limits at 4c34823a counted each as a bug.
We arranged each in the simulator, in [`look_alikes.rs`](../../crates/testing/sim/tests/scenarios/metadata/look_alikes.rs), and looked for anything that a running process could tell it by.

## What controllers remember

**How it showed.** Of five nodes, D and E are off, and a write is saved on A, B and C. The store, A and B go back in a blackout, and C is late. The cell served older bytes. And blank nodes made a new cell of an erased store if the leader had forgotten the former one, although a standby had not.

**The cause.** We had argued that nothing which runs could tell. A second reader pointed out that the controllers could, had they kept what they knew.

**The fix.** Each controller keeps the last saved version in its state directory, and objects to a store that lacks it. Standbys tell the leader both things that they remember. [The design page](../../docs/design/recorders.md#what-controllers-remember) has the rules.
An objection only withholds a validation, so no step of the model has changed.

| Option | Verdict |
|---|---|
| Sync the version while it is shipped, or let standbys take it from the store | No. It may never be saved, and every recovery under load would then need an operator |
| Write it in the background | No. The last write before a blackout is the one that is lost |
| **Sync it after the quorum has it, and before the reply** | Chosen |
| Object as soon as the term begins | No. `weir metadata recover` would fail where it should wait for nodes |

**What failed.** We first thought that the standbys need no time, since no volume is granted for 6.4 s anyway. But the leader had shipped under a new ballot by then, so C's copy was outranked and could not be recovered.

**The cost.** Each change takes one more sync, in turn. A blackout that a recorder misses takes up to a second longer. A rollback on purpose needs a dismissal for each controller.

**The tests** are `no_older_bytes_are_served_if_two_of_five_nodes_go_back_with_the_store_and_a_third_is_late` and the four after it, and `three_blank_nodes_on_an_erased_store_deny_no_volume_while_any_controller_remembers`.

## Wrong answers

0.3.1 left these, each with an expected failure. 0.4.0 [gives up the twins' promises](../cold-starts.md) and waits, so all five tests pass. In each row, every disk and message that any running process can see is the same in both runs. So they act alike in both, and a wait in the first breaks a promise in the second.

| The run that goes wrong | Its twin | What the twin is promised |
|---|---|---|
| The run above, if the state of every controller that returns has gone back too, or lacks the write | The power failed before the write, and C has died | One lost node stops nothing |
| The controllers, D and E are off, and a gateway notes an extent on A, B and C. It dies, A and B go back in a blackout, and C is late | The power failed when the controllers stopped, and C and the gateway have died | The same |
| Two of a write's three copies go back in a blackout, and the third's node stays away until it is lost | The power failed before the write, and that node has died | The same, after `rebuild_after` |
| Five of seven recorders are cut off with a gateway, and the operator forgets them and accepts the loss. That gateway serves older bytes | For the five, the controllers and two nodes have died. For the others, the five have | Reads go on without controllers for any time. An operator can give up dead nodes |
| The store and all controllers' state are erased, no directory knows the cell, and blank nodes of three domains call first. They deny the volumes | A new cell starts | It takes its first volume with no other command |

| Option | Against |
|---|---|
| Wait for every recorder, or every holder of notes, after a blackout | It is safe, but one dead node would stop every cell until an operator comes |
| Wait for them for a while | [It was tried](late-witnesses.md#small-cells). Every blackout that cost a node stopped all volumes for that long, and the answer was still wrong afterwards |
| Compare the times at which the nodes stopped | The images are from the moment at which D and E stopped, so the times agree |
| Distrust holders whose copies are behind what the controller remembers | So are those that lost power a second before the rest |
| Save on four of five | A cell could then save nothing after the two failures that its policy survives |
| The gateway keeps its notes on a disk of its own, and hands them in at its next start | It helps only if that machine is back within seconds of the controller, and not at all if the extent lay on A and B. Gateways would need durable state for that |
| Let controllers remember the ends of logs too | They learn of no append. Each write would have to wait for a fourth disk, and could not go on without controllers |
| Let the recorders' leases end after some hours, and have `node forget` wait as long | An outage of the controllers would stop guests, and so would the loss of a quorum, for those hours |
| A command that creates a cell | That does tell the last pair apart. But every procedure of 0.3.0 would then wait for ever, and the former cell loses nothing as it is. It belongs with the next change of version |

A counter that cannot go back, such as one in a machine's TPM, would tell the first three from their twins. Weir assumes no such hardware.

A second reader accepted that no safe fix exists for the forgotten quorum, and held that waiting would be a fix for the first two. It is one only if the twin's promise is given up.

## The same choice, made the other way

Five nodes serve nothing after a blackout that destroys two, although 3 copies survive that. Take these two runs, which are alike until the moment t.

| | The blackout | Its twin |
|---|---|---|
| At t | All power fails, and B and C are destroyed | D and E lose power. Images are taken of A and of the controller's machine |
| Then | Nothing | A, B and C save and take a write. All power fails, and the two images are put back |
| At the start | A, D, E, the store and the state directory are as at t. B and C are silent | The same |

Whatever reads the volume in the first serves older bytes in the second. So the cell waits until an operator dismisses or forgets B and C.
A cell of three that lacks one node after a blackout, or has lost its store with one recorder while another restarts, waits for the same reason.
So does a volume whose last writes have only one of their three copies at hand, since that one may be A's.

**What controllers remember does not end that.** It can prove that a store is old, and not that it is current, since an image of a machine has both the store and the state directory.
We tried it: a leader whose store had the last version that it remembered took no restarted recorder for one that may have gone back. `five_nodes_serve_three_copies_unaided_after_a_blackout_that_destroys_two` then passed,
and `no_older_bytes_are_served_if_one_node_goes_back_with_the_controller_s_machine_and_two_are_late` read older bytes. So it was not kept. With standbys it would also need the word of every controller, of which no list is stored.

We thought of saving on all five while all answer, and recording first when fewer will do. That record is itself saved by only three, and so goes back with A.

## What has no twin

**Older bytes after `accept-loss`.** When the store and too many copies are gone, so is the only record of which pieces make up a volume. Every request fails until the operator accepts that, and older bytes are then what was asked for.
The pieces' tags [cannot prove](restore-in-silence.md#options) that nothing is missing, so no rebuilding from them could end the doubt. The second reader accepted this, and the wait of five nodes.

**The same before `upgrade finish`.** A cell of version 9 has no copies. Its nodes may be of 0.2.0, which cannot keep one, and a leader of 0.2.0 confirms changes without them. So no copy could be known to be whole, and it would be a backup like any other.

**ENOSPC while nothing can be saved.** Such a write [once waited for ever](refusals-without-witnesses.md). Of the errors that NBD has, only ENOSPC has QEMU pause a guest by default, and any other would reach its file system. Status names the true cause.
To take the write would lose it with the store. The second reader called the choice between the error and the wait a trade, and no necessity.
