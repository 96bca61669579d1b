# The tail at the peak
<!-- Nodes: slow reads and writes sorted by cause, a larger read cache, and scheduler settings that did not help -->

`peak` [passes on a quiet host and fails on a busy one](slack.md#there-was-no-regression). We sorted its slow requests by cause, and tried what might give it slack.
A larger read cache takes away about a quarter of the reads that wait too long for a spindle. **Nothing that we tried makes the write p99 survive a host that takes half a core.**

**How we measured.** A temporary patch counted each slow request under its longest stage, and gave each change a switch that a running cluster read once a second.
There were six clusters of `peak`'s size on two 32-core AMD EPYC VMs, at 300,000 op/s with a shorter warm-up. Settings that act at once took turns, four times for 2 s each.
The host took up to ten cores during four of the six runs, so **counts are far more reliable here than latencies.** A write p99 is the median of the seconds' own.

## The causes

Both columns have the larger read cache. The budgets are 2,100 reads over 10 ms and 900 writes over 20 ms in each second.

| For each second | Three other threads spin, for 8 s | The host takes 0.4 cores, for 8 s, in another cluster after a loss |
|---|---|---|
| Slow reads, as clients see them | 1,260 | 2,000 |
| Those that waited for a spindle | 957 | 1,027 |
| Those that waited for a node's or the gateway's loop | 14 | 44 |
| The rest, which waited in the gateway's socket or in the client | 290 | 930 |
| Writes over 16 ms that were mostly at a node; on the way; in the gateway's queue | 137; 52; 25 | 1,846; 551; 303 |
| Pauses of loops that ended over 3 ms late; turns that took over 3 ms | 99; 22 | 344; 90 |
| Write p99 | 15 ms | **24 ms** |

**Three cores that are taken openly hurt far less than 0.4 that the host takes.** Our reading is that the kernel moves threads away from a busy core, but cannot see a stolen one, on which a thread or its timer just stops.
A write needs five threads, and a log answers in order, so one stop delays all of a volume's writes. The writes therefore fail before the reads do.

We had guessed that hedges, reconstructions and moves of logs make a brief stall worse. In the second column no slow read was decoded, and logs moved only 12 times a second.

The flash caches had little to give. On a quarter of the cluster they were full of blocks that had been read, and writes that nobody reads evicted next to none of those.

## The read cache

It now grows by 256 KiB for each volume, gives free room to any block, replaces a block at every write, and keeps a block for 60 s in place of 20. The trial had a fixed 96 MiB for each thread.

| For each second, in one overloaded cluster | Reads that went to nodes | Slow reads of spindles |
|---|---|---|
| As it was, before the others and after them | 19,300; 20,000 | 1,521; 1,652 |
| Replacing at every write | 18,500 | 1,523 |
| That, with 96 MiB and free room for any block | 13,500 | 1,384 |
| All of that, kept for 60 s | 7,500 | 1,119 |

Another cluster went from 19,200 and 1,378 to 7,500 and 1,027. The size and the rule for free room were [measured apart before](slack.md#what-did-not-help).
Such clusters held 4,700 to 5,200 MiB, and 5,800 at the end of a long backlog. A guest's own cache would take much of this gain, and the load has none.

## What did not help

The first seven rows are of one cluster, with three other threads spinning and a quiet host.

| Setting | Slow reads | Write p99, ms | Late pauses; long turns |
|---|---|---|---|
| As it is | 0.60% | 15 | 99; 22 |
| Time slices of 0.3 ms, through `sched_setattr` | 1.11% | 18 | 35; 99 |
| The same, and nodes preempt when they wake | 1.75% | 22 | 32; 116 |
| Slices of 1 ms for gateways alone | 0.98% | 19 | 108; 104 |
| Nodes preempt, with the usual slices | 0.79% | 16 | 101; 53 |
| The longest pauses all the time | 0.61% | 15 | 123; 35 |
| Nodes at nice 5 | 1.22% | 36 | 561; 262 |

We expected short slices to be the cure. They do end the wait for a core, but loops then interrupt each other in the middle of their turns, which costs more.

| Attempt | Result |
|---|---|
| Turns of nodes 2.5 or 2.7 ms apart, which is one long pause for each commit | 0.5 to 0.6 cores less in each of three clusters. The tail was not shown to be better, and a spindle idles until the next turn |
| Polling through the two waits of a commit | 0.8 to 1.3 cores more |
| Turns of gateways 0.8 to 2.2 ms apart, commits 2 to 4 ms apart, groups open for 1 ms, slices of 5 ms, gateways that do not preempt | Nothing that stood out from the noise |
| 200 slots for heavy flows in a commit, with 12 ms of patience for a copy that trails | 5 and 38% fewer writes were slow at nodes, in two noisy clusters. Both limits protect other loads, which we did not time |
| Compacting from 10 free segments in 32 | 109,000 moves a second for 68,000 |
| Not caching a block that is rewritten within 20 s without being read | As many fills. The nodes refuse nearly all such blocks already |

## Try next

- **Volumes change threads just when cores are short.** A thread that waits for a core counts as overloaded. There were nine such steps within three seconds of one kill, and 39 within 18 s on a busy host.
  Each pauses up to 64 of the busiest volumes, and leaves their read cache behind. We have not measured what that costs, and a rising load does need prompt moves.
- **A backlog keeps the journals full.** Commits then leave a piece waiting for room 30,000 times a second, against 400, and writes take 40 ms on average with four cores idle.
  A client's 128 places then carry fewer writes than the hottest volumes are offered. A quarter to four fifths of those waits are on nodes of 16 TB or less, which have a sixth of the spindles.
- On a quarter of the cluster, the flash caches took two hot slots or more for every five writes, although only a fifth of the writes go to blocks that are read. We did not find out why.
- Only answering a write before its last copy has would hide a node that stops for 10 ms. That is another protocol.
