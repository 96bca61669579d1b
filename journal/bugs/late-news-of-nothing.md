# Late news that nothing was live could make a merge drop live blocks

**How it showed.** A review of sorted runs found it by reading, before they were released. No test had met it.

**The cause.** A snapshot replaces a dead part of a run by nothing, and then commits an output across that hole. The news of the first commit may reach a gateway after it has learned of the output.
Such news has no number by which to tell its age, so it cut the output down in the gateway's table. A merge takes from each source only what the table says that it answers for,
and the controller compares only the sources' numbers. So the output's first keys would have been destroyed.

**The fix.** News without an output is passed over if it overlaps a cold extent that cannot have been among its sources. Whatever it still cuts off lies within its own rectangle, and is dead.

**The test** is `late_news_that_nothing_was_live_cuts_down_no_output_that_reaches_beyond_it`.
