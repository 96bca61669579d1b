# Winning back `peak`
<!-- Volumes: waves of tiny flushes and uneven threads, and the slow reads that are left -->

0.3.1 passes `peak`, and 0.4.0 [failed it](bugs/peak-was-lost.md), also before the loss. **The waves of slow reads were herds of tiny flushes. Between them, one thread of each gateway was nearly full beside a half idle one.**
With both mended it has passed once on a Zen 5. **[It still fails on a slower processor](#on-a-slower-processor),** mostly while the repair runs.

**How we measured.** A temporary patch counted events in every thread and wrote them out each second. It sorted slow requests by their longest stage, and gave each change a switch.
The runs had the profile `quick` and 32 cores of a shared Zen 5 VM, and left out the final read-back. Each column is **one run**. The counters cost up to a core, most in the first.

| | Before | Nothing is pressed for room, and fewer looks | As built |
|---|---|---|---|
| Slow reads in the first 30 s, % | 3.7 | 2.2 | 0.93 |
| In the 10 s before the loss, the 20 s from it, and the next 20 | **2.3, 4.7, 1.01** | **2.2, 2.7,** 0.57 | 0.59, 0.94, 0.60 |
| Write p99, ms | **41** | **27** | 13 |
| Flushes in the busiest second, and in a usual one after the loss | 433, 215 | about 50, 40 | 86, 35 |
| The busiest thread of a gateway before the loss, % of a core | 59 to 72 | 72 | 59 |
| Misses a second, 75 s into the load | 1,850 | 1,480 | 1,460 |
| Cores that the host withheld | 0.06 | 0.10 | 0.01 |

The host was quieter in the last run, so not all of the last step is ours. The first and the last run went on for 30 and 60 s more, which their write p99 includes.

## The herds

Logs that wait for a flush have a budget. It is twice the free room until garbage has taken half of its allowance, and from then on 13% of the allowance. In `peak` the garbage crosses that line again and again, since all volumes take their checkpoints at about the same time.
Each crossing pressed every log of 256 slots or more. A pressed flush is not paced, so up to 433 began in one second. In that second 10 to 20% of the reads were slow, and gateways moved their hottest volumes to other threads.

These flushes had 123 live blocks on average. **The controller sees only a log's length,** which includes garbage that the allowance has already paid for. Each flush cost a checkpoint, two more commits and six pieces, and put an index on flash.
Later they settled at 215 a second, and misses rose from 1,550 to 1,850 a second, where they now fall. 0.3.1 has no flushes, and let such a log die.

| Option | Verdict |
|---|---|
| No step in the budget | The middle column. It ends the herds, but would give logs the room that garbage needs in `real-peak` |
| A budget that follows the garbage's average | Not built. Once garbage has reached its allowance, the 215 flushes a second would be back |
| Owners report the garbage in their logs | Not built. The hottest volumes would then have the longest logs, and be flushed several times a second |
| **The owner leaves a log alone that has under 4 MiB live and a quarter as much garbage** | Kept. It needs no new message. The bound falls to nothing as the cell gets crowded, so that the shorter logs do not begin together |

A fill has no garbage, and a long log is flushed as before. What is left in `peak` are the flushes for garbage, 30 to 60 a second.
**The step in the budget is still there,** and could set off a herd of logs that are not being overwritten.

## The uneven threads

Since 0.4.0 a shard counts as a quarter less busy while cores are short, so that fewer are started. But the same figure decided whether shards share their load. In all eight gateways the first shard thus ran for 61 to 72% of the time and waited for a core for 16%, beside a second at 24 to 36%.
Its turns took over 4 ms some 10 to 50 times a second in all, and slow reads followed that count. Gateways saw few of them, since they waited in the socket. The loss then pushed the shards over the limit, and five moves of hot volumes came when the controller was slowest.

A shard that is over 56% busy now shares with one that has had a fifth of a core less for 2 s. That starts no thread. The last run had six moves in its first seven seconds, and none at the loss.

## Smaller work on the guests' thread

| Change | Without | With |
|---|---|---|
| A keeper looks only every 2 s unless 16 blocks have died | 13,400 looks a second | 3,300. The gateways' processor time showed no difference in one window of 10 s |
| The read cache expires a 64th of its blocks in each tick, and not all once a second | 11 rounds of housekeeping a second took over 2 ms | 5, with a 32nd |

## On a slower processor

A release build of 49c87e707 ran the scenario as written, on an AMD EPYC VM without AVX-512. **All four runs failed,** and no answer was wrong. No older build ran beside it.
It lacked the later changes to the controller, the spindles and the repair. The last run had a table of open files that was grown at the start.

| Cores that the host withheld | Slow reads before the loss, from it, and afterwards, % | Write p99, ms | The second of the loss, % | The worst three seconds of the repair, % |
|---|---|---|---|---|
| 3.8 | **41, 53, 57** | **41,000** | 62 | 68, 77, 71 |
| 1.3 | **2.0, 8.0, 3.5** | **193** | 41 | 22, 38, 21 |
| 0.03 | **1.6, 4.3,** 0.96 | **47** | 21 | 19, 18, 11 |
| 0.01 | 0.97, **5.2,** 0.73 | **75** | 14 | 19, 28, 18 |

The last two flushed 1.8 GB in 2,200 outputs, where 7384e329 had flushed 5.3 GB in 10,800, and showed no waves. A usual second had 0.7 to 1.2% of slow reads.
**The repair has more slow reads than its whole 20 s may have, two or three times over.** It rebuilds everything in about 3 s, although the bound that it states leaves it 7 and the scenario 15. On the Zen 5 it took 1.0 to 1.7 cores, and there are none to spare here.

**It is a lack of cores.** Two more runs on a Zen 3 had the profile `quick` and the code of 77e376ee0, with the changes to the controller and the spindles. The first was profiled on all cores.

| | Before the loss | The second of the loss | The repair's three seconds |
|---|---|---|---|
| Idle cores, of 32 | 4.4 | 3.0 | 1.6 to 2.2 |
| Cores of nodes' loops, gateways' shards and the load | 11.3, 8.7, 4.4 | | |
| Further cores of nodes' jobs, pools and loops | | 1.0, 0.5, 1.0 | 1.5, 0.9, 0.7 |
| Slow reads, % | 1.0 to 1.5 | 14 | 11, 17, 7 |

A Zen 5 has 8 idle cores there, and 0.6% of slow reads. The repair's 2,700 jobs are already at their floor, since each counts for 100 ms of a spindle. Their time goes on checksums and copies, and none of it stands out.
In the second run each job counted for 300 ms. The repair then took 10 s with 2 to 4% of slow reads, so its 20 s had 3.2% in place of 3.7, and the cell was degraded for twice as long. That was not kept.
To pass on such a machine, small writes must cost about three cores less. Each is sent to three nodes, and mostly in a message of its own.

## With all changes

A release build of 00aeb9ed4 ran three times in turn with 7384e329 on a Zen 3, and **both failed each time.** [The figures](../docs/reference/performance.md#small-requests-at-the-full-rate) have a read p99 of 22, 14 and 13 ms against 77, 18 and 63.
In its two quieter runs the new build missed only the 20 s from the loss, with 2.0 and 2.4%, and the write p99, with 21 and 23 ms.

1f80aa91 ran once on another Zen 3, and failed in the same two limits, with 0.73, 1.9 and 0.80% and a write p99 of 22 ms. So the regression seems to be gone, and what is missing is the margin that neither has.

On the Zen 5, f9b2f19a5 then failed once too, with 1.9, 2.2 and 1.4% on 20.6 cores. 1f80aa91 failed there a few minutes later, with 1.4, 2.3 and 2.7% on 23.3 cores.
The load ran 1.9 and 2.6 ms late at p99, against 1.1 in the run that had passed. So that host had become busier, and on such a host 0.3.1 is no better.

## What is left

- **Misses are 0.7% of the reads, and make 0.55% slow.** By calculation, a cache of this size that knew all counts so far would miss 0.52%. The cache's model misses 0.56% under this load, so the policy is not what loses the rest. We did not find what does.
  Of the misses before the changes, 19% were first reads, and two thirds were of granules that had been read two to seven times.
- **On the Zen 5, the second of the loss had 6% of slow reads,** which is a third of what its 20 s may have. Forty turns of nodes took over 16 ms in it, logs moved 240 times, and 690 openings took over 32 ms.
- The load and Weir leave 7 or 8 of the 32 cores idle, and yet nodes' threads wait for a core three quarters as long as they run.

## Wrong guesses, and what did not help

| Guess or attempt | Result |
|---|---|
| Tracing with `slow_requests=debug` | It made waves of its own, exactly 10 s apart and with 30% of slow reads. A thread waits for each line to be written, for up to half a second in every ten |
| Moving the heap to huge pages stalls the loops | Each copy takes 11 ms, eight times a second in all gateways. Without them 0.93% of the reads were slow, against 0.94 |
| Flushes lose the heat of what they move | A tenth of the misses were of blocks that had been rewritten |
| Admitting a miss that is only a little hotter than its victim, or keeping free room from colder ones | 0.555 and 0.557% of misses in the model, against 0.559 |
| Turns 1 ms apart in place of 1.5 | 0.4 cores more, and as many slow reads, in one window of 10 s |
| Pauses from 55% of the cores on in place of 65 | 0.3 cores less, and as many slow reads, likewise |
