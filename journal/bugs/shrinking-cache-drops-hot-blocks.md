# A small cache that shrinks for the metadata drops hot blocks

**This is open.** It costs seeks, and no data.

**How it showed.** `a_hot_block_keeps_its_heat_when_a_gateway_that_never_saw_it_read_rewrites_it` had 9 misses of 20 at seed 30, once the simulator's schedules had shifted. Its other 31 seeds passed.

**The cause.** A trace of that seed showed this.

1. The heat was carried over. The new gateway learned that all 20 blocks had been read, and a flush put them in one piece, on a node that already had many of their old neighbours on flash.
2. Two seconds later the copy of the metadata grew, and that node's cache went from 155 slots to 106. It lost what lay at the highest addresses, which was 18 of the 20 blocks.
3. The smaller cache read those again, and offered them as carried slots, which must be hotter by a margin than what they evict. It took ten, and refused a run of eight. Those eight then missed.

The ninth miss was a block that was carried with less heat than the others. We did not trace when it left.

So addresses decide what a shrinking cache loses. Blocks that are being read can give way to neighbours that only share a hot granule, if the cache is too small for both.

**It is not new.** The node's cache and its rules of admission are as in 0.4.0. We first suspected the change that counts garbage in stored bytes, but in the code for heat it changes only what is returned.
Caches shrank as late in nine other seeds, with no miss. We did not reproduce the misses on 0.4.0, and [eight misses at seed 28](unreadable-sectors.md#what-was-rejected) may have been the same.

**No fix was tried.** Displaced runs could be spared the margin, but then they would evict their equals, which may be read just as much. Telling a block that was read from its neighbours would change what every cache admits, and needs the cache's model.

**The test.** `a_cache_that_shrinks_for_the_metadata_keeps_its_hottest_blocks` is expected to fail. It was pinned to one seed, and twice stopped failing when schedules shifted.
It now makes the metadata grow, with 400 volumes. That cost 6 to 15 of the 20 blocks in 4 of 31 seeds, so it tries up to 96. The first test has all its 32 seeds again.
