# Reads waited for ten minutes after a takeover beside two dead nodes

**Found by** an independent test of the record at 7384e329. It killed two of four nodes, and restarted the gateway of a volume with 3 copies. A read returned after 598 s, with the right bytes.

**Cause.** A node hears that an append was acknowledged only with the next. So the new owner finds the log's last write on one node, and cannot tell whether the others have it. It shows such a **tail** to nobody before that has all its copies again.
Two nodes have no room for three copies, so the whole volume waited until the others counted as lost.

**Fix.** A log that has rested for 100 ms tells its copies how far it was acknowledged. A resting volume then has no tail, and opens at once. This needs version 12. A volume that was being written still waits.

**Cost.** One small message to each copy after a write that no other follows within 100 to 200 ms. It touches no disk. A busy log sets one more timer in each 100 ms. We have not measured either.

**The test** is `a_volume_that_had_come_to_rest_is_read_whole_after_a_takeover_beside_two_dead_nodes`.

## Reading the other blocks was wrong

We also had the owner serve the reads that touched no block of the tail, once that had gone uncopied for a second. We took those blocks to be the same wherever the log turns out to end.
They are not, which [gave a wrong answer](read-beside-a-tail.md), and so we undid it.

A safe form would first save the log's end, so that no later owner takes a longer copy. It would need a record for an end whose tail is still in doubt, and a model. We have not tried that.

`only_the_blocks_of_the_last_write_wait_after_a_takeover_that_has_nowhere_to_copy_them` is expected to fail.

## The last write has no safe fix

A read of a block that was written in the owner's last moment still waits. Take two runs in which A and B are away, and C has the new bytes and no word of their acknowledgement.

| | The write was acknowledged | Its twin |
|---|---|---|
| A and B | Have the new bytes | Have only the old ones, which were acknowledged |
| Then | Nothing | A and B return, and C is destroyed before they have caught up |

The owner sees the same in both, and in the first only the new bytes are right. Once it has shown those, the twin can only go back to the old bytes, which is a wrong answer, or give an error for a block that two sound nodes have.
Never were more than two nodes away at once, so that is within the tolerance. The model of the takeover finds this as `LeaveSilentCopiesShort`. A copy on the fourth node only makes the twin need the loss of that node too.
To tell a copy of each acknowledgement before the client would double the time of every write.

`a_volume_is_read_after_a_takeover_although_its_last_writes_have_nowhere_to_be_copied` kills the nodes at the instant of the acknowledgement, and is expected to fail.
