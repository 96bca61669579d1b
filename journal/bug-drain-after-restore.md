# After a restore, a drain never ended (M14)

An independent review drained a node after a restore, as status advised. The command waited until the node used nothing, but pieces from after the backup are unknown to the store, and are neither moved nor deleted.

Status now leaves those out of what a draining node uses, and goes on warning of them. `a_drain_ends_after_a_restore` shows it. The fix costs nothing.

The drain of one disk is [still open](open-bugs.md), since the node itself counts what is left. Deleting such pieces would end it, but a later backup may need them, and a drain can be called off.

An independent review found no other way than for the node to move such pieces between its own spindles, which was not tried: its recovery would have to settle a piece that two tables list.
A node that has been drained still has those pieces, and a later backup loses them if it is emptied.
