# The event loop
<!-- Nodes: a loop of our own, epoll against io_uring, and 40,000 op/s on one gateway -->

A gateway's thread ran out of time at half of the main job's rate.
Each role now runs on an event loop of our own, which spaces its turns so that it handles several messages in each.
This entry also compares epoll with io_uring for sockets.

**The problem.** At half of the main job a gateway serves 19,000 op/s over hundreds of mostly idle connections, and its thread
sometimes had no time left. The whole job is twice that. [Naps](wake-ups.md) had saved CPU, but each came on top of a turn of the
loop, so a read that hit flash took milliseconds. That leaves less of the 10 ms for one that must seek.

**The test.** Eight cores, files on tmpfs, the main job's mix at a fixed rate, and four seconds after a warm-up. *One gateway* has 16
nodes and 375 volumes of 1 MiB. *A quarter* has two gateways, 16 nodes and 750 volumes of 2 MiB, which is the main job's load for each
core. Volumes so small are cleaned far more than the job's, and nearly every read hits flash. Cores are all of Weir's.

The machine's other cores were busy throughout, and one binary's cost varied by a fifth. Builds took turns. Runs in which other work
took several of the eight cores are left out, which is why some cells have only two figures.

## What was kept

- **A loop of our own** (b01f850). A waker is two numbers, so waking takes no atomic instruction. Alarms ring at each turn, and the
  timer is set only before a real wait. Tokio stays on a thread beside it, for what is seldom done.
- **Turns are spaced 300 µs apart**, counting the work, and a loop naps only if a message or an alarm is likely to end the nap.
- **The courier is called at 85% load**, not at about half: at 19,000 op/s it took 0.4 of a core to save the loop 0.2.
- **A brake on cleaning** while the loop is stretched and room is not short (b097a48). At 40,000 op/s three quarters of the slow reads
  fell in one second of a run that cleaned 148 MB. With the brake it cleaned 49 MB, and put off the rest.

| | Before | The new loop | And the brake |
|---|---|---|---|
| One gateway, 19,000 op/s: cores | 2.77, 2.80, 3.08 | 2.40, 2.34 | 2.47, 2.46, 2.33, 2.02 |
| read median, ms | 1.44, 1.50, 1.71 | 1.20, 1.15 | 1.25, 1.18, 1.22, 1.12 |
| One gateway, 40,000 op/s: the loop's core | 1.00, 1.00, 1.00 | 0.87, 0.86 | 0.84, 0.78, 0.77, 0.77 |
| read p99, ms | 53, 557, 991 | 24, 28 | 6.0, 4.1, 8.4, 11.4, and 14.6 in a run by itself |
| A quarter, 37,500 op/s: cores | 4.68, 4.72, 4.25 | | 3.51, 3.64, 3.96 |
| read median, ms | 1.82, 1.87, 1.57 | | 1.26, 1.42, 1.62 |
| A quarter, 75,000 op/s: op/s served | 71,900, 67,200, 74,600 | | 74,600 each time |
| read p99, ms | 844, 1,851, 71 | | 12.8, 17.7, 10.4 |
| Closed loop on 8 volumes, 1,000 op/s | 205, 176, 227 | | 211, 240, 197 |
| One read, median, µs | 79, 54, 101 | | 75, 77, 84 |
| One write, median, µs | 111, 90, 120 | | 114, 102, 142 |

Offered 52,000 op/s, one gateway served 51,300, with a p99 of 45 ms (one run). The executor was not measured apart from the naps.

## epoll against io_uring

Built in 67a6503 and removed in 607ebf1. It had a multishot receive on each socket, into shared buffers, and deferred completions, so
that a turn made one system call for all its sends and one for all that had arrived. It had no courier.

| One gateway | epoll | io_uring |
|---|---|---|
| 19,000 op/s: the loop's core | 0.71, 0.65 | 0.69, 0.75, 0.55 |
| all cores | 2.40, 2.34 | 2.38, 2.48, 2.05 |
| read median, ms | 1.20, 1.15 | 1.28, 1.46, 1.18 |
| 40,000 op/s: read median, ms | 2.5, 2.2 | 63, 154, 15 |
| the same with no courier, and turns 250 µs apart | 5.1, 14, 4.6 | |

The cost is in the wake-ups and the copies, and those are the same however they are asked for.

## What else did not help

| Attempt, on one gateway | Result |
|---|---|
| No naps (one run) | A median of 0.47 ms on 2.5 cores at 19,000 op/s. At 40,000 the loop had no time left |
| Turns 500 µs apart (one run) | 1.76 cores and 1.68 ms at 19,000 op/s. CPU and latency trade smoothly, and 300 µs is a choice, not an optimum |
| Fat LTO with one codegen unit | 2.30, 2.61, 2.42 cores against 2.48, 2.77, 2.28, and slower at 40,000 op/s. Not worth the longer build |
| Huge pages for the heaps of gateways and nodes | 2.18, 1.86 cores against 2.49, 2.08, but one of the latter shared its cores. At 40,000 op/s, 3.74, 3.30 against 3.59, 3.36. Unproven, and an idle node would be larger |
| Hand the courier a round of sends at once, and free them on the loop's thread | The loop's core fell from 0.77, 0.77 to 0.75, 0.73, but the median rose from 1.7, 1.9 ms to 2.3, 2.1 |

**The wrong guesses.** That the p99 at 40,000 op/s came from the cost of a request: it was mostly the cleaners. And that asking the
kernel whether a client has hung up would matter: it was 0.4% of a gateway.

**What to try next.** Nodes take three fifths of the CPU. A fifth of theirs is coming back from sleep, twice for each read, and as much
is copying to and from files. The gateway's profile is flat, and it looks like cache misses. Only sharding its volumes over threads would
give it much more room. That was not built. [Small requests](small-requests.md) goes on from here.
