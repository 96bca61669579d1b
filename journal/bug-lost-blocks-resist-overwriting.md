# Lost blocks resisted overwriting (P65)

An independent test of the clients and drivers at 1809a7e9 found two ways. After one sector of each of 300 lost blocks had been written, all 2,400 writes of sectors that would have completed them failed.
And if a volume ended within a lost block, that stayed lost after an overwrite and a trim, and spoilt the new sectors after a growth.

**Cause.** A fragment over a lost block cannot be filled out, so such fragments used up the budget. A write without room for its fragment reads the rest of its block, which was lost. Nothing knew that the bytes past a volume's end are zeros.

**Fix.** A write whose read finds the block lost overdraws the budget, up to what a volume of any size may have. Blocks that have a fragment already get 32 KiB more, so that they can be completed, which frees their room. `known_bytes` counts the bytes past the end as known.

**An option that was rejected.** To fill the rest of the block with zeros would turn an error into wrong bytes.

**Cost.** Such a volume's fragments can take up to 8 MiB of memory and of each checkpoint, beyond its thread's limit. In a full cell it is 64 KiB instead of 32.

**What is left.** Beyond that bound, a write to a part of a further lost block fails until others have been completed, written whole or trimmed. To lift it needs a kind of slot that says which sectors are lost, which is a new format.

**Tests.** `lost_blocks_can_be_overwritten_by_sectors_*` and `a_lost_block_within_which_the_volume_ends_*`, in the simulator's `redundancy::lost_slots`.
