# One bad sector stopped a whole import

**Who found it.** An independent test of backups at f55d3587. It came with [knowing a source by its contents](../knowing-a-source.md), and 0.4.0 does not have it.

**How it showed.** One sector of the source became unreadable, at a place that is sampled. All 13 reads of sound parts gave errors, and `--again --force` was refused.

**The cause.** The samples had one checksum together, so one that could not be read left nothing to compare.

**The fix.** Each sample has its own, and those that could be read both times must agree. With more than eight unreadable ones the disk is not recognized.

**What it costs.** The record grows by about 300 bytes. A file's bad sample is tried for 2 s at each comparison.

**What is left.** After a change of mover, one bad chunk fails its whole stretch, which is a 2,048th of the disk. That was found by reading.

**The test** is `a_bad_sector_in_a_sample_leaves_the_rest_of_the_image_readable`.
