# Open: a damaged standby is mended only if its cell has room for it twice

**How it showed.** An independent test of moves and mirrors at 89c4ff3c destroyed 7 MiB of a standby of 320 MiB that took over half of its cell. In two minutes 4.9 GiB crossed the link and no round ended. Another volume's write was refused for lack of space. With more room it was mended.

**The cause.** The [mending](standby-with-lost-blocks.md) begins with an empty volume, while the damaged state stays held. A round checks no room first, and each one that fails begins from nothing.

**Why it is open.** It was found within the last hour of the work, and no fix was tried. Deleting the damaged state first would make room, but would leave nothing to fail over to. A check of the room would spare the link and the neighbours, but mend nothing. The real fix is to begin with the damaged state and fetch what cannot be read, which needs a way to let go of lost extents that nothing needs any more.

The test `a_standby_that_takes_over_half_of_its_cell_is_mended` is expected to fail.
