# What snapshots and clones cost on real processes
<!-- Volumes: what snapshots and clones cost on real processes -->

The goals were a snapshot of 1 TiB in under 1 s with no request waiting 50 ms, cheap clones, reads within 10% at any depth, and a main job that a snapshot does not disturb.
A snapshot took 13 to 260 ms, 1,000 clones took 0.02 s, and deep or much snapshotted volumes read within 9% in op/s.
On this shared machine the main job failed with snapshots and without. A later build [passed both ways on a quiet one](../docs/reference/performance.md).

All runs were on one 32-core machine that others kept at a load of 15 to 80, with the nodes' disks on tmpfs. So single latencies are noisy, and we compare in turn.
Unless it says otherwise, a cluster had seven unthrottled nodes and two gateways on 8 cores, and the load was fio's `nbd` engine.

## A snapshot of 1 TiB under load

One block was written in each mebibyte, so the map had all of its million leaves. The volume held 4 GiB and not 1 TiB, so it had few extents.

    weir volume create big --size 1TiB
    fio --rw=write:1020k --bs=4k --iodepth=128 --io_size=4g
    fio --rw=randrw --bs=4k --iodepth=64 --rate_iops=5000,5000 --write_lat_log=l --log_avg_msec=100 --log_max_value=1
    time weir snapshot create big@N      # five times, 10 s apart

| Run | Writes | The command took | Longest request, until 0.5 s after each | Longest at other times |
|---|---|---|---|---|
| First, at real-time priority | Zipf 1.1 | 15 to 64 ms | 28 ms | 94 ms |
| | Uniform | 86 to 259 ms | **58 ms**, and over 50 in three of five | 59 ms |
| Second, once pages were encoded on the pool | Zipf 1.1 | 13 to 42 ms | 5 ms | 23 ms |
| | Uniform | 19 to 166 ms | 27 ms | 49 ms |

## 1,000 clones

Of a snapshot with 4 GiB of data in 70 extents, with the embedded store.

| | Time | Raw space | The store | The controller's memory |
|---|---|---|---|---|
| `weir volume clone t@a c0 ... c999` | 0.02 s | None | 0.3 KiB each | 2.7 KiB each |
| 1,000 commands, one after another | 11 s | None | 0.6 KiB each | 2.2 KiB each |

With all of the first thousand open and being read, their gateway grew by 0.2 MiB for each.

## Reads at depth

Three volumes of 1 GiB were filled, and each had 100,000 random blocks overwritten: one plainly, one in 100 steps with a snapshot and a clone after each, and one in
1,000 steps with a snapshot after each. The thousandth snapshot took as long as the first. Then `fio --rw=randread --bs=4k --iodepth=32` read them in turn. These are medians.

| | First run, 4 turns: op/s | p99 | Second run, 15 turns: op/s | p99 | Processor time for each read |
|---|---|---|---|---|---|
| Plain | 65,200 | 1.03 ms | 61,000 | 1.76 ms | 36.6 µs |
| A clone 100 deep | 59,700 | 1.13 ms | 58,500 | 1.63 ms | 38.4 µs |
| 1,000 snapshots | 64,300 | 1.10 ms | 57,000 | 1.89 ms | 39.6 µs |

Single turns differed by up to three times, so this shows no more than that the cost is about 10% or less. At a fixed 10,000 op/s in the first run, the
medians of p99 were 0.74, 0.97 and 0.59 ms, and single turns ran from 0.45 to 1.5 ms.

## The main job

This is `quarter-peak` on 16 cores at a reduced rate, with one command that takes a snapshot of all 750 volumes shortly before the largest node is killed.
The goal is under 1% of reads over 10 ms in each window, and a write p99 under 20 ms.

| Op/s | Snapshots | Slow reads: before the kill | For 20 s from it | Afterwards | Write p99 | Rebuilt in |
|---|---|---|---|---|---|---|
| 45,000, an early build | Yes | 8.6% | 6.6% | 23% | 1,458 ms | 31 s |
| 45,000, at real-time priority | Yes | 8.8% | 3.1% | 3.9% | 53 ms | 29 s |
| | No | 4.4% | 3.7% | 4.7% | 52 ms | 31 s |
| 30,000, with squeezes paced, at a load of 60 to 100 | Yes | 17% | 30% | 72% | 4,719 ms | 43 s |
| | No | 16% | 10% | 49% | 827 ms | 38 s |

No run gave a wrong answer. In all but the first, the load generator itself ran late, so they settle nothing about latency. The counts do say something.
At 45,000 op/s the cluster used 12.2 cores either way, and wrote 7% more to its spindles with snapshots, because 2,280 squeezes of 0.8 GB followed them.
Slow reads doubled in those ten seconds, which is why squeezes are now paced. With pacing there were 452 squeezes.

None of these builds had the fix for writes that were held at each compaction of a node's journal. This needs a run on a quiet machine.
