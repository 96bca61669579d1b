# Slow reads through a node's loss, traced
<!-- Nodes: writes that held up reads, queues at spindles after a loss, and a pace that was misled -->

The worst seconds of the main job were not misses. Writes waited for the journal, used up a volume's 128 requests in flight, and its reads then waited in the client.
Destages are now chosen when a spindle is free, compaction no longer holds up heavy flows, and quiet volumes have a queue of their own at each spindle.
About 1.1% of reads still miss, and six in ten of those are slow. `quarter-peak` failed here on a busy machine, and then [passed on a quiet one](../docs/reference/performance.md).

All figures are single runs on a shared, busy 32-core VM, with files in memory, at real-time priority. A temporary trace logged every access to a spindle, every
miss and every append that was held. Most runs were of two smaller jobs, with the same load for each spindle:

- **A third of `quarter-peak`:** 16 nodes with 35 spindles, 262 volumes and 26,250 op/s. It has relatively more of the smallest nodes, and misses about a tenth more.
- **Half of `long-rebuild`:** 14 nodes with 16 spindles, 80 volumes and 12,000 op/s.

## Where slow reads come from

In the first of those, as it is now:

| | Misses, % of reads | Slow, % of reads | Spindles busy | Destaging | Cleaning and encoding | Repair | Clients |
|---|---|---|---|---|---|---|---|
| Before the kill | 0.95 | 0.48 | 35% | 26% | 5% | | 5% |
| During the repair | 1.2 | 0.78 | 54% | 28% | 6% | 13% | 7% |

Nearly all misses are of stripes, and are a granule's first to fourth read. The steady windows had not become worse: the higher figures in [rewarming](rewarming.md) were probably a busy machine, and the fault in compaction below.

## A small journal and a fast piece

Destages were scheduled in advance, until enough was promised. While a fast piece waited in that queue it kept growing, and ever smaller pieces were scheduled to make up for
it. A spindle then spent 130 ms on twelve pieces of four to ten slots, and no room came back before their sync. Now a spindle gets its round when it has finished the last, and the round has five pieces at most.

We compared rules in a throwaway model of one node. Each cell has the seeks a second for each spindle, and the share of appends that waited 20 ms.

| Rule | One spindle | Four | Four, at 2.5 times the load |
|---|---|---|---|
| In advance, as before | 38.7, 4.9% | 29.4, 0% | 69.8, 52% |
| When free, four pieces at most | 36.1, 2.3% | 28.4, 0% | 70.3, 10% |
| **And by the square root of the age when the journal is nearly full** | 36.1, 1.4% | 28.1, 0% | 69.8, 7% |
| And by size alone then | 36.8, 2.3% | 29.4, 0% | 87.9, 90% |

On the cluster, write p99 fell from between 31 and 73 ms to between 5 and 6, and later seconds with 5% of reads slow were gone.

## Heavy flows and compaction

The smaller job hid a worse fault, because it has no node of twelve spindles. `quarter-peak` itself fell 20 to 35 s behind before anything had failed. Heavy flows must leave a tenth of the journal free, which was counted
in free segments. In a journal of 32 segments, compaction began only when there were fewer than that. So every compaction stopped every heavy flow, and on a busy machine they hardly ran. The change above had made it worse, by keeping the journal fuller.

Room that compaction is sure to make now counts, except in the last segment. Compaction begins a segment sooner, and takes longer steps when it is late. Destaging begins at 68% and not 72%. These were measured only together.
A journal of true size begins to compact long before that reserve.

## Two faults of recovery that the new timing showed

Both need a spindle's table to have lost its last batches, and then a power loss. Writes from before a crash could still be unsynced long after the restart. On a spindle, a page that had been written again could be torn with no
copy in the journal. On flash, older frames came back. Every device that is recovered from is now synced at the start. We also had to keep destaging recovered slots at once, since an overfull journal waits for their segments.

## Stalls

**The wrong guess** was that the longest stall came from the kill. In both jobs it came as often from the first seconds, when flash is cold and the load is already at its peak.

| Cause | Change |
|---|---|
| A quiet volume's head start of one round was lost whenever it had two requests, and it waited behind dozens of busy ones | Quiet volumes have their own queue, and four turns in five |
| Every volume passed for quiet in its first second or two | The count's memory is 0.5 s and not 2 |
| A read that had waited 400 ms was taken to be on a hung disk and decoded, which took a third of the spindles' time when they were fullest | Not while reads are stuck at more than two nodes, for up to 4 s |
| A substitute asked a spare piece after 30 ms, when every read was that late | Only for quiet volumes |
| Each hot block of a copy was fetched by its own seek | Its first reader brings the whole stretch |
| The hottest blocks waited their turn behind their volume's other reads, while dozens more readers came | A read that has waited 25 ms for another's goes in the quiet queue, and takes that one along |
| A cleaner that was behind was not put off by a loss, and took 15% of the spindles | It is, unless room is short |

| Longest stall, ms | After the kill | From a cold start |
|---|---|---|
| Half of `long-rebuild`, with the quiet queue and whole stretches | 148 | 264 |
| And without decodes around long queues | 66 | 199 |
| A third of `quarter-peak`, before and after the quiet queue and the journal's rounds | 398, then 138 | 379, then 345 |
| The same with 2 copies and 4+1 | 138 | 151 |

## Repair ran faster than clients could bear

[The pace](repair-pace.md) compares latency with the time before anything was degraded. But a node has been dead for 1.5 s by then, and those seconds raised the mean so far that repair took 48% of the spindles while slow reads doubled. The usual
latency is now a median. Repair took 20% in the next run, and 33 s where it had taken 22, within a bound of 59.

## The checks

Slow reads in %. The smaller jobs were not run again after the changes to compaction, and lose a node without wiping it.

| | Before the kill | From it | Afterwards | Write p99 |
|---|---|---|---|---|
| A third of `quarter-peak`, before these changes (two runs, the first short of processors) | 0.54, 0.66 | 2.72, 1.01 | 1.16, 0.69 | 184, 31 ms |
| The same, after | 0.48 | 0.99 | 0.65 | 5 ms |
| With 2 copies and 4+1, after | 0.46 | 0.85 | 0.56 | 3 ms |
| Half of `long-rebuild`, after. One second before the kill had a pause of the machine | 1.05 | 1.12 | | 3 ms |
| `quarter-peak --under /dev/shm`: **failed** | 0.49 | 3.66 | 0.69 | 82 ms |
| Again, while the load itself ran late: **failed** | 14.6 | 6.55 | 0.64 | 84 ms |

In the first `quarter-peak`, the three seconds from the kill had 19, 25 and 7%. A traced run was worse: two live nodes of 48 TB stood still for about 0.2 s, were read around, and set off more rewarming, and five
seconds had over 30%. We suspect the wiping of 3 GB of memory at real-time priority, since a run without a wipe had 5% in that second, but did not prove it. **Whatever pauses them, a short pause of a second large node just after a loss
costs seconds,** and that is not mended. Nor is the goal of 100 ms for a stall met on the main job.

`flash` passed, and so did `replay vm`, at 0.81 of the yardstick. `long-rebuild` on a real disk, `peak-two-copies`, `restart`, `overwrite`, other skews and mixed sizes were not run to their end on this build.

## What would not help

| Idea | Finding |
|---|---|
| Another admission rule, or longer memories | 0.797% misses in the cache's model, and 0.777% at best. Knowing every granule's true rate would give 0.47% |
| A smaller journal | Each 1% of room is 2.5% of the misses, but the added seeks make more of them slow. By calculation 13% in place of 16% gains a twentieth |
| Hedging a stripe's miss by a decode | Four of five other spindles are all quick one time in ten |
| Keeping logs and stripes on different spindles of a node | By calculation 15% fewer slow reads here, and none at true size. It would crowd repair onto half of the spindles, which the bound does not allow for |
| Rewarming blocks that were read once or twice | Built, as a second pass. No gain could be told from chance on a cluster |

At Zipf 1.0, even true rates would miss 1.8% once an eighth of flash is lost. With six in ten slow, that is over 1% during the repair.

## `long-rebuild` still fails on a real disk

On a quiet VM, 531475d had 3.06% of reads slow from the kill, a write p99 of 126 ms and a stall of 1.1 s. One more run on a busy machine, with the disk's own counters, also failed. Its bad seconds were the
three after the kill and the first three of the repair. In most of those, reads of the one disk under all sixteen nodes rose from 210 MiB/s to between 500 and 640, and its flushes fell to a quarter, so writes waited for their journals.

So the disk that the stand-ins share probably runs out of bandwidth, while each stand-in spindle still has time. Reading through gaps and fetching whole stretches are nearly free on a spindle, but not there.
That is not proven. We would next limit rewarming and repair by the latency of the journals' commits, which would also help a real node whose disks share one controller.
