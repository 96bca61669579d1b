# The figures of earlier builds

Each round's measurements were once kept in the documents, where they hid what is true now.
These are the runs of the main job, of the comparisons with Ceph and the baseline, and of other loads, up to 4debd44.
Most are from nodes that the page cache served, so they cannot be compared with [today's figures](../docs/reference/performance.md).

## Just after the node was rebuilt for direct I/O

At 4debd44, one run each, on a quiet VM. Checks that share a row's number ran side by side.

| | Check | Verdict | Figures |
|---|---|---|---|
| 1 | `quarter-peak --under /dev/shm` | **failed** | Reads over 10 ms: 0.61% before the kill, **1.38%** for 20 s from it, 0.64% after. Write p99 12.8 ms, longest stall 191 ms. Whole in 21 of 53 s |
| 2 | `flash` | passed | |
| 2 | `replay` of `vm`, `vm --shift 1`, `workstation`, `build-server` | passed | 0.74, 0.75, 0.72 and 0.14 times the yardstick's slow reads |
| 3 | `long-rebuild`, on the real disk | **failed** | 0.60% before the kill and **1.47%** after. Write p99 **42.5 ms**, longest stall **297 ms**. Whole in 44 of 67 s |
| 3 | `restart --under /dev/shm` | **failed** | Rolling restart: **2.12%** slow, write p99 **61 ms**. After a crash: 0.74% |
| 4 | `neighbours --under /dev/shm` | **failed** | The quiet volumes' read p99 was 9.6 ms, and their write p99 **13.3 ms** |
| 5 | `garbage-and-loss --under /dev/shm` | **failed** | **9,540** of 10,000 op/s, write p99 **10.5 s**, longest stall **721 ms** |
| 6 | `peak --under /dev/shm --rate-scale 0.5` | **failed** | 147,200 op/s on 19.9 cores, read p99 **18 s**. The host took 2.9 cores, so this settles nothing |

On the real disk `quarter-peak` reaches only 25,000 op/s ([why](direct-io.md)), and `overwrite` misses its rate. `encode-race` is at the edge of its rate, and
missed it in four runs of five. [Gateway threads](gateway-threads.md) has the comparison with 5a1a03f, which this build loses. [Cache misses](cache-misses.md) has a later one, on a quarter of the cluster.

**All that follows is from earlier builds,** whose nodes were served by the page cache.

## The main job

A largest node is killed and wiped 10 s into the measurement. The target is under 1% of reads over 10 ms in each of three windows, and write p99
under 20 ms. These are all the runs of the last builds. Most had a VM to themselves, but its host had other tenants: *taken* is how long the VM's cores waited for them in all.
**A quarter of the job passes with little to spare, and not every time. Half of it passes only when the machine is undisturbed.**

| Scenario | Commit | Taken | Op/s | Cores | Reads over 10 ms: before, for 20 s from the kill, after | Read p99 | Write p99 | Longest stall | Whole again / bound |
|---|---|---|---|---|---|---|---|---|---|
| `quarter-peak` on the real disk, on a shared VM | 6b81270 | | 75,037 | 7.9 | 0.44, 0.95, 0.69% | 8.4 ms | 11.9 ms | 111 ms | 31 / 60 s |
| Without its last phase | 6b81270 | 2 s | 75,038 | 9.3 | 0.47, 0.87, 0.61% | 6.7 ms | 13.1 ms | 111 ms | 32 / 65 s |
| The same | 6b81270 | 4 s | 75,038 | 9.4 | 0.50, **1.01**, 0.61% | 7.4 ms | 15.5 ms | 89 ms | 35 / 69 s |
| The same | 6b81270 | 3 s | 75,038 | 9.2 | 0.41, 0.90, 0.60% | 6.5 ms | 10.8 ms | 94 ms | 32 / 62 s |
| The same | about cef5ccb | 11 s | 75,042 | 9.7 | 0.43, 0.89, 0.60% | 6.8 ms | 19.5 ms | 106 ms | 36 / 65 s |
| The node frozen, not killed | 97bd27f | 18 s | 75,039 | 9.9 | 0.45, 0.97, 0.60% | 7.0 ms | 9.0 ms | 129 ms | 30 / 61 s |
| The same | 0ca9638 | 23 s | 75,039 | 9.5 | 0.49, **1.11**, 0.65% | 8.1 ms | 10.0 ms | 143 ms | 32 / 62 s |
| The same, twice | 0ca9638 | 297, 387 s | 75,000 | 11 | **18 to 56%** | 54, 221 ms | 83, 250 ms | **290, 236 ms** | 38 / 57, 37 / 64 s |
| `peak --under /dev/shm --rate-scale 0.5` | dc718d1 | 22 s | 149,958 | 19.8 | 0.67, 0.85, 0.53% | 8.8 ms | 9.2 ms | 40 ms | 8.6 / 16 s |
| The same | about cef5ccb | 7 s | 149,955 | 20.1 | 0.78, **1.40**, 0.50% | 9.7 ms | 10.1 ms | 43 ms | 8.6 / 15 s |
| The same, twice | 97bd27f | 106, 155 s | 149,950 | 19 | **2.3 to 7.8%** | 18, 19 ms | 22 ms | 99, 80 ms | 8.3 / 16, 9.6 / 17 s |
| The same, on the shared VM, beside other work | 6b81270 | | 149,957 | 17.1 | **1.02**, 0.56, 0.40% | 7.5 ms | 7.1 ms | 45 ms | 8.0 / 15 s |
| The same, with that VM idle | 6b81270 | | 149,958 | 15.1 | 0.39, 0.39, 0.36% | 4.7 ms | 4.6 ms | 43 ms | 8.1 / 15 s |
| `peak` at 0.6 | 97bd27f | 28 s | 179,930 | 20.6 | **1.30, 2.85, 1.39%** | 12.4 ms | 13.7 ms | 74 ms | 9.1 / 15 s |

Before reads shared their seeks and a wipe was softened, four runs of `quarter-peak` each missed a line: 0.95 to 1.46% from the kill, write p99 of 19 to 27 ms, and stalls of 308 to 495 ms.
On those builds `peak` at 0.8 carried 240,000 op/s on 22 cores, with 15, 26 and 12% of reads slow: the machine is then full. [The runs at scale](scale-runs.md) has 300,000 op/s on 64 machines, where 1 to 3% are slow.

![Read p99 through a rebuild](../docs/images/rebuild.svg)

The plot is of the three runs at 6b81270 without the last phase. What is left:

- **The first two seconds after the kill,** in which an eighth of the hot set must be decoded. That is some 2,000 slow reads of the 10,500 that
  the window allows, and ordinary misses take 6,800. See [slow nodes](slow-nodes.md#after-a-node-has-died).
- **Write-back of the cache's file.** These machines leave dirty pages for ten minutes. Imitating Linux's usual 30 s made 15,000 more reads slow. See [the real disk](real-disk.md).
- **Processor time,** in `peak`: about 130 µs an operation at half rate on those VMs. Next: a gateway on several threads, and cheaper nodes. See [the event loop](event-loop.md), and [the profile](small-requests.md#where-the-time-is).

## Against the baseline

`quarter-peak` on the real disk without its last phase, on a VM that ran nothing else, in turn, three runs each. The host took 2 to 6 s in each.

| | Op/s, of 75,000 | Cores | Read p99 | Reads over 10 ms for 20 s from the kill | Longest stall |
|---|---|---|---|---|---|
| Baseline, 7c7ed13 | 48,745, 49,595, 48,529 | 10.4 | 34, 33, 35 s | 62, 62, 64% | 2.6 to 2.8 s |
| 6b81270 | 75,038 each time | 9.3 | 6.7, 7.4, 6.5 ms | 0.87, 1.01, 0.90% | 0.09 to 0.11 s |

## Against Ceph RBD 16.2

`peers/compare`: twelve equal nodes on tmpfs, in turn, three runs each, at 97bd27f, with 58 s taken by the host. Ratios are of the medians.

| | Ceph | Weir | Ratio | At 535a97e | [Baseline](baseline.md) | Goal |
|---|---|---|---|---|---|---|
| Op/s | 28,700 to 33,200 | 341,700 to 346,900 | 10.5 | **9.5** | 7.8 | 10 |
| Op/s for each core | 1,270 to 1,340 | 22,400 to 22,800 | 17.0 | 15.4 | 14.6 | 15 |
| One read, ms | 0.48 to 0.56 | 0.127 to 0.136 | 4.0 | **3.3** | 3.0 | 4 |
| One write, ms | 1.52 to 1.65 | 0.17 to 0.18 | 8.9 | 8.8 | 5.7 | 8 |
| One volume, op/s | 10,100 to 10,600 | 68,100 to 70,900 | 6.7 | 7.3 | 4.7 | 6 |
| Sequential read, MiB/s | 1,570 to 1,770 | 1,700 to 1,840 | **1.1** | **1.16** | 0.5 | 1.2 |
| Sequential write, MiB/s | 320 to 570 | 880 to 950 | **1.8** | 3.3 | 1.6 | 2 |

The two columns are from different VMs, and differ by more than the builds do: side by side, the later build used about 2% less processor time for small requests, and one read was no faster beyond the noise.
So the first and third rows are at their goals, and not safely past them. The earlier 3.3 for writes owed most to two slow runs of Ceph's.

**Both sequential goals are missed.** Over half of the nodes' time for a large write is the kernel copying it, twice for each copy. [Large requests](large-requests.md) has the profile, and a way
of scheduling the threads that copy which gave a sixth more, and is not yet shown to be harmless.

## Write amplification

`overwrite`, 70% full: 6.2 slow-tier bytes for each client byte, 3 copies included. The goal is under 8.

## Other loads

Ten nodes (2x48, 2x24, 3x16, 3x8) on tmpfs with 100 volumes in 4+2, on six cores of a shared machine, at 61d49fe. One run each, of 10 to 20 s.

**The 10 ms holds down to a skew of about 1.2.** 20,000 op/s, with a working set of 1.3 times flash:

| Zipf exponent between and within volumes | 1.3 and 1.4 | 1.2 | 1.0 | 0.8 | Uniform |
|---|---|---|---|---|---|
| Reads over 10 ms | 0.58% | 1.06% | 2.4% | 4.8% | 69% |
| Read p99 | 6.5 ms | 10.4 ms | 13.8 ms | 18.4 ms | The spindles carry only 16,100 op/s |

| Load | Op/s | Read p99 | Write p99 | Longest stall |
|---|---|---|---|---|
| A boot storm, from cold | 3,000 | 27 ms | 4 ms | 81 ms |
| 90% writes | 10,000 | 15 ms | 3 ms | 30 ms |
| Sizes up to 1 MiB | 2,500 | 21 ms | 19 ms | 97 ms |
| A tenth of the hot set replaced every 5 s | 10,000 | 23 ms | 3 ms | 101 ms |
| 85% full, the main job's skew (an earlier build) | 20,000 | 29 ms | 35 ms | 133 ms |
| 70% writes, all that it takes with 1,024 outstanding | 38,600 | 103 ms | 250 ms | 318 ms |
| The same with 120,000 op/s offered | 50,400 | 20 s | 20 s | **5.2 s** |
| Four quiet volumes beside that | 95 of 100 | 71 ms | 135 ms | 298 ms |

None of these meets 10 ms: too many of their reads miss flash. Under that overload throughput held, all processes together had 991 MiB, and
nothing was rebuilt. An overload of the network is [another matter](overload.md).

## Thirty minutes

The same cluster at 6,000 op/s, at 61d49fe, on a shared machine.

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|---|---|---|---|---|---|
| Reads over 10 ms | 0.83% | 0.75% | 0.79% | 0.67% | 0.62% | 0.81% |
| Memory of all processes, MiB | 303-335 | 314-348 | 323-348 | 334-359 | 331-363 | 328-364 |

Space in use, garbage included, was 3,656 MiB after six minutes, and 3,717 to 3,793 from the twelfth on. Memory rose by about 20 MiB in the first twenty minutes, and not after.
