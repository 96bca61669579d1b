# The main job with sorted runs, on real processes
<!-- Volumes: what `real-peak` does with sorted runs, encryption and cheaper requests together, and why it still passes at no rate -->

The aim was that `real-peak` passes at half its rate. **It has not passed at any rate.** No answer was wrong.
Without a repair, the aged cell meets the limits on latency up to about 0.27 of the rate, which is 20,000 op/s. During the repair it misses them at 0.18.

**`peak-from-nodes` carries 5 to 14% less than in 0.3.1,** and both releases fail it on the machine that we had.

## The final figures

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

## How we explored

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

## What stands in the way

1. **Repair fills the large nodes' own threads.** It takes the nodes from 5.5 cores to 11.3, and their busiest thread from 51% to 92%. Spindles are only 50 to 65% busy.
   A node runs up to 24 jobs at once, each of which reads four pieces of 3 MiB, and checks and decodes them on the thread that serves clients. Nothing paces that by the thread's load.
2. **Misses after the loss would probably fail the run by themselves.** Nodes count 70 a second before it, which makes 0.3% of the reads slow. In the next five spans of 10 s they count 900, 539, 234, 162 and 122.
   In proportion that is 1.7% of slow reads, where 1% is allowed. Those counts include the reads for decoding, so it is an estimate.
3. **From about 0.3 on, the processors are full.** An operation costs 650 µs while nothing is merged, and 800 to 1,000 with merges. Gateways and nodes take half each.
4. **Merges move 1.7 to 2.5 bytes for each that a guest writes.** That follows from the room: garbage may be 11 to 14% of the live data, since it must leave the headroom for the next rebuild.
   At 0.33 a merge copied 9 MiB on average and took 860 ms, and a volume has one at a time. So the hottest volumes fall behind after the loss, and their writes are paced.
5. **Logs are destaged before they are flushed.** All journals together hold about 2 s of writes at 0.27, and a log's extent lasts about as long. Destaging takes 12 to 21% of the spindles at any of these rates.

## What was changed, and what was tried

| Change | Its gain by itself | Verdict |
|---|---|---|
| In a crowded cell a flush has at most two outputs | Not measured. Without it, in a quarter of the cell on an overloaded machine, flushes of 100 MiB took 12 to 29 s, and freed nothing meanwhile. Three of them fill a gateway's memory for flushes, and spindles were 35% busy. All runs here have it | Kept. At true size one output holds a whole flush, so nothing changes |
| Loops hand off transfers above 256 KiB, and threads are added, even while cores are short | The second and fourth window at 0.27: 0.8% of slow reads, as in the third, on 17.6 and 16.9 cores against 17.3 and 15.8 | Not kept |

Three ideas were dropped on paper. Flushes that are short enough to beat destaging would cost the spindles about as much as it does, and need one more merge.
Longer flushes keep more copies, whose room is taken from garbage. Outputs of twice the length save a sixth of a merge's spindle time, and their room costs about half of that again.

A quarter of the cell on a shared machine gave useful counts of bytes, and no useful latency: its gateway's threads waited for a core longer than they ran.

## What to do next

1. Check and decode a repair's rows on the pool, and admit its jobs by the load of the node's thread, down to the rate that the stated bound counts on. Here that has a third to spare.
2. Find out which reads miss after a loss. The cache shrinks by an eighth, and each merge offers flash every block whose granule was ever read, which may push out better ones.
3. Let a volume read for its next merge while the last is being written.
4. Let garbage lie in the headroom as far as merges can free it faster than a repair fills it. Only more room makes merges much cheaper.
5. Trace what `peak-from-nodes` has lost. Begin with flushes of logs that would have died by themselves.

## Replaced tests

None.
