# Lost blocks resisted overwriting (P65)

An independent test of the clients and drivers at 1809a7e9 found two ways. After one sector of each of 300 lost blocks had been written, all 2,400 writes of sectors that would have completed them failed.
And if a volume ended within a lost block, that stayed lost after an overwrite and a trim, and spoilt the new sectors after a growth.

**Cause.** A fragment over a lost block cannot be filled out, so such fragments used up the budget. A write without room for its fragment reads the rest of its block, which was lost. Nothing knew that the bytes past a volume's end are zeros.

**Fix.** A write whose read finds the block lost overdraws the budget, up to what a volume of any size may have. Blocks that have a fragment already get 32 KiB more, so that they can be completed, which frees their room. `known_bytes` counts the bytes past the end as known.

**An option that was rejected.** To fill the rest of the block with zeros would turn an error into wrong bytes.

**Cost.** Such a volume's fragments can take up to 8 MiB of memory and of each checkpoint, beyond its thread's limit.

**What is left.** Beyond that bound, a write to a part of a further lost block fails until others have been completed, written whole or trimmed. To lift it needs a kind of slot that says which sectors are lost, which is a new format.

**Tests.** `lost_blocks_can_be_overwritten_by_sectors_*` and `a_lost_block_within_which_the_volume_ends_*`, in the simulator's `redundancy::lost_slots`.

## In a full cell

An independent test of the clients at c910624c found that every such write still failed once the cell was full. The limit then fell to 64 KiB, which was less than the volume had by then, and such fragments never go by themselves.

The limit no longer depends on the room. A volume could bring as much into a full cell before, and it is at most the half extent that is reserved for a checkpoint. The cost is that cleaning such a volume frees less, until its lost blocks have been completed.
A block that has been given up has no room any more, so a full cell still refuses it as a new block, with ENOSPC. To let it pass would take the room that is kept for everybody's overwrites.
The test is `lost_blocks_can_be_overwritten_by_sectors_in_a_full_cell`.
