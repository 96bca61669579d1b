# One node's key could delete every piece, or stop the cell until a restore (S2)

**How it showed.** A node with a stolen key listed other nodes' pieces in its inventory, and was ordered to delete them. It hung up, and passed the
controller's next connection on to an honest node, which carried out the repeat. Or it sent one heartbeat with a revision that the store had never had,
and the cell stopped until a backup was restored.

**Cause.** A piece was an orphan if that one node's layouts lacked it, and a caller checked only the role in a server's certificate. A report of a
rollback has no proof, and was recorded for good.

**Fix.** Each of three things now stops the deletion: [the rule for orphans](bug-swapped-disks.md), [the addressee](bug-swapped-addresses.md), and the
caller's check that the certificate has the name of the node that it means.

A report of a rollback still stops the cell, since it may be true. `weir metadata dismiss NAME` sets one process's word aside for good, and that process then
counts as silent. Every objector is recorded, so dismissing one does not dismiss another that has died since. The store is then validated afresh.

**Tests.** `real/security/rogue_node.rs`, `a_node_whose_word_has_been_dismissed_cannot_stop_the_cell_again` and
`dismissing_one_objector_leaves_the_word_of_another_that_has_died_since`.

**Cost.** A new call, and two fields in the cell's record. Both need version 9, so a cell that is stopped at version 8 still needs a restore.

**What failed.** Nothing was tried and given up. Not believing a lone objector was rejected: after a short rollback, one node may be the only one that knows.

**An independent review** read the calls that a node may make or answer, and found no way past the three guards, or past a dismissal. It found another way to the same harm, which is still open.
The worker of a job need only say that it has built the new pieces, and the old ones are deleted on every node. `a_node_that_only_claims_to_have_encoded_an_extent_cannot_have_its_copies_deleted`
shows it, and is expected to fail. Asking the targets whether they have the pieces would not do, since the worker can write them with any bytes and right checksums. A second node
would have to read both the old pieces and the new, which doubles the reads of every job, and was not tried.
