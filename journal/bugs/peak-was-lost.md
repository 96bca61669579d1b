# 0.4.0 failed `peak`, which 0.3.1 passes

**Found by** runs of 7384e329 in turn with 1f80aa91. The read p99 was 19 to 35 ms in place of 8, and slow reads came in waves, also before the loss.

**The causes.** We found two. The controller pressed some hundreds of logs in one second, and each was flushed at once for half a megabyte of live blocks.
And while cores were short, one thread of a gateway was left 72% busy beside another at 32%.

**The fix.** An owner leaves a short log alone while it is being overwritten and the cell has room. A gateway evens out the threads that it has, also where it would start no more.
[The trace](../winning-back-peak.md) has the figures, the other options and the wrong guesses.

**It is not wholly mended.** `peak` has since passed once on a Zen 5, and failed four times of four on a slower processor, mostly during the repair. Two of those runs had a quiet host. With all changes it [failed three times of three](../winning-back-peak.md#with-all-changes), though by less than 7384e329 beside it.

**The tests** are `a_short_log_that_is_being_overwritten_is_flushed_only_once_its_volume_rests` and `while_cores_are_short_a_strained_thread_shares_with_the_others_if_that_lasts_and_starts_none`.

**The cost.** A volume in use may keep up to 4 MiB more as copies, until the cell is crowded. Its log's garbage then comes nearer to the allowance. A few more volumes change threads.
