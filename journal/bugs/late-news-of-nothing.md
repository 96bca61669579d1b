# Late news that nothing was live could make a merge drop live blocks

**How it showed.** A review of sorted runs found it by reading, before they were released. No test had met it.

**The cause.** A snapshot replaces a dead part of a run by nothing, and then commits an output across that hole. The news of the first commit may reach a gateway after it has learned of the output.
Such news has no number by which to tell its age, so it cut the output down in the gateway's table. A merge takes from each source only what the table says that it answers for,
and the controller compares only the sources' numbers. So the output's first keys would have been destroyed.

**The fix.** News without an output is passed over if it overlaps a cold extent that cannot have been among its sources. Whatever it still cuts off lies within its own rectangle, and is dead.

**The test** is `late_news_that_nothing_was_live_cuts_down_no_output_that_reaches_beyond_it`.

## What remains

A table can also be wrong after a store is recovered without a commit of which a reader has heard. So a commit now names each source with the rectangle that its owner believed, and the controller objects if that is not the one on record.

These cases were found by reading, and neither has been seen.

- The pages of a large grant are of different instants, and may have an output beside its uncut source. If the heir merges both before a read has corrected its table, the packer panics on a repeated name.
- A snapshot gives up a lost page of its map that has no hope. If a child had brought that page back earlier, the snapshot's merges drop blocks that the child still has.
