# What goes to flash, and in what size
<!-- Nodes: the first policy, by frequency alone, which real traces overturned -->

About 99% of reads must hit flash, and a working set that is larger than flash must not churn it.
The first policy admitted a 32 KiB granule only if it was over twice as hot as its victim, which cut needless writes to flash fifty-fold.
Real disks' traces later overturned it: see [flash-policy](flash-policy.md).

**The problem.** The main job is met only if about 99% of reads hit flash, and a working set of 1.3 times flash
must not churn. Two things are ours to choose: the rule that admits a miss, and how much comes along with it.

## Measured on a running cluster

The three loads below, in turn, with one thing changed at a time. The figures are the nodes' own counts of misses and of
promoted bytes, which a busy machine does not disturb. One run each. Flash holds 223 MiB of promoted data.

| Rule, granule | Warm-up, 60 s: misses | Uniform over 1.3x flash, 15 s: misses / promoted | Hot set moves, 60 s: misses |
|---|---|---|---|
| Admit every miss, 32 KiB | 38.0% | 36.1% / 418 MB | 2.7% |
| Admit if hotter than the victim, 32 KiB | 37.8% | 35.7% / 110 MB | 3.8% |
| **Admit if over 2 x victim + 2, 32 KiB** | 37.8% | 35.7% / **8 MB** | 3.8% |
| The same, 4 KiB | 40.2% | 36.0% / 6 MB | 9.1% |
| The same, 16 KiB | 39.9% | 35.4% / 6 MB | 4.4% |
| The same, 64 KiB | 36.9% | 36.1% / 9 MB | 3.4% |

The reads are 16 KiB in the first two columns, so no granule is in effect smaller than that there.

No rule beats another on a flat load, as theory says. They differ fifty-fold in what they write to flash, and the
strict rule pays for that with one point of misses while a hot set moves.

A 4 KiB granule warms up more than twice as slowly. 64 KiB is slightly better here, where locality comes in 256 KiB
stretches, but it would fill half of flash with cold neighbours where locality is 32 KiB, as in the main job. We
took **32 KiB**: the cost of too small a granule passes, and the cost of too large a one stays.

## How near to perfect

A model of the main job's reads at a quarter of its size (750 volumes, 32 KiB granules, 1,077 MiB of cache),
105 to 125 s after a cold start:

| | Misses |
|---|---|
| A cache that knows the true rates | 0.47% |
| Victim is the coldest of 5, half-life 60 s | 0.75% |
| **Coldest of 16**, half-life 60 s | 0.64% |
| Coldest of 64, half-life 300 s, heat that fades smoothly | 0.61% |

On the cluster, going from 5 samples and a half-life of 10 to 40 s to 16 samples and 60 s took misses from about 495
to about 440 a second, of 52,500 reads. A quarter of the rest are in granules that rewrites have split among extents.

We expected the strict rule to matter here too. It hardly applies: rewrites free berths all the time, free berths go
to anyone, and nine misses in ten are promoted. In the model that is no worse (0.63% against 0.66%).

### After a node has died

A second model lost 12% of its cache at the kill. Misses in the next 20 s, where the cluster has about 1.0%:

| | Misses |
|---|---|
| As built: coldest of 16, half-life 60 s | 0.99% |
| Heat that fades smoothly | 0.97% |
| Coldest of 64, half-life 300 s | 0.96% |
| And the volume's own rate as a prior for granules read once or twice | 0.92% |
| A cache that knows the true rates | 0.77% |

We expected the prior to close most of the gap. It gains 4%, and was not built: two misses in five are a granule's first read, which no rule can foresee.
We took the coldest of 64, which on the cluster missed 10,381 times in 20 s against 10,658 beside it. Room matters more than the rule. Each 1% of cache is 2% of the misses.

Also not built: keeping drains off the spindles that hold stripes. By calculation a miss would be slow 53% of the time and not 59%, but a flat load would have a third fewer spindles.

## Why promotion leaves the slow copy in place

- Demotion is then free. Moving the copy would put a spindle write behind every eviction.
- Flash never counts as capacity, so admission and repair need not know what is hot.
- The cache needs no sync and no index on disk. Losing or damaging it costs time only.

It costs the 5% of raw capacity that flash is.

## Heat follows the block

The gateway counts heat by logical granule and sends it with reads, appends and the cleaner's writes. Jobs that
encode or repair ask the old pieces' nodes what they had on flash. While a stripe's piece is out of reach, a sibling's
node keeps its decoded hot slots under the missing piece's name, so each is decoded once and not on every read.
