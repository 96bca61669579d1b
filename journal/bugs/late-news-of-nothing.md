# Late news that nothing was live could make a merge drop live blocks

**How it showed.** A review of sorted runs found it by reading, before they were released. No test had met it.

**The cause.** A snapshot replaces a dead part of a run by nothing, and then commits an output across that hole. The news of the first commit may reach a gateway after it has learned of the output.
Such news has no number by which to tell its age, so it cut the output down in the gateway's table. A merge takes from each source only what the table says that it answers for,
and the controller compares only the sources' numbers. So the output's first keys would have been destroyed.

**The fix.** News without an output is passed over if it overlaps a cold extent that cannot have been among its sources. Whatever it still cuts off lies within its own rectangle, and is dead.

**The test** is `late_news_that_nothing_was_live_cuts_down_no_output_that_reaches_beyond_it`.

## Tables that are wrong for other reasons

A table can also be wrong after a store is recovered without a commit of which a reader has heard. So a commit now names each source with the rectangle that its owner believed, and the controller objects if that is not the one on record.

The pages of a large grant are of different instants, and may have an output beside its uncut source. A merge of both would have met each name twice, and the packer panics on that.
Everything else that enters a table cuts down what it overlaps, so the grant was the only way to an overlap. A table now leaves the older of two such extents out, which makes a hole, and holes cost only a question to the controller.
A check in the merge would have left the planner with the overlap, and to learn a grant extent by extent takes quadratic time. The test is `a_grant_gives_a_table_without_overlaps_that_lacks_only_what_a_newer_extent_overlaps`.

A snapshot could drop live blocks in [another way](page-that-is-lost-twice.md).
