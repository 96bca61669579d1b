# Trims of shared blocks stopped a full cell (H3)

**How it showed.** An independent review trimmed single sectors of blocks that a snapshot held. After some hundreds, every volume's overwrites were refused and every trim hung.
Trims of whole blocks in a hundred clones also took the room for overwrites.

**The cause.** Every trim was taken to free room, and so could use the reserves. But zeroing a part of a shared block takes a new slot, and trimming a whole one copies a leaf of the map. Neither frees anything.

**The fix.** The first is a first overwrite, and is admitted as one. The second goes on until it has used half of the room that overwrites have, and then asks for room as a new block does.
Refusing it on every full cell would have been simpler, but `fstrim` would then pause most guests that have a snapshot. A leaf is under 0.2% of the blocks that it maps, and the half is 2% of the cell.

**The tests.** The three `trims_of_…` in `full_cells.rs`. The simulator's guests now accept ENOSPC for a trim, but only in a volume that has had a snapshot, or in a clone.
For whole blocks, the cluster must also have taken enough writes to be full after some loss: a third of its smallest node.

**The cost.** Such trims, and zeroings that may leave a hole, can get ENOSPC. `Space` has a new field, so whole blocks are limited only from `weir upgrade finish` on.

**An independent review** found that a nearly empty cell refused such trims once a loss had broken its headroom, since nothing counts as free then. They now go on while the nodes that are left are half empty.
They can deepen the deficit by their leaves, as other trims and checkpoints can. It also found that a gateway refused a queued trim by itself, where a new block would have waited for cleaning or for nodes. The trim now asks as a new block does.
The guests had accepted ENOSPC for a trim however empty the cell was.
