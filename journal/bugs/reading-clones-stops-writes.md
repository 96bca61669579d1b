# Clones that were only read stopped all writes

**Found.** An independent test of the gateway's data path at 4c34823a found it. A template was snapshotted just after writes of 512 bytes, and cloned 12 times. In a full cell, one read of each clone ended all overwrites.

**Cause.** A block with a fragment counted as having its room, so it was filled out as an overwrite. That room was granted once, to the template, and each clone inherits the fragment.

**Fix.** Filling out asks `need_of`, as a guest's write does. There a fragment counts as room only in a volume that shares nothing with a snapshot. A block that needs new room stays partial while the cell has none.
That covers rollbacks, and a guest's first write to such a block.

**Cost.** A summary does not say who wrote a fragment, and saying so would change its format. So in a full cell, a volume that shares blocks also gets ENOSPC for a block of which it has itself written only a fragment, over a hole or a shared block.

**Test.** `clones_that_are_only_read_copy_no_blocks_in_a_full_cell`.

## That fix refused a sector that a guest keeps rewriting

**Found.** An independent test of room at f44b16f3 found that the cost above breaks a promise. Such a fragment never gets old enough to be filled out, so it was refused as soon as the cell was full.

**Fix.** In memory, each fragment knows two extents: the one that stores it, and the one whose record was admitted with room for its block. The block has its own room if the volume keeps the second.
A new owner knows only the first, which is that of the summary. That is enough to take a rewrite of the fragment's bytes, which leaves the block partial and takes no more room.
To grant the whole block then would have let each clone that has stored a summary copy all the blocks of its inherited fragments.

**Left.** After a change of owner in a full cell, the other sectors of such a block count as new data.

**Test.** `a_sector_that_was_written_since_the_snapshot_is_rewritten_in_a_full_cell_through_any_gateway`.
