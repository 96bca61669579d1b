# Repair's schedule, and repair on a network that is full
<!-- Space and redundancy: repair spends what its bound leaves over, and no longer fills narrow links until nodes seem dead -->

Repair ran at [its floor](repair-pace.md) or above from its first second, and one of the main job's was done in 17 s of a stated 29. Guests felt it most just after the loss, when the cache is recovering too.
Now it spreads what is left over the time that is left, while guests feel it. **On links that are far narrower than the bound assumes it still misses that bound,** but it no longer defeats itself.

## The schedule

The bound counts on eight ninths of the floor, and on rebuilding extents that guests will have overwritten by then. That is the time which can be spent.

| Rule | Why |
|---|---|
| The due time is that of the first bound, and only moves to an earlier one | Every bound that status has stated is kept |
| It is never more than twice the promise for the work that is left | The bound still falls when repair gains |
| The pace rises from 0.4 of an even one within 10 s, or half of the time | The first seconds are the worst for guests |
| Once the work needs 1.1 times the time that is left, repair is back at its floor | The floor makes up for no more. A second loss gets its own time in this way |
| Urgent repair is never below its floor | Another loss would cost data |

In the unit test, guests overwrite 4% of what is left each second. Repair then stays under 0.8 of the floor, and takes over 0.85 of its time. **What this gains for guests has not been measured by itself.**

An independent check restarted the leader during a repair on real processes. The cell was whole after 59 s, against 25 to 29 without that. The new leader had made its schedule while all nodes were unchecked and so counted as lost,
and then kept twice the time that it needed. It now runs at the floor, with no schedule, until they have been checked.

## A full network

[On 64 machines](where-the-time-goes.md) whose network was full, status said 17 s, withdrew that four times, and the cell healed after 37. The simulator shows the same with eight nodes on narrow links, 64 reads under way, and a loss that degrades 25 MiB.
The bound is 11 s, since it assumes 5 Gbit/s. Each cell is one seed.

| Seconds to heal, and guests' reads a second meanwhile | 2 MiB/s with jitter, pieces of 32 KiB | 1 MiB/s, pieces of 256 KiB |
|---|---|---|
| At first. Before the loss guests had 598 and 276 | 16, 264 | Over 94, 26 |
| Three times the jobs while repair is at its least pace | 50, 114 | Over 93, 14 |
| A first read's time-out follows how long answers have lately taken | | Over 95, 31 |
| **A window on a node's reads, by their time in the network** | | 34, and no node was suspect |

**Our guess was that repair had too little under way** to get its share of a long queue. It had too much. Four jobs on each node ask for seconds of such a link at once, and heartbeats wait behind that. Nodes become suspect,
their jobs are given up and begun again, and more is degraded than the loss had left.

The window shrinks while reads spend over half a second in the network, which is a third of the silence that makes a node suspect. Sources say how long they had each read, so busy spindles do not count.
It does not open wider than the jobs did before, and so changes nothing on a network that keeps up. The simulated link is one queue for all connections, which is harder on heartbeats than a real one. None of this has run on many machines.

The scenario passes with three seeds of four. In the fourth it took as long, but two nodes were suspect for a few seconds late in the repair. Quick answers widen even a window that is not full, which may be the cause.
The window has since come to [count slots, and to begin small](bugs/repair-silenced-sound-nodes.md).

To keep the bound there, guests would have to give way to repair at their gateways. That was not built.
