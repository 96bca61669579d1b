# One slow target took all of a mover's memory

**How it showed.** In an independent test of the fixes at e888aaf1, five cells backed up to one bucket at 2 Mbit/s. A restore from a sound target and a move then stayed at 0%.

**The cause.** A mover [shares out its memory by lanes](../taking-turns.md#memory), and each cell has lanes of its own. So one target was five lanes, which took 8, 4, 2, 1 and 1 of the 16 places.

**The fix.** All lanes of one target, remote or server may together have three times what is left, which is 12 places.

**The other option** was one lane for each target, whichever the cell. But a shipment can also hang on its cell, and one cell would then hold up the others' backups to the same target. It was not built.

**What it costs.** Several cells that use one target have 12 sections in flight between them, where they had up to 16.

## What is left

Three targets that are slow at once can still take all places, if several cells use them. With one cell it takes five.

**The test** is `one_peer_leaves_room_for_others_however_many_cells_use_it`.
