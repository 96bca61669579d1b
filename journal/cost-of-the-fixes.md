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
