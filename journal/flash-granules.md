# Granules that stay together, and groups of granules
<!-- Nodes: granules that stay together, groups of granules, and what short runs cost at true size -->

The cache held runs of 1.6 slots on average, and each aged by itself, so hot granules lost parts. Loads with 64 KiB of locality paid for two first reads.
A read now counts for every run of its granule, and each volume shows whether its granules come in groups of 64 or 128 KiB.
The main job misses 15% less, and a load of mixed sizes 29% less. Short runs still limit the index at true size, if most hot blocks are rewritten.

All figures are misses in % from `crates/logic/cache/examples/model`, one seed each. `mixed` is the main job at the same bytes a second, with requests of 4 to 64 KiB, popularity by
64 KiB, and a new hottest group in every volume twice a minute.

| | Main job | `mixed` | `vm` | Workstation | Build server |
|---|---|---|---|---|---|
| Before | 0.94 | | 7.36 | 4.55 | 6.70 |
| A read counts for its whole granule | 0.80 | 1.85 | 7.38 | 4.47 | 6.70 |
| **And groups** | **0.79** | **1.31** | **6.93** | **4.48** | **6.65** |

## Why runs are short

A rewrite takes a slot out of a run and makes a run of one. Evicting those leaves holes of one slot, and the next granule is cut up to fill them. Keeping whole cells for granules would stop that, but would leave
their dead slots unused, and each 1% of room is 2.5% of the misses. So the runs stay short, and the policy no longer minds.

## Groups

Prefetching looks two seconds back, and what it fetches is the first to be evicted. Neither suits a page whose halves are read minutes apart. So at each first read, the gateway's counts are asked whether the neighbouring granule has been read,
and whether one 2 MiB away has. The difference is the share of first reads that a group would have saved. Most volumes make too few first reads to tell, so each starts from what all have shown. Forcing
groups of 64 KiB on `mixed` gave 1.32.

A group's heat was at first the sum of its granules' reads. A node counts only to sixteen, so under a flat load in stretches of 256 KiB every miss seemed far hotter than every victim, and a real cluster promoted 2.3 bytes for
each that it read. The model had no such load, and now has `flat-wide`. Above sixteen, the heat is now the mean, and the model promotes 0.002.

## Tried, and not kept

| | Main job | |
|---|---|---|
| Admitting a miss that is only a little hotter than the victim | 0.78 | It would churn under a flat load |
| Doing so only while probes show such misses to be worth it | 0.79 | No gain |
| A gateway's counts that last ten minutes and not one | 0.795 against 0.807 | Too little to risk stale hints |
| A volume's rate as a prior, in a simpler model | 0.63 against 0.68 | Not built. Hints are whole numbers, which would lose about half of that |

## Writes while nobody reads

A scenario about carrying heat passed only for some seeds. We first blamed the read that carries it, which indeed did not raise a slot that was already on flash. But the cause was a flood of writes on a node that nobody read from: they
aged the cache until the hot blocks were the coldest. Without reads, the cache now ages by at most three half-lives. The traces did not change.

## The index at true size

The index has memory for one run in every 7.5 slots of a large node. We gave the model's nodes that proportion:

| Index | Flash in use | Misses |
|---|---|---|
| Unlimited, as on small nodes | 100% | 0.79 |
| The true proportion | 17% | 11.4 |
| Twice that | 42% | 3.1 |
| The true proportion, evicting short runs first | 43% | 15.1 |

**So if most of a large node's hot blocks are rewritten one by one, it can use only 300 to 400 GB of its 2.4 TB.** The scaled-down job does that within a minute. At true size the same skew puts about 99.9% of the reads
in the hottest 300 GB, and the cleaner puts neighbours side by side again. A flat load of small rewrites would meet the limit. The cure is an index that is paged to flash, and it has not been built.
