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

## Room for whole blocks (P20)

**How it showed.** The check of the promises had trims of whole blocks refused in `full-snapshots` and `tight`, with no loss. That was the price of the fix above.

**The fix.** What such trims can take for good is bounded: each volume's own copy of its shared leaves, at 6 bytes for a block, and 24 slots for its last checkpoints and the garbage that is too little to clean.
That is now kept from new blocks, and clones are made only if there is room for theirs (`controller/space/shared_trims`). The refusal stays as a backstop, much lower down: when overwrites have
had next to no room for 3 s, or, once the headroom is broken, when the nodes have no room for one extent. A first version acted at once, and 8 of 219 seeds of `--full` met it while garbage was not yet reported.
That backstop was too low and too late, and [has been replaced](trims-take-room-of-overwrites.md).

**The tests.** `a_full_cell_takes_every_trim_of_whole_blocks_that_a_snapshot_holds`, in a hundred clones, and those after it. The earlier expected failure trims single sectors, which are first overwrites and are still refused.
It is now `a_full_cell_takes_every_trim_of_a_part_of_a_block_that_a_snapshot_holds`. The simulator's guests accept ENOSPC for whole blocks only under random faults, and no longer in `--full` or in a scenario.

**The cost.** That room is not offered, and stays kept after a volume has copied its leaves. A thousand clones of 100 GB keep 150 GB. A tiny cell takes fewer clones, so one test of their records got larger nodes.
`CheckClone` has a new field, so with several cells room is checked for only one of a command's clones until `weir upgrade finish`.

## What is left

A loss lowers the free room, and may leave the headroom whole with only the GC reserve beside it. These trims would then take the room that all other trims need, which is H3 again, or else the headroom, which keeps the data.
So they are refused. A cell that was filled before this release has kept no room either.
This is a stated limit now, and its test asserts that overwrites and other trims go on, and that these trims do once there is room.

A trim of a part of a shared block needs a whole new block. Room for all of those would be a second copy of all that is shared.

## Their floor lay where new data may stop

**How it showed.** Random seed 82260164 with `--full` found it. With no fault, a trim of a whole block that a snapshot held got ENOSPC.

**The cause.** These trims had just been made to stop at the floor for overwrites. But new data is admitted a whole extent at a time, and against garbage, so in a small cell it can go down to about that floor itself.

**The fix.** They now stop halfway between that floor and the GC reserve, at which overwrites begin to wait.

**The test.** `shared_trims_have_room_though_new_blocks_have_gone_down_to_the_floor_for_overwrites`.

**The cost.** Trims for which no room was kept can leave overwrites half as much as before. This is a margin and no proof, since nothing bounds exactly how far new data goes below its own floor.

## After a rollback

**How it showed.** A hundred clones were emptied, the cell was filled, and they were rolled back. Trims were refused in 52 of them.

**The fix.** A volume's room is for the largest of its snapshots, if that is more than it shares now. So a rollback needs none, and is still never refused.

**The test.** `a_full_cell_takes_trims_of_the_blocks_that_a_rollback_has_shared_anew`.

**The cost.** 0.15% of the difference is not offered.

**Why a loss is different.** Such a trim must be stored, since its blocks must read as zeros, and it frees nothing. After a loss, a full cell has only the headroom and the room for overwrites, and taking either stops all writes.
Room that outlasts any loss would be a second headroom, which a cell with one spare failure domain cannot have at all. Refusing the trim loses nothing.

## Inherited fragments

**How it showed.** An independent test of the data path found it just before 0.3.1. A template was snapshotted just after writes of 512 bytes, and cloned 30 times. In a full cell each clone trimmed one block and took a checkpoint. All overwrites were then refused.

**The cause.** A summary holds the fragments of partial blocks, up to 8 MiB of them. A clone's first checkpoint stores them again, twice, and frees nothing. The room that was kept allowed only for a short summary.

**The fix.** The controller reads from each root how much of the summary a snapshot keeps, and keeps that room too. Clones, cuts and rollbacks count it as they count leaves. Nothing new is stored.

**The test.** `a_full_cell_takes_overwrites_after_its_clones_have_stored_the_fragments_that_they_inherited`.

**The cost.** Up to 16 MiB less is offered for each such volume. Each volume's root is decoded once a tick. A cell that was filled before this release has not kept that room.
