# The main job with sorted runs, on real processes
<!-- Volumes: how near `real-peak` is to passing, how it got there, and what stands in the way -->

The aim is that `real-peak` passes at half its rate. **A release build has passed it at no rate.** Twice it missed by a hundredth of a per cent, at 0.3 and at 0.25, and a trial build passed once at 0.3. No answer was wrong.

## After the work on speed for 0.5.0

A release build of 00aeb9ed4 [failed three times of three](../docs/reference/performance.md#the-main-job) at 0.4 on a Zen 3. Its two quieter runs had 0.42 and 0.76% of slow reads before the loss, 2.8 and 2.7% after it, and a write p99 of 22 ms.
**That is no better after the loss than [0e3d92d3's one run](#the-build-before-the-trace) at that rate,** which had 1.27 and 2.13%. An operation still takes 610 µs. No other rate ran, no older build ran beside it, and no whole run had AVX-512.

| 5 s from the loss | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Slow reads in the second run, % | 11.6 | 2.3 | 3.6 | 5.1 | 2.3 | 0.8 |
| In the third | 12.1 | 4.8 | 2.6 | 2.9 | 1.3 | 0.8 |

What stands in the way:

1. **On a Zen 3 it is most likely cores.** The first 5 s alone have more slow reads than all 50 may have. [A quarter of the cell on a Zen 5](spindles-after-a-loss.md) had about 1.8% in those seconds, and kept the limits once at 0.7. These runs were not traced.
   At 0.8, an earlier build of this work carried 47,000 of the 60,000 op/s on a Zen 3, with 2.2 cores idle. [The profile is flat](few-busy-volumes.md), and sockets, files and sleeping are 45% of it.
2. **From 0.8 on it is also the spindles,** on any processor. Merges [get 130 to 180 of the 240 MB/s](spindles-after-a-loss.md#what-stands-in-the-way-at-08) that a quarter needs after the loss.
   Syncs and looks at the label are 17% of the spindles' time there, since outputs have only about 17 MB in a cell of this size.

## The figures of 0.4.0

These are of a release build with the code of 41313385, but for how that commit arranges the spindles' shares. The scenarios ran as written, on one VM with 32 cores of a Zen 3.
The load ran 2 ms late at p99. The first failure lowered the rate. 1f80aa91 was not given `real-peak`, and neither was given `peak`, for lack of time.

| Rate | Carried, op/s | µs for each | Slow reads before the loss, and after, % | For each 5 s from the loss | Write p99, ms | Healed, s, and as stated | Cores that the host withheld |
|---|---|---|---|---|---|---|---|
| 0.3 | 22,505 | 675 | 0.42, **1.42** | 6.6, 1.9, 1.1, 1.3, 0.8 | 15 | 29, 34 | 1.3 |
| 0.25 | 18,763 | 677 | 0.29, **1.01** | 4.3, 1.8, 0.6, 0.6, 0.4 | 12 | 29, 35 | 0.4 |
| 0.25 | 18,763 | 735 | 0.44, **2.49** | 13.3, 5.3, 0.6, 0.7, 2.7 | **23** | 29, 35 | 0.8 |

**So [the mendings after the trace](after-a-loss.md) and [more room for garbage](logs-on-flash.md) show no gain in the whole scenario.** The first 5 s after the loss are as they were, and two equal runs differ more than the builds do.
We had expected 0.25 to pass three times. Those seconds are slow there too, with about half of the cores idle on average, so a lasting lack of cores does not explain them. The trace was made at 0.4, and should be repeated at 0.25.

`peak-from-nodes` ran three times in turn with 1f80aa91. Every run was overloaded and failed. The first two of 0.3.1, and the second of 0.4.0, also did not finish their load.

| | 0.3.1 | 0.4.0 |
|---|---|---|
| Carried, thousands of op/s | 244, 254, 283 | 296, 255, 293 |
| µs for each | 103, 102, 90 | 86, 100, 90 |
| Read p99, s | 45, 39, 32 | 12, 40, 15 |
| Cores that the host withheld | 1.1, 0.8, 0.6 | 0.1, 0.9, 0 |

The rate follows what the host withheld, so this shows no difference between the releases.

## The build before the trace

These are of a release build of 0e3d92d3, with the scenarios as written, on one VM with 32 cores of a Zen 3. The load ran 2 to 8 ms late at p99, and once 76, so the judge calls all latencies doubtful.
Each rate of `real-peak` ran once, and a failure lowered the next. 1f80aa91 was not given it, for lack of time.

| Rate | Carried, op/s | µs for each | Slow reads before the loss, and after, % | Write p99, ms | Healed, s, and as stated | Cores that the host withheld |
|---|---|---|---|---|---|---|
| 0.4 | 30,003 | 607 | **1.27, 2.13** | **22** | 28, 33 | 0.5 |
| 0.35 | 26,244 | 652 | 0.43, **2.74** | **23** | 29, 34 | 1.2 |
| 0.3 | 22,505 | 658 | 0.72, **1.01** | 14 | 26, 34 | 1.0 |
| 0.25, at 2c9a07b0 on another such VM | 18,764 | 698 | 0.36, **1.67** | 16 | 29, 34 | 0.1 |

**So a lower rate does not cure it.** The first 5 s after the loss had 6.9, 11.1, 4.6 and 9.6% of slow reads, in the table's order. They alone take half to all of what 50 s may have, however idle the machine is.

With `--compressible 50` it passed at 0.4, with 0.23 and 0.61% and 523 µs. That was one run of the profile `quick`, on another VM that has AVX-512.

`peak-from-nodes` ran three times in turn with 1f80aa91. Every run was overloaded and failed, with a read p99 of 10 to 48 s. The second of each also did not finish its load.

| | 0.3.1 | 0.4.0 |
|---|---|---|
| Carried, thousands of op/s | 294, 261, 265 | 284, 227, 273 |
| µs for each | 90, 96, 93 | 92, 107, 92 |
| Cores that the host withheld | 0, 0.4, 0.3 | 0, 1.9, 0.4 |
| The fill, writes a second | 3,331, 4,638, 4,365 | 3,613, 3,520, 3,300 |

So small requests are about level with 0.3.1 again, and far from the goal of 55 µs. Nodes' loops take 14 cores and gateways' 11, half of it in the kernel. Flash gets 6.7 bytes for each that is written.

## How it got there

These are single runs of the profile `quick`, on VMs with 32 cores of a Zen 3. The cell was aged at half the rate, and the last read-back was left out. Each row has many changes, whose own entries give what is known of their gains by themselves.

| Build | At 0.3: slow reads before the loss, and after, % | Write p99, ms | µs for an operation, and in the repair | `peak-from-nodes` |
|---|---|---|---|---|
| With [parallel merges](merge-turns.md), [bulk work off the nodes' loops](bulk-work-in-nodes.md) and [fewer misses](misses-at-peak.md) | 1.2, 4.6 | 39 | 738, 926 | |
| a17a0794, with [repair's schedule](repair-schedule.md). Its host withheld 11 cores, and 2 in the last column | 66, 89 | 13,000 | 666, 890 | 240,000 op/s at 107 µs |
| With [heaps on huge pages and gateways that pause](waiting-for-memory.md), and [merges that read only live slots](cheaper-merges.md) | **0.28, 0.87** | **11** | 648, 797 | 289,000 at 92 |

The second row shows only what a contended host does. Since then each machine is first loaded for 15 s, and is given back if its host withholds over a core.

## What stands in the way

The third build then ran at 0.5 and 0.7 for 20 s each, with no further loss. It had 1.9 and 19% of slow reads, at 497 and 409 µs, on 23 and 26 of the 32 cores with the load's own.

1. **Merges fill the processors at 0.5.** Where nothing had to be merged, that rate took 22 cores and had 0.02% of slow reads. With merges of 680 MiB/s it took 27, and with a repair too, 28. Those two figures had the last row of the next table.
2. **Bytes.** For each that guests write, spindles get 6.8 and flash 4.8. Merges move 1.9, which [is their floor](cheaper-merges.md#the-planner-is-at-its-floor) in this room. Nearly all of the log is destaged before its flush, which is 3 of the 6.8 and not needed.
3. **The second of the loss has about 14% of slow reads,** which is over a quarter of all that may be slow in 50 s. In a later run, nine tenths of the slow reads' time after the loss was in decoding, but [few of their number](after-a-loss.md).
4. **Single loops are 70% busy at 0.5,** and a large node's is 85% busy at 0.7. Such a node does not lend its connections, since that needs a machine that is under 60% busy.
5. **The roles' own code is flat.** A gateway with real requests is [within 1.4 times the floor](waiting-for-memory.md#the-budget-beside-the-floor) for its traffic, and a node [within twice](reads-on-borrowed-threads.md#the-main-job).

## Switches that were tried

One aged cell ran windows of 11 s at 0.5, and the switches were changed between them. **The trial had a flaw.** Every window had the same seed, so it overwrote the same blocks, and merges all but stopped. The rows thus say nothing about a cell that merges.
No window but the first had over 0.1% of slow reads. Each row has two windows. None was kept or committed, since each is a constant or one call.

| Switch | µs for an operation | Median read, ms | Cores' worth that loops waited for a core |
|---|---|---|---|
| None | 464, 456 | 1.9, 1.6 | 2.2, 2.1 |
| Pauses from 45% of the cores on, and not 65% | **405, 404** | 2.5, 2.5 | 1.2, 1.2 |
| Pauses a third as long | 476, 467 | 1.3, 1.3 | 2.9, 2.6 |
| No pauses below 82% | 484, 478 | 1.2, 1.1 | 3.0, 2.8 |
| Gateways hand off smaller transfers | 452, 457 | 1.6, 1.7 | 2.1, 2.0 |
| Threads are added up to 82% of the cores, and not 60% | 458, 457 | 1.7, 1.7 | 2.2, 2.2 |
| Helpers under `SCHED_IDLE` | 462, 458 | 1.8, 1.7 | 1.4, 1.4 |
| That, with the shorter pauses | 477, 477 | 1.3, 1.3 | 2.2, 2.2 |

The last had the best tail, and was then given the real loss at 0.5. It failed, with 1.0 and 3.1% of slow reads and a write p99 of 123 ms. Helpers waited for a core four times as long as they ran, and writes wait for them.
Earlier pauses save an eighth, but only while cores are not short, and they make reads wait beside idle cores. Whether they raise the rate that passes is not known.

## What to do next

1. Leave more cores idle after the loss. [Its trace](after-a-loss.md) shows that most slow reads wait for one, and that other pauses do not help.
2. Trace the first 5 s at 0.25, where cores are spare. [The log cannot stay on flash](logs-on-flash.md) in a cell of this size.
3. Try lending from 55% on, in windows with different seeds.

## The first build with sorted runs

It passed at no rate, and carried less in `peak-from-nodes` than 0.3.1.

These are of release builds, with both scenarios as written, on one VM with 32 cores and no AVX-512. The new build is 3cd51ab8 with the shorter flushes below, so it lacks the last fixes before the release.
The load ran 3 to 8 ms late at p99, so the judge calls all latencies doubtful. No run had a wrong answer or an error.

`scenario real-peak --under /dev/shm --rate-scale 0.2` ran once, and **failed** both limits on slow reads and that on the write p99.

| What | Result | Limit |
|---|---|---|
| Carried | 15,011 op/s on 14.9 cores, or 990 µs each | 14,700 op/s |
| Slow reads before the loss, for each 5 s | 2.3, 33.9, 2.6 and 1.0% | 1% in all |
| From the loss on | 29.8, 17.1, 13.3, 10.3 and 12.7%, and 0.6 to 1.0% once healed | 1% in all |
| Write p99 | 141 ms | 20 ms |
| Longest stall | 569 ms | 1,000 ms |
| The backup's read p99 | 27 ms | 500 ms |
| Healing | 23 s | 35 s, as stated |

For 12.2 GB that guests wrote, flushes wrote 7.8, merges 14.7, spindles got 73.9 and flash 69.0. The burst of slow reads before the loss has not been traced.

`peak-from-nodes` ran three times in turn with 1f80aa91, and is offered 300,000 op/s. Every run was overloaded, and failed on its rate and its latency. The host was contended during the third pair.

| | 0.3.1 | 0.4.0 |
|---|---|---|
| Carried, thousands of op/s | 284, 290, 247 | 269, 248, 219 |
| µs for each | 92, 89, 104 | 98, 106, 121 |
| Write p99 in the warm-up, at 100,000 op/s, ms | 11, 10, 10 | 14, 26, 96 |
| The fill, writes a second | 4,544, 4,541, 4,605 | 2,761, 2,834, 2,428 |
| The fill's longest stall, s | 1.7, 1.6, 1.7 | 3.0, 2.9, 4.2 |
| Extents opened, thousands | 49, 49, 52 | 80, 78, 76 |
| Data moved by cleaning, or by flushes and merges, GB | 2.3, 2.2, 2.7 | 6.9, 6.9, 6.5 |

We have not separated the causes. The new release encrypts, and flushes about a fifth of what is written, where the old one let nearly all of it die in the log. The shorter flushes may have a part in the slower fill.

### How we explored

Two runs had an idle VM with 32 cores and no AVX-512, and the profile `quick`. Both aged and warmed the cell at `--rate-scale 0.4`, had the rate of the loss edited, and left out the final read-back.
Status and the threads' processor time were read every 10 s. The load itself ran 2 to 5 ms late at p99. Each figure is from one run.

| Rate | When | Carried, op/s | Cores | Slow reads, % | Write p99, ms | Written, flushed and merged, MiB/s |
|---|---|---|---|---|---|---|
| 0.18 | The 20 s before the loss | 13,600 | 11 to 12 | 0.3 to 1.5 | 11 to 31 | 118, 49, 217 |
| 0.18 | The 25 s of rewarming and repair | 13,600 | 15 to 19 | 11 to 20 | 46 to 520 | 118, 100, 105 |
| 0.18 | The 25 s after that | 13,600 | 13 | 0.5 to 0.9 | 9 to 14 | 118, 84, 197 |
| 0.27 | Four later windows of 12 s | 20,300 | 16 to 18 | 3.0, 0.8, 0.8, 0.8 | 30, 18, 18, 20 | |
| 0.33 | The 20 s before the loss | 24,900 | 23 | 4 to 57 | 104 to 778 | 217, 134, 549 |
| 0.33 | After it | 21,100 to 28,500 | 23 to 25 | 24 to 75 | Up to 17,600 | 214, 130, 317 |

Slow reads are given for each 5 s, and the p99 is that of the worst second among them, except at 0.27. At 0.18 the cell healed in 23 s, of a stated 36.

### What stood in the way

1. **Repair fills the large nodes' own threads.** It takes the nodes from 5.5 cores to 11.3, and their busiest thread from 51% to 92%. Spindles are only 50 to 65% busy.
   A node runs up to 24 jobs at once, each of which reads four pieces of 3 MiB, and checks and decodes them on the thread that serves clients. Nothing paces that by the thread's load.
2. **Misses after the loss would probably fail the run by themselves.** Nodes count 70 a second before it, which makes 0.3% of the reads slow. In the next five spans of 10 s they count 900, 539, 234, 162 and 122.
   In proportion that is 1.7% of slow reads, where 1% is allowed. Those counts include the reads for decoding, so it is an estimate.
3. **From about 0.3 on, the processors are full.** An operation costs 650 µs while nothing is merged, and 800 to 1,000 with merges. Gateways and nodes take half each.
4. **Merges move 1.7 to 2.5 bytes for each that a guest writes.** That follows from the room: garbage may be 11 to 14% of the live data, since it must leave the headroom for the next rebuild.
   At 0.33 a merge copied 9 MiB on average and took 860 ms, and a volume has one at a time. So the hottest volumes fall behind after the loss, and their writes are paced.
5. **Logs are destaged before they are flushed.** All journals together hold about 2 s of writes at 0.27, and a log's extent lasts about as long. Destaging takes 12 to 21% of the spindles at any of these rates.

### What was changed, and what was tried

| Change | Its gain by itself | Verdict |
|---|---|---|
| In a crowded cell a flush has at most two outputs | Not measured. Without it, in a quarter of the cell on an overloaded machine, flushes of 100 MiB took 12 to 29 s, and freed nothing meanwhile. Three of them fill a gateway's memory for flushes, and spindles were 35% busy. All runs here have it | Kept. At true size one output holds a whole flush, so nothing changes |
| Loops hand off transfers above 256 KiB, and threads are added, even while cores are short | The second and fourth window at 0.27: 0.8% of slow reads, as in the third, on 17.6 and 16.9 cores against 17.3 and 15.8 | Not kept |

Three ideas were dropped on paper. Flushes that are short enough to beat destaging would cost the spindles about as much as it does, and need one more merge.
Longer flushes keep more copies, whose room is taken from garbage. Outputs of twice the length save a sixth of a merge's spindle time, and their room costs about half of that again.

A quarter of the cell on a shared machine gave useful counts of bytes, and no useful latency: its gateway's threads waited for a core longer than they ran.

## Replaced tests

None.
