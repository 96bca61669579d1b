# A drained cell counts as free space

**How it showed.** An independent test of an operator's chores at 7384e329 drained one of two cells. Status offered 453 MiB, of which 227 could be written.

**The cause.** The status of a cluster adds up all its cells, whether they take volumes or not.

**It is open.** No fix has been tried. The sums should leave a drained cell out.

**The test.** `a_drained_cell_does_not_count_as_free_space` in `scenarios::moves::drains` is expected to fail.
