# A drained cell counted as free space

**How it showed.** An independent test of an operator's chores at 7384e329 drained one of two cells. Status offered 453 MiB, of which 227 could be written.

**The cause.** The status of a cluster adds up all its cells, whether they take volumes or not.

**The fix.** The sum, the dashboard and the capacity that platforms get all take a drained cell's free space as none. Our first fix passed its test and failed the tester's script, since the command prints another field with the same figure. The cell's own figures stay, since its remaining volumes can still write there.

**The test** is `a_drained_cell_does_not_count_as_free_space`, which failed before.
