# A long read of a healthy volume said that the data was lost (W4)

**How it showed.** An independent review found it at 6ad5a2e. Reads of 32 MiB from a scattered volume failed with an I/O error while it was being cleaned. The same happened with no cleaning, if the
gateway had missed the news that ten or more of the read's extents had been encoded.

**The cause.** A read began again as a whole whenever one of its runs had moved, and so always found another that had. Each of those counted as a denial,
though each was of another slot, and the tenth was reported as a loss.

**The fix.** A read keeps the runs that it has got, and looks up only the others again (`gateway/read/harvest`). It refreshes the layouts of all the extents that
have failed it. Denials count only while they are of one slot in one layout, which the controller has just confirmed (`gateway/fetch/retry`).

Map pages and the log's replay share that count. Two other places give up after some tries, the scan of a snapshot's map and the request for a squeeze.
Both only make the squeezer try again later, and no client or operator is told of a loss.

**Tests.** `a_read_that_finds_one_extent_after_another_moved_reports_no_loss` fails without the fix. The other test in `scenarios::long_reads` checks the bytes of
reads that are pieced together during cleaning, but passed before too: on a volume that is small enough for `make test`, a read ends before its tenth try.

**Cost.** None that is known. With real processes, the reads that used to fail after 30 s took 3 to 10 s.

**What was not enough.** Splitting a failed read in halves ended it, but reads took up to 75 s.

**An independent review** read this for torn blocks and stale answers, and found none. A block comes whole from one slot, and the lease and the epoch are checked after the last attempt.
