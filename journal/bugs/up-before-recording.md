# Status called a cell whole while its recorders were not (P30)

**How it showed.** `nodes_die_and_freeze_and_no_client_notices` failed once, on a busy machine. Two of six nodes had been lost and had come back. Status showed all six as up, with nothing degraded, and 70 ms later the test killed two others.
Every write then waited for two minutes, and got "the cluster is out of space", in a cell that held 24 MiB.

**A wrong guess.** The message pointed at the accounts of space, and the controller's log had been cut from the output. Nothing in admission could explain it, and 119 runs of the same steps on real processes passed.
But an extent is also denied when it cannot be saved, and the gateway cannot tell the two apart.

**The cause.** While the two nodes were lost, the recorders shrank to the other four, of which three must save a change. A node that returns is up as soon as its inventory has been compared, but it is a recorder only some saves later.
Two deaths in between leave two of four. Nothing can be saved then, not even a change of recorders, until a node returns or an operator forgets it.

With both nodes frozen and thawed, and status polled without a pause, 3 real runs of 47 stalled. Each had the recorders n2 to n5 as the last line about them in its log.
The window is not always short. The old set is dropped only when its leases have been recalled, which takes up to 6.4 s among nodes that have just started.

| What status showed, at the moment when nodes were killed | Seeds of 40 that stalled | After the fix |
|---|---|---|
| Two lost nodes of six are up again. Two others die | 30 | 0 |
| Two of nine are lost, and nothing is degraded. One more dies | 29 | 0 |
| One of five has been resumed. Two others die | 40, a second after its maintenance began | 0 |
| One of five is up again, after its disks had refused writes. Two others die | 40 | 0 |

The last had a second cause, which alone also fails all 40. A node that has failed to take a copy is passed over for 5 s, and that outlasted its restart. It now ends when the node comes up.

**The options.**

| Option | Outcome |
|---|---|
| Keep lost nodes as recorders, down to five. Three of five save as well as three of four do, and a node that returns counts at once | Rejected. Four nodes must serve reads after two more losses, and two of five cannot. No quorums allow both, since {n2, n3} and {n0, n1, n4, n5} do not overlap |
| Count the metadata itself in `degraded_bytes` | Rejected. That is defined as data in extents, and it would rise at every return with no failure |
| Keep the node out of use until it records | Rejected. These are the cells with the fewest nodes, and writes and repairs may be waiting for just this one |
| **Use the node at once, but show it as suspect until the recorders have followed** | Chosen. A new leader already does that with the nodes that it has not checked, and their data likewise counts as degraded |

Only a change that gains tolerance holds a state back, so in a cell with five domains in service a returning node is up at once. A state that has been shown is never taken back. If the recorders cannot change, nothing is held back, and the warning about unsaved changes applies.
`weir node resume` now waits up to a second for the change, as a drain does. The gateway's message names both causes.

After the fix, none of 120 real runs of the tight sequence stalled, and the test that had failed passed 30 runs of 30.

**The fix went too far.** A node that is added to four, or replaced among five, gets pieces before it records. They counted as degraded, although nothing had failed, and two real tests in `changes.rs` saw that on a busy machine.
Now a node that held no pieces when it came up or was resumed degrades nothing. It is still shown as suspect, since the cell does not survive two more failures before it records.
Showing it as up would have brought the bug back for a replaced node, and giving it no pieces is the third option above.

**What is left.** Two failures before the record of both sets is saved stop writes until one node returns or is forgotten. That takes some milliseconds, and status does not invite them.
A node that keeps failing to take a copy is shown as up, since it serves. A warning names it after 20 s (`status_names_a_node_that_is_up_and_keeps_failing_to_take_a_copy`).

**The tests** are in `changing_recorders.rs` among the simulator's scenarios.

## The long window

An independent test of the known issues at 4c34823a killed two of six nodes 3 s after all had restarted and two had returned. A write waited 65 s, and got ENOSPC.

**The cause.** The record of both sets had long been saved, and the leader only waited for the old set's leases. Two of the four are enough to recall those. But the leader took no step of a change while saving was stalled, although that very step would have ended the stall.

**The fix.** A stalled leader goes on with whichever set has all that is awaited. The protocol always had to allow for that, since a stall can begin just after the step. The model took the step only with every change saved, and now needs only the roster's record saved.
The test is `a_change_of_recorders_is_finished_although_the_former_ones_can_no_longer_save`, of whose 40 seeds all failed. Writes still wait for up to 6.4 s.

**What is left.** A leader that takes over in that state must first save its term under both sets, which it cannot. It may not skip that. An earlier leader may have called the change off and saved more with the old set alone,
and the record of both may never have been saved, so that a recovery would not ask the new set. An expected failure shows it.

**An attempt.** Controllers now remember what was saved, so a new leader might learn that the record of both is. We gave the model's leaders that knowledge for free (`FinishesAnInheritedChange`). All its promises held if no change is ever called off.
Otherwise it lost a saved change in 14 steps. The new leader saves with the new set alone, the store goes back, and the earlier leader calls the change off. The old set then validates that store without having heard of the new leader.

So one of the two ways out of a change must go. But 0.3.0 calls changes off, and its leaders can precede or follow this one. Without that way, writes also stop if the new set fails instead.
To drop the old set before its leases have ended would close the window too, but a later leader must then know of those leases, and 0.3.0 would not read such a record. Either needs a new version. Until then a node must return or be forgotten.

## Why a new leader does not finish the change

The old leader may go on with the next recorders alone, since it has saved its own term on both sets. We tried on paper to let a new leader do so once its store is validated, with a mark in the store that the change had been saved.

That serves older bytes. Say the former recorders are A to D, and the new leader hears only C and D of them. The old one may have called the change off, in a commit that reached just A and B, and that a store which has gone back lacks.
The new leader saves writes on the next set. A third leader loses the store, and hears A and B. Their copy names only the former set, and two of those are enough to validate it and to serve reads.

So a term must first be saved on both sets, unless the mark also forbids calling the change off. That would stop the cell if the next set were the one to fail, which is as likely. `a_new_leader_finishes_a_change_of_recorders_although_the_former_ones_can_no_longer_save` is expected to fail.
