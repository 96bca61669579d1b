# A snapshot's name went to another after a move, although it was held

An independent test of clients at 7384e329 found this. An idle guest that knew a snapshot only by its name read another one after the volume had moved.

**Cause.** The move deleted the old snapshot under its absent reader, so the old cell held the name. But only the volume's own cell gives out the names of its snapshots. Names that were held before the move stayed behind in the same way.

**Fix.** The absent readers and the held names are [handed over](../copies-as-good.md#what-goes-along) in the step that arrives. A reader of a snapshot that does not go along has its name held in the new cell.
From the departure on, the old cell takes no new reader. To put the readers into the manifest was the first idea, and would have missed one that came during the copy.

**Cost.** The directory makes one more call for each move. Until the upgrade is finished the old cell holds the names too, since it cannot know that the other has got them.

**Test.** `moves::handover::a_snapshot_s_name_goes_to_no_other_under_a_reader_that_it_had_before_or_during_a_move`, at both versions.
