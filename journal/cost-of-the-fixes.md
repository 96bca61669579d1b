# What the fixes since 0.3.0 cost the main job
<!-- The aim, and how near we are: the main job on 0.3.0 and on the fixes since, in turn -->

The scenario `peak` ran three times on 4c34823a and on 36bedecc, in turn, on an otherwise idle VM of 32 cores with its disks in memory. 36bedecc has the fixes for disks, fences, unsaved state and drivers, and not yet those for outages and room.
No run had an error or a wrong answer, and each carried 299,900 op/s. The figures are from the phase in which the largest node is lost.

| Build | µs for an operation | Read p99, ms | Write p99, ms | Reads over 10 ms just after the loss | Cores that the host withheld | Verdict |
|---|---|---|---|---|---|---|
| 4c34823a | 70.6 | 9.7 | 19.2 | 1.02% | 0.20 | Failed |
| 36bedecc | 69.4 | 10.1 | 20.5 | 1.49% | 0.56 | Failed |
| 4c34823a | 69.6 | 8.2 | 17.2 | 0.96% | 0.12 | Passed |
| 36bedecc | 69.8 | 9.6 | 19.2 | 1.36% | 0.18 | Failed |
| 4c34823a | 68.7 | 6.9 | 14.2 | 0.75% | 0.03 | Passed |
| 36bedecc | 69.1 | 7.3 | 15.2 | 0.78% | 0.05 | Passed |

Processor time has not changed. The new build had more slow reads in every pair, but the host also withheld more from it in every pair. So a small cost in latency is neither shown nor ruled out.

## With the fixes for outages, room and gateways

The same runs were made with ec4cb399, which also checks overflow in every crate. None had an error or a wrong answer.

| Build | µs for an operation | Read p99, ms | Write p99, ms | Reads over 10 ms just after the loss | Cores that the host withheld | Verdict |
|---|---|---|---|---|---|---|
| 4c34823a | 69.7 | 8.1 | 16.6 | 1.002% | 0.03 | Failed |
| ec4cb399 | 68.6 | 6.7 | 14.1 | 0.65% | 0.06 | Passed |
| 4c34823a | 68.1 | 6.6 | 13.8 | 0.67% | 0.03 | Passed |
| ec4cb399 | 68.9 | 7.0 | 14.6 | 0.81% | 0.01 | Passed |
| 4c34823a | 67.8 | 6.5 | 13.3 | 0.68% | 0.01 | Passed |
| ec4cb399 | 68.4 | 7.0 | 14.6 | 0.76% | 0.02 | Passed |

The medians of processor time and latency are a little higher, and within the old build's range. Memory was higher in every run, at 4,573 to 4,694 MiB against 4,434 to 4,492.
The job does not measure what NVMe's ledger of commands costs, nor cleaning in a full cell.

## With the fixes of the admitted limits

The scenario `quarter-peak` ran three times on 4c34823a and on f207e82e, in turn. The host withheld so much of the VM's 32 cores that all six runs failed, and they do not measure the cost.

| Build | Op/s | Read p99, ms | Write p99, ms | Healing, s | Cores that the host withheld |
|---|---|---|---|---|---|
| 4c34823a | 71,741 | 6,750 | 6,816 | 35.1 | 9.2 |
| f207e82e | 40,903 | 49,807 | 49,807 | 51.7 | 21.4 |
| 4c34823a | 74,782 | 291 | 360 | 22.7 | 14.6 |
| f207e82e | 68,002 | 38,797 | 38,797 | 33.1 | 17.4 |
| 4c34823a | 71,098 | 45,089 | 45,089 | 36.3 | 19.3 |
| f207e82e | 75,039 | 7.0 | 10.4 | 40.1 | Not reported |

No run had an error or a wrong answer, but the load of the second did not finish. The last run failed only on healing, whose limit is 40 s.
Healing took longer with the new build in every pair, even in the last, where the new build had the quieter host. That has to be measured again on a quiet machine.

## With all the fixes

The scenario `peak` ran three times on 4c34823a and on 76906900, in turn, on an otherwise idle VM of 32 cores. Each run carried 299,900 op/s with no error. The processor time is the cores in use divided by that rate.

| Build | µs for an operation | Read p99, ms | Write p99, ms | Healing, s | Verdict |
|---|---|---|---|---|---|
| 4c34823a | 69.0 | 8.6 | 17.4 | 12.3 | Failed on slow reads |
| 76906900 | 69.4 | 14.2 | 25.6 | 10.4 | Failed on slow reads and writes, while the host withheld 0.8 cores |
| 4c34823a | 68.0 | 7.6 | 15.5 | 10.4 | Passed |
| 76906900 | 69.0 | 7.4 | 15.4 | 10.1 | Passed |
| 4c34823a | 66.4 | 7.5 | 15.5 | 10.0 | Passed |
| 76906900 | 67.7 | 6.7 | 13.7 | 9.2 | Passed |

An operation took 0.6 to 2% more processor time in each pair. Healing is not slower.

## With the twenty fixes of lost data since 1f80aa91

b22fb960 has twenty fixes of lost data since 1f80aa91, and no work on speed. One fix reads the disk's label after each sync, and another adds a commit to each handshake.
The scenario `peak-from-nodes` ran three times on each build, in turn, and `quarter-peak` ran three times on b22fb960. Both ran as written, with no warm-up runs.
They ran on otherwise idle VMs with 32 cores of an AMD EPYC and 128 GiB of memory, with the disks on tmpfs. The last two runs had a second VM of the same kind. The host withheld at most 0.11 cores in the measured phase.

The build was `scripts/install-tools build && cargo build --release --locked -p weir`. The outside checks were run as `scenario peak-from-nodes --under /dev/shm` and `scenario quarter-peak --under /dev/shm`.

The table has every run, in the order in which they ran. The figures are from the phase in which a largest node is lost, but wrong answers are counted over all phases. The processor time is the cores that Weir's processes used, divided by the rate.

| Scenario | Build | Op/s | Read p99, ms | Write p99, ms | Reads over 10 ms: before, from the kill, afterwards | µs for an operation | Healing, s | Wrong answers | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| `peak-from-nodes` | 1f80aa91 | 308,014 | 6,357 | 6,357 | 36, 36, 23% | 85.7 | 11.1 | 0 | Failed on slow reads, write p99 and a stall of 1,005 ms |
| `peak-from-nodes` | b22fb960 | 280,497 | 18,612 | 18,612 | 53, 60, 48% | 94.3 | 10.0 | 0 | Failed on rate, slow reads and write p99 |
| `quarter-peak` | b22fb960 | 75,039 | 4.7 | 6.7 | 0.44, 0.75, 0.76% | 148.4 | 31.8 | 0 | Passed |
| `peak-from-nodes` | 1f80aa91 | 279,794 | 22,020 | 22,020 | 61, 64, 54% | 94.6 | 10.7 | 0 | Failed on rate, slow reads and write p99 |
| `peak-from-nodes` | b22fb960 | 290,598 | 7,406 | 7,406 | 41, 51, 43% | 90.8 | 10.4 | 0 | Failed on rate, slow reads and write p99 |
| `peak-from-nodes` | 1f80aa91 | 299,852 | 844 | 852 | 14, 35, 20% | 87.6 | 10.3 | 0 | Failed on slow reads and write p99 |
| `peak-from-nodes` | b22fb960 | 285,344 | 19,661 | 19,661 | 49, 55, 46% | 92.4 | 10.2 | 0 | Failed on rate, slow reads and write p99 |
| `quarter-peak` | b22fb960 | 75,039 | 5.8 | 7.2 | 0.45, 0.85, 0.72% | 152.4 | 33.6 | 0 | Passed |
| `quarter-peak` | b22fb960 | 75,039 | 6.1 | 7.0 | 0.51, 0.88, 0.74% | 148.4 | 32.7 | 0 | Passed |

The limits are 98% of the offered rate, fewer than 1% of reads over 10 ms in each of the three periods, a write p99 under 20 ms, and no stall of a second. `peak-from-nodes` offers 300,000 op/s and must heal in 20 s, and `quarter-peak` offers 75,000 and must heal in 40 s. No run had an error.

Neither build passes `peak-from-nodes`. The machine was saturated, and the load itself ran 3.4 to 4.8 ms late at p99, so those latencies show a backlog and do not compare the builds. The rate above 300,000 probably includes a backlog from the phase's first 30 seconds.

The median processor time rose by 5.5%, from 87.6 to 92.4 µs, and the median rate fell by 4.8%. Both medians lie within the old build's range, and earlier runs of 1f80aa91 took 87 to 102 µs. But the new build was worse in two pairs of three, and it missed the limit on rate three times where the old build missed it once. So a cost of a few percent is neither shown nor ruled out.
Memory was higher in every run, at 4,141 to 4,248 MiB against 3,975 to 4,125.

`quarter-peak` was not run on 1f80aa91, so it shows only that the new build passes. `real-peak` was not run, for lack of time.
With disks on tmpfs, these runs do not show what the read of the label costs on a real disk. They do not time handshakes either.
