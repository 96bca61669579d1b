# Clones that were only read stopped all writes

**Found.** An independent test of the gateway's data path at 4c34823a found it. A template was snapshotted just after writes of 512 bytes, and cloned 12 times. In a full cell, one read of each clone ended all overwrites.

**Cause.** A block with a fragment counted as having its room, so it was filled out as an overwrite. That room was granted once, to the template, and each clone inherits the fragment.

**Fix.** Filling out asks `need_of`, as a guest's write does. There a fragment counts as room only in a volume that shares nothing with a snapshot. A block that needs new room stays partial while the cell has none.
That covers rollbacks, and a guest's first write to such a block.

**Cost.** A summary does not say who wrote a fragment, and saying so would change its format. So in a full cell, a volume that shares blocks also gets ENOSPC for a block of which it has itself written only a fragment, over a hole or a shared block.

**Test.** `clones_that_are_only_read_copy_no_blocks_in_a_full_cell`.
