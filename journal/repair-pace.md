# Pacing repair by what clients feel, and a bound of under six hours
<!-- Space and redundancy: pacing repair by what clients feel, and a bound of under six hours -->

Repair of data with no redundancy left was not paced, so under 2 copies and 4+1 a loss made most reads slow.
All repair now starts at a floor, from which the bound is stated, and goes faster only while gateways report no harm.
Runs of 4 MiB and a smaller safety factor bring the promise for a 48 TB node of 4+2 stripes from 11.9 hours to 5.4.

## The problem

On 64 nodes at 75,000 op/s, 62 to 100% of reads were slow in the second after a node was declared lost. Other repair was
[paced](repair.md#pacing-by-the-processors) by a fixed number of jobs, whether or not clients felt it. The bound counted a seek
for every MiB, doubled the result, and then added the pacing on top.

## What to pace by

| Option | Verdict |
|---|---|
| The spindles' schedulers alone | They do not see networks or processors, which is where the storm was |
| A limit for each resource at each node | Three mechanisms, and none of them sees a gateway's link or a machine that several roles share |
| Fewer jobs at once | Tried earlier. It breaks the bound when spindles are saturated, since a job then takes long |
| **A rate of starts for the whole cell, steered by the latencies that gateways already report** | Chosen. One signal covers every resource, and no message was added |

Jobs are counted in seconds of one spindle, so the same floor means the same for a piece of 64 KiB and one of 1 GiB. The
smallest count for 100 ms, which stands for their calls and commits. The pace is compared with the time before anything was
degraded, not with a fixed goal: a flat load misses 10 ms by itself, and would hold repair at its floor for nothing. It rises
by a tenth of the floor each half second. Reports are up to a second old, and with a doubling the scaled-down rebuilds would be
over before the first complaint arrived.

The floor is three quarters of the share that spindles guarantee, and the promise counts on two thirds. So the pace is never what
breaks the bound, and a third of the share is left for spindles that idle while a job waits for its other pieces.

## Long runs, and not the spindle's order

A run of 1 MiB is 8 ms of seeking and 5.8 ms of transfer. One of 4 MiB is 8 and 23, so the same share moves 1.8 times the bytes.
Longer runs would gain at most a third more, and a stripe's job already holds 20 MiB. The scheduler cuts each run into slices, so
a client waits no longer than before.

Starting jobs in the order of their pieces on the spindles was considered and not built. A job reads four spindles, which
cannot all be in order. A rebuild needs one piece in thirteen of a spindle, so there is a seek between any two, and at true size
a piece has 64 runs. The scheduler orders the requests that it has.

## Measured in the simulator

Ten nodes of one stand-in spindle, 1.5 GiB of data in pieces of 4 MiB, and readers that all miss flash. Each piece is one run, so
seeks count for slightly more than at true size. Times are from when the node was declared lost. The work is what the bound gives
without its fixed 5 s. The command is `cargo bench -p weir-sim --bench repair_pace`.

| Policy | Work, as promised | No clients | 10% busy | 45% busy | Saturated | Saturated clients keep |
|---|---|---|---|---|---|---|
| 2 copies | 4 s | 0.8 s | 2.3 s | 2.5 s | 2.6 s | 75% |
| 3 copies | 9 s | 1.2 s | 4.8 s | 5.0 s | 5.0 s | 80% |
| 4+1 | 5 s | 1.3 s | 3.0 s | 3.7 s | 3.8 s | 72% |
| 4+2 | 9 s | 1.4 s | 4.6 s | 5.4 s | 6.6 s | 89% |

A node with one spindle runs four jobs, and a large one only two for each spindle. So the saturated trials were repeated on eight
nodes of two spindles. They took 2.9, 5.6, 4.9 and 7.9 s, against promised work of 4, 9, 6 and 10 s.

With clients, the first estimate was within a factor of 1.7 of the time taken. Without, it was up to 2.5 times too long, mostly
from rounding a second up to two. These rebuilds are too short for the pace to rise much, which takes 20 s from floor to full.

`crates/testing/sim/examples/main_job.rs` runs the skewed main job at 6,000 op/s on eight such nodes, under 2 copies and 4+1:

| Seconds from the kill | What happens | Reads over 10 ms | Flash misses a second |
|---|---|---|---|
| -30 to 0 | Nothing | 0.4 to 0.8% | 40 to 80 |
| 0, 1, 2, 3, 4 | The dead node's hot blocks return to flash | 9.8, 5.1, 3.6, 2.6, 2.0% | 930 down to 160 |
| 5 to 21 | Urgent repair, at its floor | 1.0 to 2.0% | 80 to 220 |
| 23 to 40 | Afterwards | 0.4 to 1.2% | 60 to 110 |

It took 21 s from the first status, which gave an estimate of 23 s and a bound of 35. Repair makes no second worse than 2%, and most
of that is from the misses: four in ten are slow at rest, and five in ten beside repair. The worst seconds come before repair begins.

## Measured on a quiet 32-core VM

Each is one run, and neither passes.

| Scenario | Commit | Reads over 10 ms before the kill | From the kill | Whole again / bound |
|---|---|---|---|---|
| `peak-two-copies --under /dev/shm --rate-scale 0.5` | 6b5c1e9, with the old node | 2.3% | 2.5% over 20 s. The two seconds of repair had 7.9 and 5.5% | 7.1 / 10 s |
| `long-rebuild` with 2 copies and 4+1, on the real disk | 946811a | 0.5 to 0.9%, and one second of 7.9% | 6.0 and 2.9% at the kill; 7.8, 22 and 24% in three seconds early in the repair; then about 0.9% | 28 / 38 s |

In the first the storm is gone, but the machine was short of processors throughout: 18 cores were busy, and the hypervisor kept
them waiting for 178 s in all. In the second, the three bad seconds are not explained for certain. The simulator does not have them,
and writes were as slow as reads then. All sixteen nodes share one real disk, which this load nearly saturates, and the floor adds
about 450 MB/s to it. A floor cannot give way to that without giving up the bound.

## Seconds that are slow with nothing failing

The simulated main job has none: over 30 s its slow reads stay between 0.4 and 0.8%, which is what chance gives for 25 a second.
So cleaning, checkpoints and the cache do not come in waves at this scale, and the bad seconds on real machines are more likely the
machine's: a withheld processor, or the shared disk. That is evidence and not proof, since the simulator's processors are never short.
Nor does a failover of the controller delay requests by itself: with the leader killed under sixteen busy volumes, the longest took 2.8 ms.

## A frozen node

A killed node stalls a write for under 5 ms in the simulator. A frozen one took 110 ms, from two waits in a row: 50 ms until the
append was late, and 50 ms for the probe that then began. The probe now begins after 20 ms and keeps its 50, so the stall is 81 to
85 ms. Where appends are slow anyway the timeout stretches, and the stall with it.

That is with disks that take no time. In the simulated main job the longest request after a kill took 208 ms: the dead node's hot
blocks are decoded from seven spindles, which that saturates for two seconds. On a quiet VM the longest stall was 53 ms on 64 nodes,
and 342 ms in the bad seconds of `long-rebuild`.

## The rule in full

This is the detail behind [the manual's page](../docs/design/repair.md), as it stood at release 0.4.0.

Repair is **urgent** if the extent could not lose another piece, as after one loss with 2 copies or 4+1. Two numbers keep
clients from starving it:

| | Normal | Urgent |
|---|---|---|
| **Share:** the part of a spindle's time that its node guarantees to repair, however busy clients keep it | 30% | 45% |
| **Floor:** the part of all spindles' time that the controller gives repair whenever the bound needs it | 22.5% | 34% |

With no clients, repair takes all of every spindle. With clients it starts at the **least pace** that keeps the bound. That is the floor for urgent repair, and otherwise
spreads what is left over the time that is left. Every half second, the controller
compares the latencies that gateways report with their median from before anything was degraded. If clients have been unaffected for 5 s,
the pace rises by a tenth of the floor. If they are affected it halves, but not below the least pace. Clients count as affected if:

- the mean latency of reads or of writes has grown by half, or
- slow requests (over 8 ms for reads, or 16 ms for writes) are more than 0.5% of all, and have grown by a fifth.
