# A guest that connected while nothing could be saved was forgotten with the store

**How it showed.** It was known from [the design of uses](../uses-and-names.md). A scenario then rolled a disk back under its guest.

**The cause.** While too few recorders can save, the leader lets clients in all the same, so that they can read. Only the store and the gateway then had the use. If both were lost, the volume counted as unused, and its bare name was not held.
With the store alone, that lasted until the gateway had reached the new leader.

## The options

| Option | Verdict |
|---|---|
| Keep such clients out | Two lost nodes of four are within the policy, and no guest could connect to read |
| Wait until the recorders that are left have the change in their copies | A leader that has begun without a quorum may not write to any copy. The model of recorders has that as the flaw `ShipsOnFewPromises` |
| Doubt every volume after each lost store | Every deletion would then need an eviction, after a fault that must need no operator |
| Doubt them only if a promise shows a term that shipped nothing | It misses a store that goes back within that term |
| Put the uses themselves beside the promise | They hold attachments' secrets, and about sixty would fit |
| **Put a note of the volumes beside the promise** | Chosen. Any validated leader may write a promise, and 1,024 volumes fit. Beyond that the note stands for all |

## The rules

1. A client whose use is not saved is served once so many recorders have a note of its volume as must know that a leader runs ahead. The note has a version of the store that has the use.
2. Those recorders and any quorum have one in common. A new leader takes no command until a quorum has answered, so it has then read a note.
3. If its store lacks the note's version, it gives each of those volumes an absent client of the bare name, and one for each attachment. These end as any other, with an eviction or a later writer.
4. A leader writes over a note only once it has taken that into its own. It ends its own once that is saved, and a recorder keeps a note through any promise that does not speak of it.

The note is signed, so a node cannot make volumes count as used. The overlap is that of `Roster::may_run_ahead`, which the model of running ahead already relies on. The note has no model of its own.

## What it costs

Nothing while the recorders can save. Otherwise a handshake takes two more calls to the recorders that are left, and a sync on each.
If too few of them can write even that, the client waits. A whole quorum is then broken or out of the leader's reach, and nothing connects without a leader either.

An absent client stays even if the real one's gateway has lived and reports its goodbye, since the note does not say whom it stands for. So such a volume may need `weir volume evict` before it is deleted.
A recorder that misses the end of a note can bring that client back at a later failover. Both err towards a refusal.

**The tests** are in `writers/goodbyes.rs`. `a_guest_that_connects_while_nothing_can_be_saved_outlasts_its_gateway_and_the_store` has 16 cases: an old or a new leader, a store that is erased or goes back, a failover in between or none, and one loss or two.
A volume without a client must stay unused in each. The next test shows that a failover on a whole store leaves no such client. No test has a command that races with a recorder's first answer.

## What failed

At first the handshake waited for the note. Four scenarios connect while every node is stopped or cut off, and their handshakes ran out of time, as a guest's would, which most take for a missing volume.
So the handshake ends as before, and the first request waits. A client that has been served nothing can be forgotten, since it cannot tell that from having connected later. `a_new_client_reads_only_once_the_leader_reaches_recorders_again` shows the wait.

In three of those scenarios the new client's request now waits before it reaches the volume, so they would show less. Each keeps its scene, and runs again with only the gateway cut off from the nodes.
They are `what_a_closed_connection_had_queued_does_not_land_on_a_later_write`, `zeroing_a_hole_waits_for_what_an_older_connection_has_sent_to_the_nodes` and `abandoned_reads_of_nodes_that_are_away_do_not_use_up_a_volume_s_connection_quota`.

## Where no disk takes writes

The first fix, 4cf1352e, was taken back. Where no disk takes writes, the recorders answer but can write no note, so a new client waited for good and `a_trim_is_refused_while_no_disk_takes_writes` failed.

If every process then restarts and the store is erased, no durable byte tells that cell from one that had no client. So one of three things must give.

| Option | Verdict |
|---|---|
| The client waits until a disk takes writes | Sound, but nobody could copy the data off a cell whose disks have all turned read-only |
| Every volume is doubted after a blackout that loses the store | Rejected above |
| A refusal counts as a note | The client is forgotten with its gateway and the store alone |
| **The recorder keeps the note in memory, and tries to write it at each call of the leader** | Chosen. It answers only once two writes have failed, since the first failure can move its copy to another disk |

A new ballot is still promised only on disk. `a_guest_that_connects_while_no_disk_takes_writes_can_read_and_outlasts_its_gateway_and_the_store` is the test.

## The recorders restart too

That left the client forgotten if those recorders restarted, and its gateway and the store were lost. An independent test at 7384e329 showed it on real processes.
The table overlooks one durable place: the state directory of the leader's controller.

A recorder now says when its note is only in memory. The controller then writes the store's version to a file before the client is served, and removes that once the uses are saved.
A later leader reads its own file, and a standby tells it of another. If the store lacks that version, every volume gets an absent client. The file names no volumes, since it is so rarely needed.

It costs one sync for each handshake while no disk takes writes, and nothing otherwise. A directory that hangs holds a client up for 2 s. This holds from version 12 on.
The test is `a_guest_that_connects_while_no_disk_takes_writes_outlasts_a_blackout_that_erases_the_store`.

**What is left** is that the controller's state is lost as well, or that controller returns only after the rollback. [No byte then tells](../what-cannot-be-fixed.md#a-guest-of-which-nothing-durable-knows) of the guest.
