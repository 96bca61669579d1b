# A slow repair threw its work away

**Found by** an independent test of limits at 7384e329, as a lead. With four of eight disks at 300 ms under an overload, repair gained 7 MiB in a minute.

**The cause.** A job failed if one write, or one read of a piece that it could not do without, took 30 s. The leader gave a whole job a minute and a second for each mebibyte. A job that fails begins again from its first byte, on the same slow disks.
Reads that warm the cache were also given up after 3 s and sent again to the same piece, which doubled the work of the slowest spindles.

**The fix.** Those limits were meant for a disk that hangs, but a node fails such a disk by itself after 30 s, and a frozen node breaks its link. So a call now has five minutes, and a job sixteen times as long as before.
A read is given up after 3 s only if another piece can take its place.

**The other option** was to resume a failed job. After a write that has had no answer nobody knows what the piece holds, so that needs a new call and a record of progress. It was not built, and a job whose node restarts still begins again.

**The cost.** A job that is stuck for another reason, on a node that answers pings, is given up far later. Status withdraws the bound meanwhile.

**The test** is `a_repair_ends_although_each_piece_takes_over_half_a_minute_to_write` in `scenarios::slowness::rebuilds`.
