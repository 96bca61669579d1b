# A full cell had no room left for a checkpoint (P20)

**How it showed.** Random seed 83500010 of `weir-sim --full` found it at 6663baf. With no fault, cleaning and a checkpoint took the last room at 11.3 s. No extent could be placed from then on, and ten seconds later an overwrite got ENOSPC.

**The cause** is not known. It may be that [the lower floor for trims of shared blocks](bug-trims-of-shared-blocks.md) leaves too little.

**An attempt that failed.** The first piece was moved to a node with room only at the refusal. So moves were made to begin once a checkpoint had waited for 3 s. The overwrite was refused all the same, and that was not kept.

**The test.** `a_small_full_cell_always_keeps_room_for_a_checkpoint` is expected to fail.

**Other seeds.** Four of 2,417 new seeds of `--full` failed at 6663baf. Besides this one, 83500699, 83501416 and 83502317 had a trim refused. They have not been traced, and may have another cause.
