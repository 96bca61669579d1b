# After scattered trims, a takeover took up to 20 s (G5)

**Found by** an independent test of the gateways at 4c34823a, with 16,000 trims of 4 KiB in a volume of 4 TiB.

**The cause.** A replayed write waits in the map for its leaf, but a replayed trim reads its leaf before anything is served. The rule that bounds the log's tail counted both alike.

**The fix.** Each leaf in which an unsaved trim begins counts as 16 records. So a checkpoint is due after about a thousand such leaves, which take about a second to read.
A trim of many adjacent leaves counts one, since those mostly lie together, and its blocks are counted already.

**The other option** was to defer replayed trims, as is done after a loss. It would also cover tails that an older release has left. It was not built, because it would make a rarely used part of the summary common,
and because a volume would then be served without an operator's word although a leaf that its tail changes is lost.

**The test** is `a_takeover_after_scattered_trims_keeps_to_its_ten_seconds`. Without the fix that takeover took 39 s of virtual time.

**The cost** is up to 17 times as many checkpoints during scattered trims. Each stores the summary and its index pages again.

**What is left.** The bound is for each volume, so the seconds add up if a gateway dies while many of its guests are trimming.
