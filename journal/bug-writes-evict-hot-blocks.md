# Writes evict hot blocks from a cache that holds nothing colder

This bug is open. `a_hot_block_keeps_its_heat_when_a_gateway_that_never_saw_it_read_rewrites_it` failed now and then when timing shifted, and now fails on seed 16, where one of 20 hot blocks takes 5.5 ms.

## What a trace of seed 16 showed

1. The heat was carried over. All 20 old slots reported 18 reads, and all 20 new slots were admitted with that heat when they left the journal.
2. The new slots were in one piece, on a node that already had hot granules. Its cache had 122 slots, and all 18 runs in it were then at level 256. The seven live neighbours of a rewritten block keep their room and their heat.
3. The later writes were offered at level -64. The probes favoured written slots, and `Rules::may_evict` lets a favoured candidate evict the coldest run without comparing levels.
4. Three hot runs were evicted, and one of them was block 1200. Its next read went to the spindle.

So the test fails when a seed fills one node's cache with hot runs, and the victim happens to be a block that it times. We traced only this seed, and not the earlier failures.

The comment on `MAX_TICKS_WITHOUT_READS` says that writes which come while nobody reads never replace what was read often. Stopping the clock ensures that only while there is a colder run to take.

## Wrong guesses

| Guess | What we found |
|---|---|
| An immediate hedge was counted as a miss | The test times the guest's read, and the preferred copy itself used the spindle |
| The warming read raced with destaging | The piece was destaged later, with the heat of every slot |
| The sample of victims was stale, or missed a cold run | The sample was fresh, and 1,024 more draws found no colder run |

## Why it is not mended yet

A favoured write could be refused when its victim has been read often and nobody has read since. We have not tried that.
It changes admission in every full cache, so it needs the cache's model and all of the simulator's scenarios to be run again.

The test keeps its seeds, limits and workload, and is marked `should_panic` with the misses of the two seeds that fail, so the other 30 must still pass. Seed 30 misses 8 of the 20 blocks, and has not been traced.
A shift of timing can make seed 16 pass without mending anything.
