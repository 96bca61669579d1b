# Writes evicted hot blocks from a cache that held nothing colder

`a_hot_block_keeps_its_heat_when_a_gateway_that_never_saw_it_read_rewrites_it` failed now and then when timing shifted, and then on seeds 16 and 30. A write now evicts no run that is worth more than one recent read.

## What a trace of seed 16 showed

1. The heat was carried over. All 20 old slots reported 18 reads, and all 20 new slots were admitted with that heat when they left the journal.
2. The new slots were in one piece, on a node that already had hot granules. Its cache had 122 slots, and all 18 runs in it were then at level 256. The seven live neighbours of a rewritten block keep their room and their heat.
3. The later writes were offered at level -64. The probes favoured written slots, and `Rules::may_evict` let a favoured candidate evict the coldest run without comparing levels.
4. Three hot runs were evicted, and one of them was block 1200. Its next read went to the spindle.

So the test failed when a seed filled one node's cache with hot runs, and the victim happened to be a block that it times. We traced only this seed, and not the earlier failures.

The comment on `MAX_TICKS_WITHOUT_READS` says that writes which come while nobody reads never replace what was read often. Stopping the clock ensured that only while there was a colder run to take.

## Wrong guesses

| Guess | What we found |
|---|---|
| An immediate hedge was counted as a miss | The test times the guest's read, and the preferred copy itself used the spindle |
| The warming read raced with destaging | The piece was destaged later, with the heat of every slot |
| The sample of victims was stale, or missed a cold run | The sample was fresh, and 1,024 more draws found no colder run |

## The rule

A favoured write may evict only a run whose reads are worth one or less by now. If such writes are in fact read back, they miss, the misses move the clock, and the old runs cool until they can be taken.

These are the misses in the cache's model, in per cent, with one seed.

| | `vm` | Workstation | Build server |
|---|---|---|---|
| Before | 7.12 | 4.49 | 7.36 |
| The rule for writes and prefetches | 7.14 | **5.49** | 7.36 |
| **For writes only** | 7.11 | 4.49 | 7.36 |

We first applied it to all slots that nobody has read. But a prefetch comes only with a read, so the probes have evidence about it, and the workstation lost by overruling them.
Even that wider rule changed none of eight synthetic loads, the main job among them, in the third decimal. So this bug is unlikely to be why `scenario flash` once missed its limit.

The test keeps its 32 seeds, its limits and its workload.

With the rule, `scenario flash` passed in one run on eight cores of its own, with 0.7% of reads slow against a limit of 5%. On a busy machine, where the load itself ran 3 ms late, it missed that limit.
