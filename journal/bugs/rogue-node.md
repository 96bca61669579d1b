# One node's key could delete every piece, or stop the cell until a restore (S2)

**How it showed.** An independent review found it at 6ad5a2e. A node with a stolen key listed other nodes' pieces in its inventory, and was ordered to delete them. It hung up, and passed the
controller's next connection on to an honest node, which carried out the repeat. Or it sent one heartbeat with a revision that the store had never had,
and the cell stopped until a backup was restored.

**Cause.** A piece was an orphan if that one node's layouts lacked it, and a caller checked only the role in a server's certificate. A report of a
rollback has no proof, and was recorded for good.

**Fix.** Each of three things now stops the deletion: [the rule for orphans](swapped-disks.md), [the addressee](swapped-addresses.md), and the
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
An extent whose old pieces disagree is not rewritten, and status says so. Everything costs what it did without credentials, where anybody can delete any piece.

**Rejected.** Asking the targets only whether they have the pieces, since the worker chooses their bytes. Reading the new pieces with ordinary reads, since flash may serve a piece that was never finished.

## One node was believed about the end of a log

A node that called its copy authoritative and empty had the other copies deleted, by a new owner or by [the controller](endless-waits.md). Now no end is found
if another copy knows that more was acknowledged. Every piece is then kept, and the volume waits for `weir volume accept-loss`, which goes on with the longest copy.

That left the last append, which is mended [below](#the-last-append).

## What a second review found

An independent review ran 336 random seeds with checks (`weir-sim sweep --checked`) and 105 of full cells, and all were clean. With two nodes lost under load, a checked repair
of 1.25 GiB took 36 s of a bound of 59 s with three copies, and 15 s of 29 s with 4+2. Absurd figures in a heartbeat or an inventory stopped neither the controller nor a repair.

It also found that a node could [fill the others](#a-node-could-fill-the-others).

## A node's false bytes were believed

**How it showed.** A node changed a slot and put its checksum right. Gateways served it to the guest, and a repair or a move copied it to an honest node.

**Fix.** With credentials, the controller gives each new extent a random key, and gateways [sign its slots](../../docs/reference/formats/volume.md#signatures). The key is in the extent's record, so snapshots, clones, backups
and restores carry it with no further rule, and an extent is either signed throughout or not at all. A gateway that meets a false slot asks every piece, and tries every way to make the slot from their answers (`gateway/fetch/signed`).

A node writes the bitmap of a squeezed extent, and a false one made reads fail. So the controller signs the bitmap in the extent's record, and a false one is read around too.

Nodes cannot check signatures, so a repair or a move reads one piece more than it needs, the *witness*, and fails if they disagree. A node that warms its flash for a copy that is away now reads only its own copy,
or a liar's slots would pass for its own.

**Tests.** `scenarios/false_slots.rs`, which changes slots on the disks without changing their checksums, `a_node_that_serves_false_bytes_does_not_spoil_the_piece_that_is_rebuilt_from_them`,
`a_false_bitmap_is_read_around` and `a_signed_slot_is_good_only_unchanged_and_in_its_own_place`.

**Cost.** Each extent takes 32 bytes more of a controller's memory. With credentials there are also:

- 18 bytes in each record and 16 in each owner's table, and about 9 more for a squeezed extent.
- An HMAC-SHA256, a copy and a second checksum for each slot that a gateway reads or writes. With the other fixes of that time, it [cost](../earlier-figures.md#with-credentials) 11% of large reads, and perhaps 14% of small requests.
- A replay reads whole slots from the first to the last partial block of each 2 MiB, so a takeover after many unaligned writes is slower.
- A repair moves 3 pieces instead of 2 with three copies, and 6 instead of 5 under 4+2. The bound and the pace count that. A move reads k + 1 pieces instead of one.
- An extent whose pieces disagree is not repaired until [a gateway has found the false one](false-piece-believed.md), even if the cause is a fault and not a lie.
- When a node is stopped on purpose, its hot copies are warmed from the others' spindles, and not from its flash.

**What failed.** At first a replay read every slot whole, to check its tag. Two scenarios of takeovers over a narrow link then took 32 s and 17 s, so tags got a signature of their own, of 24 bits.

**Rejected.** A longer slot, which would change every layout on every node. The signature takes the place of the volume's serial, which the key makes needless. It has only 32 bits, but a node cannot test a guess
except by serving it, and wrong ones are logged. Giving the key to the worker of a repair, which could then forge. Having gateways compare two pieces at every read, which would send every read to a spindle.

## The last append

**How it showed.** A node hears that an append was acknowledged only with the next. So a node that denied the last one had it cut off at a takeover, though the other copies held it.

**Fix.** In a signed extent, a new owner goes on past the shortest copy for as long as any copy supplies signed slots, and gives them to the others (`gateway/log/signed_tail`). Taking the longest copy had been rejected,
since a liar could claim more than it was given. It cannot sign those slots. The controller, which reads no slots, takes the longest copy when it ends a log. The shorter copies are then witnesses of the repair,
and a false tail makes the next owner wait for `weir volume accept-loss`, which leaves out only the false slots.

**Tests.** `a_node_cannot_cut_off_the_last_write_at_a_takeover` and `one_node_s_word_does_not_cut_off_the_last_append`.

**Cost.** A takeover with writes in flight copies them to the short copies. A copy that does not supply its tail, or does not take it, holds it up for about three seconds. With no gateway to do that, the controller rebuilds the short copies,
and leaves the extent open while it has nowhere to do so.

## A node could fill the others

**How it showed.** A put of one slot reserves a whole piece, and a node did not know which pieces had been asked for.

**Fix.** Before it starts a job, the controller announces each new piece to its node, with its length and the worker's name. A node takes no other put from another node (`node/announced`).
It goes by the version in the controller's last reply, and not by the highest that it has seen, since a store that has been restored to version 8 announces nothing.

**Tests.** `a_node_cannot_use_up_the_room_of_another` and `a_piece_may_be_written_only_as_it_was_announced_and_only_once`.

**Cost.** A new call, and one more round trip before a job that writes to any node but its worker.

An independent tester then found [holes in these fixes](false-piece-believed.md).

## What is left

- Extents from before version 9 have no signatures, until their blocks are overwritten or cleaned. Nothing that was stored can tell their true bytes from false ones
  (`a_false_copy_from_before_version_9_is_read_around`), or a true end of a log from a false one (`one_node_s_word_does_not_cut_off_the_end_of_an_extent_from_before_version_9`). Rewriting all old data at the upgrade would protect it from then on, and has not been tried.
- A liar is one of the failures that a policy survives. If every honest copy is silent at a takeover, nothing tells a liar from the last honest survivor, on whose word the volume is promised to go on.
  Likewise a repair goes on without a witness that is missing or slow, unless its pieces have disagreed before. It may then copy false slots, which no gateway accepts.
