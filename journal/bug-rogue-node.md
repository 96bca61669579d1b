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

**An independent review** read the calls that a node may make or answer, and found no way past the three guards, or past a dismissal. It found another way to the same harm.

## The worker of a job was believed

**How it showed.** The worker of an encoding or a squeeze said that it had built the new pieces, or wrote false ones with the right checksums. The old ones were deleted on every node.

**Fix.** In a cluster with credentials, a job that writes to any node but its worker is checked before the switch (`controller/background/checks`). A second node works out
the SHA-256 of each such piece from the old ones, and each holder reads its new piece back from its disk. For a rewrite the checker reads one piece more than it needs and compares them,
and its own piece is kept from the worker, so no holder of an old piece gets false bytes through either. A failed check counts against all who may have lied, and the retry goes to others.

**Tests.** `state/tests/rogue_workers.rs`, `jobs/dry_runs.rs` and `only_a_finished_piece_of_the_right_length_has_a_digest`.

**Cost.** Two new calls, so nothing is checked before version 9. Counted in extents, an encoding to 4+2 moved 2.5 to and from disks, and now moves about 6, so it takes at least twice as long.
A repair of two pieces at once moves 11 pieces instead of 6 under 4+2, and 5 instead of 3 with copies. The bound counts 10 and 4, and the rest comes out of its margin.
An extent whose old pieces disagree is not rewritten, and status says so. A repair or a move of one piece costs what it did, and so does everything without credentials, where anybody can delete any piece.

**Rejected.** Asking the targets only whether they have the pieces, since the worker chooses their bytes. Reading the new pieces with ordinary reads, since flash may serve a piece that was never finished.

**Still open.** A node can serve false bytes from its own pieces. Gateways believe them, and a repair or a move copies them to another node. Comparing k + 1 pieces would not mend that:
a repair of two copies or of 4+1 has no piece to spare, and a gateway that cleans would still copy them. It needs a checksum in each slot that nodes cannot compute, which is a new format of all stored data, and was not tried.

## One node was believed about the end of a log

A node that called its copy authoritative and empty had the other copies deleted, by a new owner or by [the controller](bug-endless-waits.md). Now no end is found
if another copy knows that more was acknowledged. Every piece is then kept, and the volume waits for `weir volume accept-loss`, which goes on with the longest copy.

**Still open.** A node hears that an append was acknowledged only with the next, and forgets that when it restarts, so a liar can still cut off what the others do not know of.
Taking the longest copy instead was rejected: a liar would claim more than the others have, and their pieces would be replaced with its own.

## What a second review found

An independent review ran 336 random seeds with checks (`weir-sim sweep --checked`) and 105 of full cells, and all were clean. With two nodes lost under load, a checked repair
of 1.25 GiB took 36 s of a bound of 59 s with three copies, and 15 s of 29 s with 4+2. Absurd figures in a heartbeat or an inventory stopped neither the controller nor a repair.

**Still open.** A node can fill other nodes. A put of one slot reserves a whole piece, and a node does not know which pieces have been asked for.
A fix needs the controller to announce them, or to sign them, and has not been tried.
