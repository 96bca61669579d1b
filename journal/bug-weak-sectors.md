# A sector that failed for a while lost its block for good

An independent test of the stored data at 4f884d3a killed a node of a volume with 2 copies, and had one sector of the other copy give read errors for 30 s. Its block gave EIO from then on, in 3 of 3 runs, although it lay intact on a running node.
Release 0.3.0 lost nothing, because its repair waited for the sector without a limit, which was a worse bug.

## The cause

Since a read error counts as damage, eight failed tries let a salvage mark the slot. The old pieces were kept only for the return of an absent one, and nothing else read them again. With no absent piece they were deleted at once.

## The fix

The controller's `rereading.rs` repeats the salvage after 1, 4 and 16 minutes and so on up to a day, with each scrub, and once more before a drain or a forgotten node drops old pieces.
Those that lack no piece are kept for `rebuild_after`, which is also how long a silent disk is waited for. Nothing new is stored, and a new leader begins with the shortest pause.
The tests are in `redundancy/weak_sectors.rs` among the scenarios.

## What failed, or was rejected

- We first kept the old pieces for good, even with none absent. Two scenarios then failed: a clone's flattening never ended, and plain rot kept its room for ever.
- More patience in the node would hold up the repair of all other slots, and only move the limit.

## What it cost, and what is left

Each try rewrites the extent, which is six times on the first day. A block gives errors until the next try, or until `weir scrub`.
A try that cannot begin within 30 s, for lack of room or of a sound layout, is left out, so that no drain waits for it. A sector that recovers after its piece has been dropped gives nothing back.
