# A damaged standby was mended only if its cell had room for it twice

**How it showed.** An independent test of moves and mirrors at 89c4ff3c destroyed 7 MiB of a standby of 320 MiB that took over half of its cell. In two minutes 4.9 GiB crossed the link and no round ended. Another volume's write was refused for lack of space. With more room it was mended.

**The cause.** The [mending](standby-with-lost-blocks.md) begins with an empty volume, while the damaged state stays held. A round checks no room first, and each one that fails begins from nothing.

**The fix.** If the cell has no room for a second copy, and the damaged state still has its checkpoint, the round begins with that state. The mover compares all of it, and writes what differs or cannot be read, to within 16 blocks. The lost extents go with the old state.
To delete the damaged state first would leave nothing to fail over to. A check of the room would spare the link, but mend nothing.

**Attempts that failed.** We first halved each range that could not be read. Each failing read takes most of a second, so a round took half a minute, and the small parts are now read all at once. The round then failed at its last step, since it took its own new snapshot for its base.

**What it costs.** The whole volume still crosses the link. A standby that has lost its checkpoint still needs room twice.

**The test** is `a_standby_that_takes_over_half_of_its_cell_is_mended`, which failed before.
