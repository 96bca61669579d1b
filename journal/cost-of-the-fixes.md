# What the fixes since 0.3.0 cost the main job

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
