# A clone listed blocks as changed that nobody had written

**How it showed.** An independent tester of sorted runs cloned a snapshot, purged the template, took a snapshot of the clone, and cloned that after its flush. In the second clone,
32 writes of 4 KiB were listed as 31 MiB, between any two snapshots. A rollback did the same. No change was ever missed.

**The cause.** A new head's lineage leaves out spans without extents, and a cold extent counts for the span of its last birth. So a span was left out although a later run held blocks born in it.
Those blocks had no creator, and each snapshot put its own identifier into its outline instead.

**The fix.** A span stays while any extent that the snapshot sees has births in it.

**The test** is `a_run_that_joins_the_births_of_two_ancestors_adds_nothing_to_the_changes`.

**The cost.** A run's births are a range, so a span that a merge has joined with others stays even when all its blocks have been overwritten. A volume's lineage thus grows by one span each time that it is rolled back
to a snapshot taken since its last rollback. Rolling back to the same snapshot again and again adds nothing. Giving a gap to the next span's creator would not grow, but would list all old blocks once after each such rollback.
