# The figures of earlier builds
<!-- The aim, and how near we are: the measurements of earlier builds -->

Each round's measurements were once kept in the documents, where they hid what is true now.
These are the runs of the main job, of the comparisons with Ceph and the baseline, and of other loads, that later runs have replaced.
Those from before 4debd44 are from nodes that the page cache served, so they cannot be compared with [today's figures](../docs/reference/performance.md).

Where the sections before that of 4debd44 name no other build, they are of 531475d, on 32-core VMs. They are noisy, and most are from one run. No run had a wrong answer.

## The main job at 20d733ec

**The target was met in one run of four: the only one in which the VM's host took next to no processor time.** On [separate machines](scale-runs.md#a-quarter-of-harrowgate-on-16-machines) it is missed, and so is the goal of 60 µs for an operation.
20d733ec and 0.2.0, which is 21f389c9, ran in turn. c8c063b4 lacks only one small fix to the controller, and ran on another VM.

| Build | Cores that the host took | Op/s | µs for an operation | Memory, MiB | Reads over 10 ms: before, for 20 s from the kill, afterwards | Read p99 | Write p99 | Longest stall | Whole again / bound | The load's own lag at p99 | |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 20d733ec | 0.0 | 299,907 | **70** | 3,616 | 0.62, 0.91, 0.61% | 8.0 ms | 14.5 ms | 150 ms | 9.5 / 15 s | 1.4 ms | passed |
| 20d733ec | 0.4 | 299,906 | **70** | 3,787 | **1.5, 4.5, 1.3%** | **19 ms** | **34 ms** | 268 ms | 10.1 / 15 s | 2.8 ms | **failed** |
| 20d733ec | 0.4 | 299,883 | **75** | 4,078 | **2.4, 12, 3.1%** | **73 ms** | **98 ms** | 467 ms | 11.4 / 16 s | 3.7 ms | **failed** |
| c8c063b4 | 0.3 | 299,905 | **68** | 3,825 | 0.89, **1.8**, 0.81% | **11.5 ms** | 19.97 ms | 463 ms | 9.9 / 15 s | 2.05 ms | **failed** |
| 0.2.0 | 0.0 | **264,793** | **96** | 6,750 | **60, 57, 48%** | **35 s** | **35 s** | **1,939 ms** | 9.8 / 16 s | 5.2 ms | **failed** |
| 0.2.0 | 0.3 | **269,836** | **94** | 5,918 | **45, 47, 55%** | **25 s** | **25 s** | **1,072 ms** | 10.4 / 15 s | 4.2 ms | **failed** |
| 0.2.0 | 1.7 | **220,605** | **110** | 7,073 | **71, 84, 78%** | **50 s** | **50 s** | **4,362 ms** | 15.4 / 16 s | 10.2 ms | **failed** |

The judge calls a run's latency doubtful if its load lagged by over 2 ms, as it did in each of these failures. There were no errors, but the last run of 0.2.0 ended with requests unanswered.
Processor time and memory are those of all Weir's processes, which took 20 to 23 cores, against 24 or 25 for 0.2.0. The volumes have only 4 MiB each and the load is skewed, so about nine reads in ten come from a gateway's memory.

[An earlier build](#the-main-job-at-b51d1036) passed three times of three on a quiet host, with a read p99 of about 6 ms, but took more processor time and memory. It [later ran in turn with 9cdf7740](slack.md#there-was-no-regression), and passed two runs of three, where 9cdf7740 passed all three.

These variants had one run each, of c8c063b4. `WEIR_TCP_ONLY=1` makes the roles use TCP between them.

| | Cores that the host took | Op/s | µs | MiB | Reads over 10 ms | Read p99 | Write p99 | Longest stall | Whole again / bound | The load's lag | |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `peak-two-copies` | 1.0 | 299,918 | **63** | 3,471 | **1.8**, 0.93, 0.68% | **10.1 ms** | 16.9 ms | 154 ms | 7.8 / 11 s | 2.0 ms | **failed** |
| `peak` over TCP | 0.1 | 299,903 | **72** | 3,745 | 0.82, **1.3**, 0.65% | 9.6 ms | 17.7 ms | 205 ms | 9.5 / 15 s | 1.7 ms | **failed** |

## Late nodes and crowds at 02b4e048

There is a figure for each run. `neighbours` is of afe8c6e1, with a shortened warm-up, and the others are of 02b4e048. In the second and third runs of `all-at-once` the host took 5 and 8 cores.

| Scenario | Op/s | Reads over 10 ms | Read p99, ms | Write p99, ms | Longest stall, ms | |
|---|---|---|---|---|---|---|
| `late-node`, while all is well | 24,000 | 0, 0.07, 0.01% | 0.7, 0.9, 0.8 | 3.1, 3.3, 3.4 | 48, 31, 36 | passed |
| The same, with a node stopped for 45 ms in 50 | 24,000 | 0.06, 0.04, 0.03% | 0.7, 0.8, 0.9 | 3.1, 3.4, 3.7 | 4, 7, 8 | passed |
| The same, with a node's disks 20 ms slower | 24,000 | 0.04, 0.02, 0.03% | 0.7, 0.8, 0.9 | 3.2, 3.4, 3.7 | 6, 7, 6 | passed |
| `all-at-once`: 3,000 guests begin in one second | 60,000 | 3.6, 4.4, 5.5% | 17, 18, 20 | 8.7, 17, 27 | 155, 69, 92 | passed |
| `neighbours`: quiet volumes alone | 2,000 | | 1.3 | 1.5 | 18 | passed |
| The same, beside floods | 2,000 | | 5.6 | **14.2**, against a limit of 10 | 63 | **failed** |

`all-at-once` sets no limit on reads. The miss in `neighbours` is a [known issue](../docs/reference/known-issues.md#speed-and-memory).

## Throughput and latency at 0aa2a03e

These are the loads of `peers/compare`, cut to 2 s, on twelve unthrottled nodes and eight gateways without TLS. They are skewed, so most reads come from a gateway's memory. A read that goes to a node takes about 0.12 ms.
The two builds ran in turn, three times each, while the host took cores away. The newer one is from shortly before 0aa2a03e, which records them.

| | 0.2.0 | 0aa2a03e | Ratio of the medians | Goal |
|---|---|---|---|---|
| 4 KiB with 70% reads on eight volumes, thousand op/s | 204, 132, 177 | 169, 300, 299 | 1.7 | 1.5 |
| One read at a time, ms | 0.18, 0.21, 0.18 | 0.07, 0.08, 0.09 | 2.2 | 1.25 |
| One write at a time, ms | 0.23, 0.27, 0.28 | 0.18, 0.20, 0.16 | 1.5 | 1.25 |

A quieter VM [gave b1368389 more](#after-the-fast-path), but a ratio of only 1.2 in the first row. **The ratio of 1.7 did not hold.** With the loads at full length on a quieter host, 0.2.0 did 296,000 to 362,000 op/s, and [9b478d86 was only 1.04 times as fast](#beside-ceph).

## One volume at cec8a378

These are the loads of `peers/compare`, on twelve nodes without TLS and a processor without AVX-512. The builds took turns, in three runs of 1.5 s. The limits on taking more cores were tightened afterwards.

| | 0.2.0 | cec8a378 | Ratio of the medians | Goal |
|---|---|---|---|---|
| 4 KiB at depth 64, thousand op/s | 64, 79, 72 | 190, 162, 161 | 2.2 | 2 |
| Sequential reads, MiB/s | 2,172, 2,405, 2,199 | 2,281, 2,150, 1,925 | **1.0** | 1.6 |
| Sequential writes, MiB/s | 870, 956, 1,003 | 1,101, 1,032, 1,053 | **1.1** | 1.5 |

## The main job at b51d1036

This is `peak` on a 32-core VM, before the changes of [Slack](slack.md). [Its variants](peak.md#the-runs) ran shortly before.
b51d1036 and 0.2.0, which is 21f389c9, ran in turn. The host took next to no processor time, and there were no errors.

| Build | Op/s | µs for an operation | Memory, MiB | Reads over 10 ms: before, for 20 s from the kill, afterwards | Read p99 | Write p99 | Longest stall | Whole again / bound | The load's own lag at p99 | |
|---|---|---|---|---|---|---|---|---|---|---|
| b51d1036 | 299,903 | **77** | 5,828 | 0.54, 0.70, 0.59% | 6.3 ms | 14.7 ms | 183 ms | 10.5 / 15 s | 1.3 ms | passed |
| b51d1036 | 299,905 | **76** | 6,128 | 0.50, 0.64, 0.50% | 5.7 ms | 13.4 ms | 143 ms | 9.5 / 15 s | 1.2 ms | passed |
| b51d1036 | 299,904 | **77** | 5,750 | 0.54, 0.66, 0.54% | 6.2 ms | 14.6 ms | 168 ms | 9.3 / 15 s | 1.3 ms | passed |
| 0.2.0 | **287,889** | **91** | 6,523 | **33, 42, 35%** | **12 s** | **12 s** | **1,763 ms** | 10.6 / 15 s | 3.1 ms | **failed** |
| 0.2.0 | 297,345 | **88** | 5,485 | **12, 32, 31%** | **2.2 s** | **2.3 s** | **1,500 ms** | 10.3 / 15 s | 2.5 ms | **failed** |
| 0.2.0 | **276,504** | **94** | 5,349 | **37, 46, 40%** | **18 s** | **18 s** | 972 ms | 10.8 / 15 s | 3.3 ms | **failed** |

Processor time and memory are those of all Weir's processes, which took 23 cores, against 26 for 0.2.0. The volumes have only 4 MiB each and the load is skewed, so 89% of the reads came from a gateway's memory.

## Neighbours at 02b4e048

| Two runs | Op/s | Reads over 10 ms | Read p99, ms | Write p99, ms | Longest stall, ms | |
|---|---|---|---|---|---|---|
| `neighbours`: quiet volumes alone | 2,000 | 0, 0% | 0.9, 1.0 | 1.4, 1.6 | 17, 25 | passed |
| The same, beside floods | 2,000 | 0.51, 0.64% | 6.1, 7.5 | **10.9, 15.2**, against a limit of 10 | 61, 73 | **failed** |

## One volume, before its loop had relief

These are the loads of `peers/compare`, cut to 2 s, on twelve nodes without TLS. The builds ran in turn while the host took cores away. [One busy volume](one-busy-volume.md) goes on from here.

| | 0.2.0 | Shortly before 0aa2a03e | Ratio of the medians | Goal |
|---|---|---|---|---|
| One volume, thousand op/s | 57, 47, 51 | 75, 71, 87 | **1.5** | 2 |
| Sequential reads, MiB/s | 1,664, 1,933, 1,758 | 1,488, 1,906, 1,796 | **1.0** | 1.6 |
| Sequential writes, MiB/s | 520, 932, 944 | 420, 793, 982 | **0.85** | 1.5 |

The next are with TLS. One gateway and six nodes served one volume of 256 MiB to `weir bench`, at random addresses: 1 MiB at depth 8, and 4 KiB at depth 128 with 70% reads. Each build had two runs of 2 s, on a processor without AVX-512.

| | 0.2.0 | 36935b28 | Ratio | Goal | 36935b28 without TLS, in one run |
|---|---|---|---|---|---|
| Reads, MiB/s | 738, 690 | 918, 945 | **1.3** | 2 | 1,997 |
| Writes, MiB/s | 287, 290 | 674, 722 | 2.4 | 2 | 1,033 |
| Op/s | 67,100, 61,700 | 94,300, 101,400 | **1.5** | 1.6 | 196,600 |

## After the fast path

These are from a quiet VM with 32 cores of an AMD EPYC and files on tmpfs. The build is b1368389, with recorders chosen by their flash. [The journal](fast-path.md) has what each change gave.

**`scenario peak --under /dev/shm` fails.** It loses a largest node of 64 at 300,000 op/s. This is **one run**, in which the load itself ran 3 ms late at p99.

| Op/s | Cores | µs for an operation | Memory | Reads over 10 ms: before, from the kill, afterwards | Read p50 | Write p99 | Longest stall | Whole again / bound |
|---|---|---|---|---|---|---|---|---|
| 299,905 | 23.0 | **77**, against a goal of 60 | 5,920 MiB | **2.8, 19, 5.3%** | 1.6 ms | **430 ms** | 377 ms | 11 / 16 s |

Over TCP alone, for 7 s and with no failure, 0.46% of reads were slow at 200,000 op/s, and 3.2% at 300,000. Offered 450,000, the cluster carried 327,000.

The next table has the loads of `peers/compare`, cut to 2 to 4 s, with two runs of each build. The older build is 032b43ee, from before the fast path. It ran on another VM of the same kind, so the ratios are rough.
These loads are skewed, so most reads come from a gateway's memory.

| | 032b43ee | b1368389 | Ratio | Goal |
|---|---|---|---|---|
| 4 KiB with 70% reads, op/s | 389,000, 384,000 | 463,000, 447,000 | **1.2** | 1.5 |
| µs of gateways and nodes for each | 40.9, 41.1 | 32.2, 32.7 | **1.3** | 1.7 |
| One read at a time, p50, ms | 0.12, 0.12 | 0.042, 0.053 | 2.5 | 1.25 |
| One write at a time, p50, ms | 0.194, 0.198 | 0.107, 0.126 | 1.7 | 1.25 |
| One volume, op/s | 78,100, 75,800 | 106,000, 110,000 | **1.4** | 2 |

A read that goes to a node still takes 0.12 ms. Requests of 1 MiB were no faster when they were last measured, at bcf406b0: about 2,000 MiB/s read, and 1,000 written.
A third run of the older build, the first on its VM, was far slower and is left out.

## The main job at 531475d

A largest node is killed and wiped under load. The target is under 1% of reads over 10 ms in each window, and a write p99 under 20 ms. The disks are throttled, and the VM ran nothing else.

| Scenario | Files on | Op/s | Cores | Reads over 10 ms: before, from the kill, afterwards | Read p50 | Write p99 | Longest stall | Whole again / bound | |
|---|---|---|---|---|---|---|---|---|---|
| `quarter-peak` | tmpfs | 75,039 | 14.1 | 0.43, 0.77, 0.59% | 0.8 ms | 4.1 ms | 128 ms | 32 / 44 s | passed |
| The same, with a snapshot of every volume at peak | tmpfs | 75,039 | 14.2 | 0.47, 0.89, 0.61% | 0.8 ms | 4.0 ms | 112 ms | 29 / 39 s | passed |
| `peak` at half its rate | tmpfs | 149,958 | 21.1 | 0.47, 0.64, 0.46% | 2.5 ms | 8.8 ms | 88 ms | 10 / 14 s | passed |
| The same with 2 copies and 4+1 | tmpfs | 149,956 | 20.3 | 0.34, 0.40, 0.35% | 1.8 ms | 5.2 ms | 66 ms | 7 / 11 s | passed |
| `peak` at three quarters | tmpfs | 224,907 | 24.5 | 0.86, **1.74**, **2.30%** | 3.6 ms | **23 ms** | 234 ms | 10 / 15 s | **failed** |
| `long-rebuild` | a real disk | 24,002 | 5.6 | 0.50, **3.06%** | 1.2 ms | **126 ms** | **1,138 ms** | 53 / 76 s | **failed** |

On a busy machine, `quarter-peak` [failed twice](slow-reads.md#the-checks) on nearly the same build. At de0390f4, `long-rebuild` on a real disk had 0.62% from the kill and a write p99 of 12 ms, and [failed only on a stall of 244 ms](crowds.md#the-outside-checks), where 200 are allowed.

## What the fixes of 0.2.0 cost

**On a real disk, a lone write takes about 40% longer, and one volume takes 16% fewer small writes.** The likely cause is that an append now waits for [two durable writes in a row](bugs/guessed-log-end.md#wide-rot-in-a-nodes-very-last-commit), but the fixes were only measured together.
A small commit now takes [one durable step](one-durable-step.md), and a lone write takes 30% longer than in 6ad5a2e: 0.71 ms against 0.54.

6ad5a2e at version 8 and a newer build at version 9 ran in turn, three times each, on quiet VMs with 32 cores of an AMD EPYC. The figures are medians and ranges. No run had a wrong answer.

### On a real disk

Each run had a new cluster of twelve unthrottled nodes, with 2 GiB each, of which 5% was flash. Eight gateways served eight full volumes of 256 MiB, with 3 copies. Requests are of 4 KiB unless the row says otherwise.
All the nodes shared one virtual disk with ext4, under Linux 6.18, on which a direct, synced write of 4 KiB took 0.13 to 0.15 ms. Expect flash that syncs more slowly to lose more time.

| | 6ad5a2e | 92c8b7b | Change |
|---|---|---|---|
| One write at a time, p50 | 0.57 ms (0.50 to 0.58) | 0.81 ms (0.74 to 0.92) | **+42%** |
| The same, p99 | 1.17 ms (1.06 to 1.50) | 1.49 ms (1.36 to 1.63) | +27%, but the ranges overlap |
| Writes to one volume at depth 64, op/s | 26,200 (24,800 to 28,600) | 22,000 (19,900 to 22,900) | **-16%** |
| Writes to all eight at depth 256, op/s | 33,500 (31,300 to 39,400) | 31,300 (29,100 to 33,900) | -6%, but the ranges overlap |
| The same with 70% reads, op/s | 73,700 (70,000 to 79,800) | 65,400 (63,000 to 65,500) | **-11%** |
| Sequential writes of 1 MiB to one volume at depth 8, MiB/s | 313 (309 to 341) | 331 (327 to 338) | +6%, but the ranges overlap |

The cluster is that of `peers/compare`. After `nbdload fill`, the judge's load generator ran these in order:

    run="nbdload run --targets TARGETS --state STATE --seed 1"
    skewed="--skew 0.99 --granule 4k --warmup 1"
    one="--threads 1 --volume-skew 30"
    $run $skewed $one --read-percent 0 --depth 1 --seconds 6
    $run $skewed $one --read-percent 0 --depth 64 --seconds 6
    $run $skewed --read-percent 0 --depth 256 --seconds 8
    $run $skewed --depth 256 --seconds 8
    $run $one --read-percent 0 --depth 8 --sizes 1m --scan-percent 100 --seconds 4

### In the main job

This is `scenario quarter-peak --under /dev/shm`, while a largest node is lost at 75,000 op/s. Here and in the next table the newer build is 1ad35823, which has nearly all the fixes.
Its three runs passed. Of 6ad5a2e's, one missed the limit on slow reads while the hypervisor took much of the VM's time.

| | Cores | Read p99 | Write p99 | Longest stall | Whole again |
|---|---|---|---|---|---|
| 6ad5a2e | 14.1 (13.9 to 14.2) | 5.8 ms (4.7 to 10.5) | 4.9 ms (3.8 to 13.1) | 121 ms (100 to 247) | 26 s (24 to 37) |
| 1ad35823 | **15.1** (15.0 to 15.1) | 5.0 ms (4.8 to 5.6) | 5.2 ms (5.1 to 5.6) | 135 ms (91 to 164) | 26 s (26 to 26) |

So the fixes cost 7% more processor time there. The other ranges overlap, though a quieter comparison with 92c8b7b showed a quarter more write latency at p99 (4.5 ms against 3.6).

### On tmpfs

This is `peers/compare --against` 6ad5a2e, with 3 copies and without credentials.

| | 6ad5a2e | 1ad35823 | Change |
|---|---|---|---|
| 4 KiB with 70% reads, op/s | 333,000 (306,000 to 361,000) | 316,000 (305,000 to 362,000) | -5%, but the ranges overlap |
| The same for each core | 22,300 (19,400 to 22,800) | 21,100 (18,400 to 22,800) | -5%, but the ranges overlap |
| Read p99 at 100,000 op/s | 1.02 ms (0.96 to 1.17) | 1.07 ms (0.93 to 1.58) | +6%, but the ranges overlap |
| One read at a time | 0.132 ms (0.130 to 0.144) | 0.142 ms (0.134 to 0.148) | +8%, but the ranges overlap |
| One write at a time | 0.188 ms (0.176 to 0.202) | 0.202 ms (0.198 to 0.232) | +7%, but the ranges overlap |
| One volume, op/s | 80,600 (77,400 to 81,800) | 70,600 (66,800 to 72,600) | **-12%** |
| One volume, reads of 1 MiB, MiB/s | 1,690 (1,640 to 1,740) | 1,480 (1,390 to 1,610) | **-12%** |
| One volume, writes of 1 MiB, MiB/s | 1,080 (1,030 to 1,090) | 1,040 (1,010 to 1,130) | -4%, but the ranges overlap |

### With credentials

Gateways now [sign every slot](bugs/rogue-node.md#a-nodes-false-bytes-were-believed). 1567e63, from before that, and 0acc6b7, which has many other fixes too, ran in turn, three times each, on such a VM.
Each run had six unthrottled nodes on tmpfs, TLS, one gateway, and four volumes of 64 MiB under `weir bench`.

| | 1567e63 | 0acc6b7 | Change |
|---|---|---|---|
| 4 KiB at depth 32, with 70% reads, op/s | 162,000 (140,000 to 176,000) | 140,000 (134,000 to 150,000) | -14%, but the ranges overlap |
| Reads of 1 MiB at depth 4, MiB/s | 2,410 (2,295 to 2,605) | 2,151 (2,046 to 2,189) | **-11%** |

The fixes after 1ad35823 have not been measured, nor those after 92c8b7b on a real disk. Nor have the other loads of 531475d been run again.
What they cost in availability is among the [known issues](../docs/reference/known-issues.md), and in each bug's [journal entry](README.md#bugs).

## Other checks at 531475d

| Check | Machine | Figures | |
|---|---|---|---|
| `one-gateway`, unthrottled | quiet | 150,014 op/s on 16.2 cores, with a read p99 of 1.9 ms | passed |
| `neighbours` | quiet | Beside floods, quiet volumes have a read p99 of 4.3 ms and a write p99 of 6.5 ms | passed |
| `replay` of `vm`, `vm --shift 1`, `workstation` and `build-server` | busy | 0.78, 0.81, 0.71 and 0.16 times the slow reads of an LRU cache | passed |
| `restart` | busy | A read p99 of 11.5 ms through a rolling restart, and of 7.9 ms after a crash | passed |
| `overwrite` and `encode-race`, on a real disk | busy | 11,491 and 25,894 op/s | passed |
| `garbage-and-loss` | quiet | 9,965 op/s and a stall of 216 ms, but a write p99 of **631 ms**. [The spindles that are left are full](garbage-allowance.md#why-garbage-and-loss-still-fails) | **failed** |
| `thousand` | busy, on 16 cores | A read p99 of 17 ms, while the load itself ran late | **failed** |
| `thousand`, on 65e08e0 | less busy, on 32 cores | A read p99 of 4.6 ms at 49,946 op/s | passed |

[What snapshots and clones cost](snapshot-runs.md) was measured apart.

## Against 5a1a03f

That was the last build whose nodes used the page cache. `peers/compare --against` ran the two in turn on a quiet VM, with twelve unthrottled nodes on tmpfs. The ratios are of the medians, and above 1 is better.

| | 5a1a03f | 531475d | Ratio | Goal |
|---|---|---|---|---|
| Op/s | 341,000, 333,500, 336,400 | 383,200, 357,900, 373,800 | 1.11 | 1 |
| Op/s for each core | 22,190, 21,940, 22,010 | 24,320, 23,310, 23,910 | **1.09** | 1.3 |
| Read p99 at 100,000 op/s, ms | 2.4, 3.1, 3.3 | 0.9, 1.9, 0.9 | 3.5 | 2 |
| One read, ms | 0.119, 0.110, 0.111 | 0.115, 0.119, 0.120 | 0.93 | 1, to within a tenth |
| One write, ms | 0.166, 0.160, 0.156 | 0.172, 0.186, 0.164 | 0.93 | 1, to within a tenth |
| One volume, op/s | 71,400, 74,600, 72,200 | 83,100, 73,900, 80,100 | 1.11 | 1 |
| Sequential read, MiB/s | 1,737, 1,687, 1,946 | 1,850, 1,711, 1,695 | **0.98** | 1.3 |
| Sequential write, MiB/s | 935, 917, 956 | 1,148, 1,169, 1,131 | **1.23** | 1.8 |

[The journal](cache-misses.md) has the profile, and what to try next.

## 65e08e0 against Ceph

`peers/compare` ran Ceph and 65e08e0 in turn on the same kind of cluster, on a VM that also ran simulator seeds at low priority. Ceph is reached through `qemu-nbd`.

| | Ceph | Weir | Ratio | Goal |
|---|---|---|---|---|
| Op/s | 21,200, 25,400, 27,300 | 418,700, 443,800, 401,400 | 16.5 | 10 |
| Op/s for each core | 1,260, 1,390, 1,480 | 66,260, 33,560, 31,420 | 24 | 15 |
| One read, ms | 0.78, 0.62, 0.65 | 0.075, 0.099, 0.096 | 6.8 | 4 |
| One write, ms | 2.69, 1.82, 1.84 | 0.109, 0.128, 0.156 | 14.4 | 8 |
| One volume, op/s | 14,700, 14,700, 14,200 | 118,800, 102,900, 76,200 | 7.0 | 6 |
| Sequential read, MiB/s | 2,467, 2,448, 2,256 | 2,370, 1,987, 1,938 | **0.81** | 1.2 |
| Sequential write, MiB/s | 905, 577, 478 | 1,950, 1,686, 1,804 | 3.1 | 2 |

We cannot explain Weir's first figure for each core, and the other two are a third above those of the quiet VM. Trust the 24,000 of the table before this one.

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

## What TLS cost at cec8a378

These were in [the manual](../docs/guide/security.md) until release 0.4.0.

This is one volume of three copies under `weir bench`, on tmpfs, on a quiet 32-core VM without AVX-512. The figures are the medians of [three runs](#one-volume).

| | TLS on every hop, with signed slots |
|---|---|
| 4 KiB, 70% reads, op/s | 87,000 |
| 1 MiB reads, MiB/s | 1,020 |
| 1 MiB writes, MiB/s | 820 |

When [an earlier build](earlier-figures.md#one-volume-before-its-loop-had-relief) ran these loads both ways, TLS halved the first two and took a third off the last.

## The page of release 0.3.1

These were in [the manual](../docs/reference/performance.md) until release 0.4.0.

Most loads come from an outside judge that checks every answer, and that is not in this repository. `weir bench` makes [similar ones](../docs/reference/bench.md).
Unless a section says otherwise, the whole cluster and its load shared one VM with 32 cores of an AMD EPYC, which ran nothing else, and the nodes' disks were files on tmpfs. The VM's host had other tenants, so **the figures are noisy.**
No run had a wrong answer. A figure in bold misses its goal.

### The main job

    scenario peak --under /dev/shm

It offers 300,000 op/s to 3,000 volumes on 64 unequal nodes with throttled disks, and kills and wipes a largest node. The target is under 1% of reads over 10 ms in each window, a write p99 under 20 ms, and no stall of a second.

**76906900 met the target in [two runs of three](cost-of-the-fixes.md#with-all-the-fixes), as 0.3.0 did beside it.** It took 68 to 69 µs, with a read p99 of 7 to 14 ms. It misses the goal of 60 µs for an operation. On [64 separate machines](../docs/reference/scale.md#the-main-job-on-separate-machines) the load is carried, but the target is missed.

The table has 8bded918, which ran in turn with 0.2.0, which is 21f389c9, on a processor without AVX-512. Each row is one run. The run over TCP had `WEIR_TCP_ONLY=1`, which makes the roles use TCP between them, and the one with two copies is `peak-two-copies`.

| Build | Cores that the host took | Op/s | µs for an operation | Memory, MiB | Reads over 10 ms: before, for 20 s from the kill, afterwards | Read p99 | Write p99 | Longest stall | Whole again / bound | The load's own lag at p99 | |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 8bded918 | 0.0 | 299,905 | **68** | 4,551 | 0.59, 0.68, 0.54% | 6.8 ms | 14.2 ms | 148 ms | 9.2 / 15 s | 1.3 ms | passed |
| | 0.0 | 299,898 | **69** | 4,585 | 0.68, **1.07**, 0.86% | 9.3 ms | 19.2 ms | 202 ms | 10.3 / 15 s | 1.9 ms | **failed** |
| | 0.0 | 299,905 | **70** | 4,536 | 0.58, 0.80, 0.57% | 7.2 ms | 14.7 ms | 124 ms | 9.7 / 16 s | 1.3 ms | passed |
| The same, over TCP | 0.0 | 299,904 | **70** | 4,413 | 0.57, 0.69, 0.55% | 6.9 ms | 14.3 ms | 152 ms | 9.5 / 15 s | 1.4 ms | passed |
| The same, with two copies | 1.6 | 299,908 | **62** | 4,316 | 0.69, 0.89, 0.58% | 8.4 ms | 15.7 ms | 190 ms | 7.5 / 12 s | 2.0 ms | passed |
| 0.2.0 | 2.4 | **217,425** | **110** | 7,376 | **86, 80, 75%** | **55 s** | **55 s** | **1,437 ms** | 12.4 / 16 s | 9.7 ms | **failed** |
| | 0.0 | **269,036** | **97** | 5,832 | **49, 52, 47%** | **30 s** | **30 s** | **1,457 ms** | 10.6 / 15 s | 4.2 ms | **failed** |
| | 0.1 | **257,413** | **99** | 6,881 | **56, 58, 51%** | **35 s** | **35 s** | **1,166 ms** | 11.2 / 16 s | 4.3 ms | **failed** |

There were no errors, but the first and last runs of 0.2.0 ended with requests unanswered. The judge calls a run's latency doubtful if its load lagged by over 2 ms.
Processor time and memory are those of all Weir's processes. The volumes have only 4 MiB each and the load is skewed, so over nine reads in ten come from a gateway's memory.

The host was quiet in all of this build's runs with three copies. [Earlier builds](earlier-figures.md#the-main-job-at-20d733ec) failed when it took 0.3 or 0.4 cores, and [the journal](peak-tail.md) says why.
At a quarter more than its rate, [one run](slack.md#the-runs) recorded in 9afd4b48 carried 374,942 op/s at 62 µs. It **failed**, with 1.9, 11 and 5.1% of reads slow and a write p99 of 118 ms. Half as much again is not carried.

### Late nodes, crowds and floods

These are three runs of 9d0ffb28 with f4ee0de4's change. All but `all-at-once` [shared the VM with each other](crowds.md#three-runs-side-by-side).

| Scenario | Cores | Read p99, ms | Write p99, ms | Longest stall, ms | |
|---|---|---|---|---|---|
| `late-node`: a node stutters or has slow disks. This is the worst phase | 4 | 2.9, 2.1, 2.8 | 6.8, 5.3, 6.8 | 16, 10, 10 | passed |
| `all-at-once`: 3,000 guests begin in one second | 32 | 15, 15, 14 | 7.6, 8.7, 6.5 | 61, 52, 52 | passed |
| `neighbours`: quiet volumes beside floods | 16 | 6.7, 6.3, 7.2 | **10.2, 14.6, 14.2**, against a limit of 10 | 61, 57, 65 | **failed** |
| `long-rebuild`: the main job on few spindles, on a real disk | 6 | **11.5**, 9.0, **11.9** | **22**, 19, **31**, against 20 | 127, **219, 232**, against 200 | **failed** |

`all-at-once` sets no limit on reads. The miss of `long-rebuild` is a [known issue](../docs/reference/known-issues.md#speed-and-memory). `neighbours` has [since passed once](admission.md), with a write p99 of 8.3 ms.

### Full cells and streams

These have throttled disks on tmpfs. *Busy* runs are of 960e1daa, on a 32-core machine with a load of over 100, where all but `aged-scan` had 8 cores to themselves.
*Quiet* runs shared a 32-core VM only with each other. Their build lacked that commit's last three changes to cleaning and destaging.
*Last* runs are of b4296b2e, side by side on 7 to 11 cores each of an otherwise idle machine, whose host took 1.3 cores.

| Check | Runs | Figures | |
|---|---|---|---|
| [`full-cell`](logs-into-stripes.md), 95% full | 3 last, 2 busy | All carried the 1,800 writes a second. Write p99 was 10.2, 11.8 and 11.0 ms, with stalls of up to 0.41 s. When busy it was 10.9 and **58 ms** | passed, but for one busy run |
| [`scripts/aged-main-job`](aged-main-job.md#a-scenario-for-real-processes), without its final read-back: 80% full, with backups and the loss of one node in 16 | 1 busy | After the loss it carried **9,939** of 12,000 op/s, with a p99 of **28 s**. Repair took 17 s | **failed** |
| `one-large-volume` | 1 quiet | All 1,600 writes a second, with a p99 of 4.2 ms | passed |
| `wide-volumes` | 1 quiet | One read of a node for each read. After a loss, 0.46% took over 10 ms. An earlier build had **2.5%** on the busy machine | passed |
| `aged-scan` | 1 busy | An overwritten volume is read at 612 MiB/s and then 723, for 11 ms of a spindle for each MiB | passed |
| `flash-wear` | 1 quiet, 1 busy | Flash gets 4.4 and 4.2 bytes for each in writes of 4 KiB, and 3.3 and 3.2 in larger ones. Write p99 was 6.5 and **37 ms** | passed when quiet |
| [`one-stream`](one-stream.md), its reads | 3 last | 1,510, 746 and 1,290 MiB/s with one read of 1 MiB at a time, and 965, 663 and 720 with one of 128 KiB | passed |
| Its writes | 2 last, 3 busy | 586 and 526 MiB/s, where the limit is 500. When busy it wrote **360 to 402** | passed, but not when busy |

### Beside Ceph and earlier builds

These are the loads of `peers/compare`, at their full lengths of 4 to 15 s. Each system had twelve equal, unthrottled nodes and eight volumes of 256 MiB, with three copies and no TLS. The processor had no AVX-512.
Ceph RBD 16.2.15 was reached through `qemu-nbd`. [The baseline](baseline.md) is 7c7ed13, which first did the main job.
All four clusters stayed up and took the load in turn, three times each, while the host took up to 0.5 cores. Requests are of 4 KiB with 70% reads, unless the row says otherwise.

| | Ceph | Baseline | 0.2.0 | 9b478d86 | Over Ceph (goal) | Over 0.2.0 (goal) |
|---|---|---|---|---|---|---|
| Eight volumes at depth 256, thousand op/s | 28, 35, 31 | 183, 264, 262 | 296, 356, 362 | 352, 372, 387 | **12** (21) | **1.04** (1.5) |
| The same, for each core of the servers | 1.2, 1.4, 1.3 | 16.5, 19.3, 19.1 | 18.7, 22.8, 22.9 | 20.9, 26.2, 27.0 | **20** (36) | **1.15** (1.7) |
| Read p99 at 100,000 op/s, ms | | 11.6, 4.6, 4.2 | 3.5, 1.0, 1.4 | 1.4, 1.6, 1.1 | | **0.96** (1.5) |
| One read at a time, p50, µs | 420, 436, 512 | 178, 168, 160 | 142, 125, 156 | 47, 68, 58 | **7.5** (11) | 2.4 (1.25) |
| One write at a time, p50, µs | 1,520, 1,456, 1,744 | 280, 284, 292 | 196, 190, 220 | 122, 134, 128 | **12** (19) | 1.5 (1.25) |
| One volume at depth 64, thousand op/s | 10.9, 10.4, 10.7 | 37, 50, 49 | 71, 78, 68 | 143, 138, 150 | 13.4 (13) | 2.0 (2) |
| One volume, sequential reads of 1 MiB, MiB/s | 1,688, 1,701, 1,648 | 925, 919, 836 | 1,682, 1,668, 1,564 | 1,870, 1,802, 1,658 | **1.07** (1.4) | **1.08** (1.6) |
| One volume, sequential writes of 1 MiB, MiB/s | 296, 298, 322 | 416, 458, 460 | 916, 1,134, 1,119 | 1,206, 1,144, 1,156 | **3.9** (5) | **1.03** (1.5) |

The last two columns say how many times better the median of 9b478d86 is. Its gain over 0.2.0 is clear only for single requests and for small requests to one volume.
The small requests are skewed, so most of its reads come from a gateway's memory. A read that goes to a node takes about 120 µs.
The gain for one volume takes about two more cores, and only a mostly idle machine gives them. [The journal](one-busy-volume.md#the-floors) says what bounds the large requests.

### TLS, NVMe and a real disk

### One volume

One gateway and six nodes served one volume of 256 MiB to `weir bench`, with TLS, on a processor without AVX-512. The addresses were random. The builds took turns, in three runs of 1.5 s.

| | 0.2.0 | cec8a378 | Ratio of the medians | Goal |
|---|---|---|---|---|
| 4 KiB at depth 128 with 70% reads, thousand op/s | 63, 62, 60 | 87, 81, 106 | **1.4** | 1.6 |
| Reads of 1 MiB at depth 8, MiB/s | 696, 582, 710 | 1,023, 1,061, 952 | **1.5** | 2 |
| Writes of 1 MiB at depth 8, MiB/s | 263, 274, 304 | 827, 805, 822 | 3.0 | 2 |

### NVMe/TCP

`weir bench` took turns with the protocols over loopback TCP, with four nodes on 8 cores of a busy machine. These are the medians of ten runs of 1 s each, which differ by up to a half. TLS was only between the client and the gateway.

| Requests | Depth | NBD, op/s | NVMe, op/s | NVMe with TLS, op/s |
|---|---|---|---|---|
| 4 KiB reads | 1 | 12,000 | 11,200 | 14,100 |
| 4 KiB reads | 64 | 198,000 | 168,000 | 160,000 |
| 4 KiB writes | 1 | 10,300 | 10,900 | 10,300 |
| 4 KiB writes | 64 | 98,000 | 104,000 | 100,000 |
| 1 MiB reads | 8 | 2,610 | 2,680 | 1,910 |
| 1 MiB writes | 8 | 1,120 | 1,090 | 1,100 |

[A closer comparison](nvme.md#speed) found NVMe 2 to 7% slower than NBD in the second row. In the others, neither is measurably slower.

[The guide](../docs/guide/nvme.md#when-a-gateway-fails) has the stalls when a gateway fails.

### On a real disk

Twelve unthrottled nodes shared one virtual disk under ext4. These are medians and ranges of three runs, with writes of 4 KiB, recorded in 8791c293. The goal was to be within a tenth of 6ad5a2e, which [kept no twin of a write](one-durable-step.md).

| | 6ad5a2e | 8791c293 |
|---|---|---|
| One write at a time, p50 | 0.54 ms (0.52 to 0.58) | **0.71 ms** (0.66 to 0.76) |
| One volume at depth 64, op/s | 34,400 (32,200 to 34,700) | 27,000 (26,000 to 28,400) |
| Eight volumes at depth 256, op/s | 50,900 (48,400 to 51,300) | 48,500 (48,300 to 49,600) |

### The API

These are milliseconds for one client, as the median of 31 requests and the worst of them, with 30,000 volumes. It is one run, recorded in 4b0413b5, on 8 cores of a busy machine and with etcd in memory.
[The journal](http-api.md#timings) has the other requests.

| | Create | Snapshot | Clone a volume | Attach | Delete | A page of 100 |
|---|---|---|---|---|---|---|
| One cell | 6.8 (17) | 14.7 (28) | 32.9 (51) | 18.8 (47) | 12.8 (55) | 2.4 (6) |
| Two cells | 46.1 (55) | 23.1 (32) | 142 (182) | 30.2 (52) | 67.7 (106) | 3.9 (8) |

Creation and deletion in two cells are from a later run, recorded in 8a53222d, with a faster directory. Cloning a volume was not timed again, but cloning a snapshot then took 58.3 (94).

With 3,000 volumes under load, a scrape of the metrics takes 23 ms and `weir status` 13 ms. Those are [medians of 40](watching.md), recorded in 60630fda.

### Checks that only earlier builds have run

Much has changed since 531475d ran [smaller versions of the main job](earlier-figures.md#the-main-job-at-531475d) and [the other timed checks](earlier-figures.md#other-checks-at-531475d).
`garbage-and-loss` **failed** then, with a write p99 of 631 ms, and [failed again](audit.md) later, on eight cores. `thousand` [passed](leases-on-nodes.md) a later run on a quiet machine, with a read p99 of 2.8 ms.

[What snapshots and clones cost](snapshot-runs.md) was measured apart.

### Commands

These are the outside judge's, and are run from the checkout after `cargo build --release`:

    scenario NAME --under /dev/shm --json figures.json
    replay vm
    peers/compare
    peers/compare --against OLDER-BINARY

`peers/compare` runs two systems at a time. For the table of four, a short script called its functions for each in turn.

## The page of release 0.4.0

### The main job

    scenario real-peak --under /dev/shm --rate-scale 0.3

Weir is built for a fleet of 64 unequal nodes that serves 300,000 op/s while its largest node is rebuilt. `real-peak` is a quarter of that fleet, with 75,000 op/s.
Requests average 33 KiB, and all go to the nodes, over TCP with TLS and encryption. The cell has been aged by overwrites, and a backup is being read. A largest node is then killed and wiped, which leaves the cell 85% full.

**Release 0.4.0 misses the target after the loss, even at a quarter of the rate.** Each column is [one run](real-peak.md):

| Share of the rate | 0.25 | 0.25 | 0.3 | Target |
|---|---|---|---|---|
| Carried, op/s | 18,763 | 18,763 | 22,505 | All that is offered |
| Cores | 12.7 | 13.8 | 15.2 | |
| Reads over 10 ms before the loss | 0.29% | 0.44% | 0.42% | Under 1% |
| The same from the loss on | **1.01%** | **2.49%** | **1.42%** | Under 1% |
| Write p99, ms | 12 | **23** | 15 | Under 20 |
| Longest stall, ms | 65 | 61 | 63 | Under 1,000 |
| Time to full redundancy, s | 29 | 29 | 29 | The 34 or 35 that status had stated |

### Small requests at the full rate

    scenario peak --under /dev/shm
    scenario peak-from-nodes --under /dev/shm

These offer 300,000 op/s of 4 KiB to 3,000 small volumes on all 64 nodes, and destroy a largest node. In `peak`, over nine reads in ten come from a gateway's memory, and in `peak-from-nodes` none does. Each was run three times.

| Load | Release | Carried, op/s | Processor time for each | Under 1% of reads over 10 ms |
|---|---|---|---|---|
| `peak` | 0.3.1 | 299,900 | 68 to 69 µs | In **two runs of three**, with a p99 of 7 to 14 ms |
| `peak-from-nodes` | 0.4.0 | **255,000 to 296,000** | 86 to 100 µs | **In none** |

### Beside Ceph

    peers/compare

Each system had twelve equal, unthrottled nodes and eight volumes of 256 MiB, with three copies and no TLS. Ceph RBD 16.2.15 was reached through `qemu-nbd`, which cost it about half of its small requests.
The figures are the medians of three runs in turn. Small requests have 4 KiB and 70% reads. They are skewed, so most of Weir's reads come from a gateway's memory.

| | Ceph | Weir 0.3.0 |
|---|---|---|
| Eight volumes at depth 256, op/s | 31,000 | 372,000 |
| The same, for each core of the servers | 1,300 | 26,200 |
| One volume at depth 64, op/s | 10,700 | 143,000 |
| One read at a time, median | 436 µs | 58 µs, or about 120 from a node |
| One write at a time, median | 1,520 µs | 128 µs |
| One volume, sequential reads of 1 MiB | 1,688 MiB/s | 1,802 MiB/s |
| One volume, sequential writes of 1 MiB | 298 MiB/s | 1,156 MiB/s |

### Other figures

These are of releases 0.3.0 and 0.3.1, and the journal has [their methods](earlier-figures.md#the-page-of-release-031).

| What | Measured |
|---|---|
| One volume with TLS, under `weir bench` | 87,000 op/s of 4 KiB, and with 1 MiB, reads of 1,020 and writes of 820 MiB/s |
| NVMe/TCP beside NBD | Small reads at depth 64 are 2 to 7% slower, and nothing else differs measurably |
| One write at a time, on a virtual disk under ext4 | 0.71 ms at the median |
| A node that stutters or has slow disks | A read p99 under 3 ms, and a longest stall of 16 ms |
| The API, with 30,000 volumes in one cell | 7 ms to create a volume, 15 for a snapshot, 19 to attach and 33 to clone |
