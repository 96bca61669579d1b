# A flush in a busy volume dropped a lost block that could still have returned

**How it showed.** A review of sorted runs found it by reading, before they were released, and the simulator then showed it.

**The cause.** A flush passes over slots that are marked as lost, and only the map's count says whether one of them is live. The count was compared after the reads.
So each block that a client overwrote or trimmed during the flush excused a lost one. Until a survey had pinned the extent, it was deleted with its former pieces, and the block was lost for good.

**The fix.** In a source with lost slots, the flush must find what the map counted before the first read.

**The cost.** Such a source waits until no block of it dies while it is read, even if its lost slots are garbage.

**The test** is `trims_during_a_flush_excuse_no_lost_block_that_may_come_back`.
