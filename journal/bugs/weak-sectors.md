# A sector that failed for a while lost its block for good

An independent test of the stored data at 4f884d3a killed a node of a volume with 2 copies, and had one sector of the other copy give read errors for 30 s. Its block gave EIO from then on, in 3 of 3 runs, although it lay intact on a running node.
Release 0.3.0 lost nothing, because its repair waited for the sector without a limit, which was a worse bug.

## The cause

Since a read error counts as damage, eight failed tries let a salvage mark the slot. The old pieces were kept only for the return of an absent one, and nothing else read them again. With no absent piece they were deleted at once.

## The fix

The controller's `rereading.rs` repeats the salvage after 1, 4 and 16 minutes and so on up to a day, and with each scrub.
Only `Salvages::let_go` drops an old piece that has been read. It waits for `rebuild_after`, as for a silent disk, and for any such piece that is merely away, and then has them read once more. Nothing new is stored, and a new leader begins with the shortest pause.
The tests are in `redundancy/weak_sectors.rs` among the scenarios.

## What failed, or was rejected

- We first kept the old pieces for good, even with none absent. Two scenarios then failed: a clone's flattening never ended, and plain rot kept its room for ever.
- Our first fix guarded only one of three places that dropped such pieces, and counted its wait from the first salvage. An independent test of e0e66f8a lost blocks in four ways: by a drain of a worn stripe, by one of a restarting node, by forgetting the dead node during a drain, and by a weak sector on the returning node.
- More patience in the node would hold up the repair of all other slots, and only move the limit.

## What it cost, and what is left

A drain that drops an old piece takes `rebuild_after` longer. Each try rewrites the extent, which is six times on the first day. A block gives errors until the next try, or until `weir scrub`.
A sector that recovers after its piece has been dropped gives nothing back.

## Four more ways to drop a piece unread

Release 0.3.1 still had these. Each inferred a reading, or that none was possible.

| What counted as the last reading | Now |
|---|---|
| 30 s in which none could begin, as in a full cell or beside a suspect node | The wait has no limit, and status names it |
| Any rewrite that ended during the turn, although a squeeze or a refit reads no old piece, and an encoding may have begun earlier | A job records when it began, and which old pieces it was offered. Only that lets them go |
| A reading without the piece, if its node had been lost for `rebuild_after` | The layout is kept until that node returns or is given up. A drain may still drop the pieces that were read |
| `weir node forget` of a node with an old copy that had been read, which needed no flag | It needs `--lose-data` |

The two state machines of a turn became one time and one record of the last reading. The price is that a drain in a full cell now waits for room or for `weir node rejoin --lose-data`,
which drops only pieces that are already overdue. The last four tests in `weak_sectors.rs` cover this, all but the second row, whose scene needs a job that spans the end of the wait.
