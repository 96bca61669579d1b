# A full cell had no room left for a checkpoint, or for a trim (P20)

About one seed in 600 of `weir-sim --full` had an overwrite or a trim refused, although nothing had failed. A trace of the level and of the room that was counted on showed three causes.

## The checkpoint did not fit

**How it showed.** Random seed 83500010 found it. Cleaning and a checkpoint took the last room at 11.3 s. No extent could be placed from then on, and ten seconds later an overwrite got ENOSPC.

**The cause.** Cleaning left the checkpoint an eighth of the GC reserve. That allows for the leaves, which grow with the cell. It did not allow for the indexes, the summary, and the page that each piece takes besides its slots.
Here it came to 8 pages. The checkpoint stopped two slots short of its end, and without it nothing is freed.

**The fix.** Cleaning leaves 24 slots more, up to a quarter of the GC reserve. This is a margin and no proof: the controller does not know how large a checkpoint will be.

**The test.** `a_small_full_cell_always_keeps_room_for_a_checkpoint`.

**The cost.** Cleaning, and trims in a cell that has nothing to clean, have up to 96 KiB less of the last reserve.

**An attempt that failed.** Pieces were moved to a node with room once a checkpoint had waited for 3 s. The overwrite was refused all the same, and that was not kept.

## Garbage was counted after a snapshot had taken it

**How it showed.** Random seeds 83500699 and 83502552 found it. A trim of a shared block waited for a minute and got ENOSPC.

**The cause.** A cut passes the volume's garbage to the snapshot. The gateway woke the collector to measure again, but that can be in a pause of up to 2 s. Meanwhile every call repeated the old figure,
so the controller admitted new blocks against garbage that the volume no longer had. They took the room that was kept for these trims.

**The fix.** The cutter measures as soon as the cut is committed.

**The test.** `no_new_blocks_are_admitted_against_garbage_that_has_passed_to_a_snapshot`.

**The cost.** A snapshot takes one more pass over the extents that the volume keeps.

## Deletions were counted on a node that had stopped

**How it showed.** Random seeds 83501416 and 83502317 found it. One of the large nodes of a skewed cell was stopped for maintenance, and a trim of a shared block got ENOSPC some seconds later.

**The cause.** Until the node became suspect, the deletions that it had yet to confirm piled up, and counted as room that was coming back. But the small nodes set the level, so they brought nothing.
Such room was left out only on nodes with twice the median free space, and here half of the nodes were large.

**The fix.** It is left out on every node in maintenance. Once that node is suspect, the level counts the room for what it is really worth, as before.
A node that crashes can still have this effect until it is suspect, which is among [what a loss can take](bug-trims-of-shared-blocks.md#what-is-left).

**The tests.** `new_blocks_are_not_admitted_against_deletions_on_a_node_that_has_stopped_for_maintenance`, and the two seeds.

**The cost.** On a nearly full cell, new blocks may wait until such a node has confirmed its deletions or has become suspect.

## What is left

After these fixes, one of about 10,000 such seeds still had a trim of a clone refused. It is 93001352, which has not been traced. `a_small_full_cell_with_clones_takes_every_trim` is expected to fail.
