# Guests that wrote now and then filled the nodes' tables

On four nodes of 256 MiB, 500 guests each rewrote one block, with pauses of over 10 s. From their eleventh write on, all got ENOSPC, after 21 of the 120 MiB that were offered.
That lasted until volumes were deleted. On nodes of 100 GiB it took 4,000 guests. Nothing was lost.

## Cause

A volume at rest seals its extent, so each such write left a dead extent of one slot. Garbage was weighed only in bytes, and up to 16 dead slots were too few to delete.
A volume so held up to 17 extents. The controller [counted entries](small-pieces.md), but what it kept for each volume's uncleaned garbage was bytes. It saw full tables and nothing to clean.

## The fix

- **A resting volume weighs short extents by their number** (`gc/tidying`). A fourth dead one makes a checkpoint due. That needs no new version, so it also frees a cell that is stuck already, once its guests write.
- **The controller says when entries are scarce,** and what one is worth in slots. A resting volume then keeps two extents that are shorter than that: one with blocks, and one with its checkpoint.
  Deleting dead extents alone would not do. Ordinary merging only doubles, so a guest that writes other blocks each time keeps three extents, and one more for each doubling up to an entry's worth, which is 4 MiB on a large spindle.
- **The controller keeps three entries for each volume that holds something:** for a write, a merge and a checkpoint. New blocks are refused before those are gone, and status then names the tables.
  That takes free space only where entries run out first, and the bytes that are kept for each volume count towards it.

A volume is tidied once in each rest. Tidying leaves short extents of its own, more of them in a full cell, and so could otherwise go on for ever.

The controller's part counts only extents, and `gc/tidying` takes only their numbers and live slots. So both hold when [sorted runs](../sorted-runs.md) replace the cleaner.

## What was rejected

| Option | Why not |
|---|---|
| Keep 17 entries for each volume | The 500 guests would need 8,500 of 5,461 |
| Delete every dead extent at once | Each lone write would cost two extents and a commit, in cells that have entries to spare. Now it costs a quarter of that more |
| Delete every dead extent whenever room is short | In a cell that is short of bytes, a checkpoint takes more than one dead slot frees |
| Report dead extents as garbage | Garbage is bytes that admission counts on. An owner does not let a volume go while tidying is due, and one without an owner gains no extents |
| Keep entries for clones and for empty volumes | 30,000 idle clones would stop all new blocks on nodes of 100 GiB. Their first writes are new blocks, which may be refused |

## What it costs

A cell holds at most a fifth as many written volumes as it can hold extents. That is about 12,000 on four spindles of 3 to 256 GiB, and 15 times as many on spindles of 4 TB.
Such a cell also offers less than large writes could fill. On four nodes of 100 GiB, 5,000 guests took 25 turns with no refusal. They held 24,000 to 37,000 extents
in the last seven turns, and 11 to 31 GiB were offered just after each. The 500 guests on small nodes were offered nothing at those moments, with all their extents open.
Reading the levels takes one more search for each number of copies.

## Tests

`many_resting_volumes_leave_room_in_small_tables` runs the seeds of `--resting`, with eight, five and three entries for each volume. Without the fix they are refused overwrites in rounds 11, 8 and 8.
