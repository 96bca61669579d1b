# What made reads slow at the peak
<!-- Nodes: why reads were slow at the main job's peak, and what each remedy gave -->

`peak` carried its 300,000 op/s and failed, and we blamed the loss of the node and the price of a write. The slow reads were in fact queued in their clients, behind hot volumes' writes,
which waited for room in the nodes' journals. With that mended, `peak` and `peak-two-copies` **have each passed once,** on a machine whose host took no cores away.
**Every run in which the host took a core or so failed,** and an operation still takes 74 µs against a goal of 60.

**How we measured.** A temporary patch counted events in every process, and gave each change a switch that a running cluster read once a second.
The machine was a 32-core AMD EPYC VM with files on tmpfs, and the load ran on it too. A row is one window of 4 to 6 s. Latencies kept falling through the first minute
of most runs, for a reason that we did not find, so only neighbouring windows can be compared. Counts of events are steadier than latencies.

## The cause

Nine reads in ten come from a gateway's memory, and only 0.7% miss flash. But a hot volume takes 3,600 writes a second, so its client's 128 places are full once a write takes 35 ms.
Its reads then wait for seconds, outside Weir. The seven hottest volumes have 28% of all reads, and 27 to 35% were slow, before the loss as well as after it.

The loss itself adds little. Misses rise from 1,500 to 2,500 a second for five seconds, and an opening takes 9 ms in place of 6. Repair then adds 5 µs of the nodes' time to each operation
for another five. On a machine that is nine tenths full, that was enough to start such a backlog.

## Where the time goes

| For each second at the peak | |
|---|---|
| Writes, appends of gateways, and appends at nodes | 90,000; 47,000; 142,000 |
| Slots appended to journals, and slots moved by compaction | 272,000; 255,000 before, and 68,000 now |
| Records logged, mostly again because a segment was closed or freed | 292,000 before, and 180,000 now |
| Commits | 30,000 before, and 24,000 now |
| Runs written to the flash caches | 50,000 to 60,000 |
| Turns of gateways' threads, and of nodes' | 62,000; 63,000 |
| Context switches and page faults for an operation, in both roles together | 0.37; 0.07 |

A gateway takes 16 µs in user space and 20 in the kernel, and the nodes 21 and 15. In a gateway, sending is 31% and receiving 13%, and about two thirds of that is for clients.
In the nodes, writing files is 14%, receiving 11% and sending 8%. No function of Weir's has 2.5% in either. Allocations were not counted again.

## What each change gave

| Change | Without | With |
|---|---|---|
| A node that has run short of segments destages from 38% full, and not 68 | 255,000 moves, 11,000 destages, and 2,300 writes a second over 20 ms | 70,000 moves and 16,000 destages. At 50%, in the window before, 210 writes were that slow |
| No pause to change lanes with 64 slots in flight. Each new extent used to pause again, so a backlog fed itself | 12,000 writes a second over 20 ms, and 9.6% of reads slow | 5,800 and 3.5%, with the pause switched off altogether. The limit is now 160 slots |
| A busy log avoids nodes with less flash than 16 of its pieces | 25 appends a second took over 15 ms on the small nodes, and 210 writes over 20 | 1 and 60, with those nodes named by hand |
| A gateway's threads for hot volumes pause too, while cores are short | 67,000 turns, and 37.8 µs | 36,000 turns and 35.7 µs, with the pauses forced on. As built there are about 60,000 turns, against 75,000 to 110,000 |
| Background work waits for the next commit of a busy node | 28,000 commits, and 37.8 µs | 23,000, and 36.9 µs |
| A step of compaction frees all the segments that are lacking, and moves their records too | Under a backlog, about 940 steps a second began on the last segment | 400 to 640. No gain in latency was shown, and there may be more moves |
| After leaving a copy that trails, a log may send 160 slots and not 32 | 17 to 66 waits for the window a second | None |
| Small appends of a heavy flow have an allowance of their own in a batch | 41 were left out a second | 14 |

The cheaper encoding of messages was not measured by itself. Earlier destaging keeps the spindles 55% busy in place of 40, so a miss waits longer.
It lasts for 30 s after a shortage. A journal of true size should never have one.

## The runs

The first row had the counters in it, and lacked the rule for nodes with little flash.

| As written, one run each | Cores that the host took | Reads over 10 ms: before, from the kill, afterwards | Write p99 | µs | |
|---|---|---|---|---|---|
| `peak` | None | 0.56, 0.64, 0.56% | 14.7 ms | 74 | passed, in 5,211 MiB |
| `peak` | 0.5 to 1.0 | 26, 19, 2.7% | 1.9 s | 77 | **failed** |
| `peak` over TCP | 0.6 to 2.3 | 2.9, 36, 53% | 22 s | 78 before the loss | **failed** |
| `peak-two-copies` | 0.2 at most | 0.50, 0.79, 0.49% | 14.3 ms | 69 | passed |

Two runs of builds on the way failed too, with up to 1.9 and 10 cores taken. Half as much again was not tried, since at 300,000 only three or four cores are idle.

**A long backlog may not drain.** In one run without a loss the host took 5 cores for a minute and then none. The cluster went on answering only about 250,000 op/s, with five cores idle.
Hot volumes then send whole extents in bursts, compaction triples, and the busiest spindle is never idle. The run over TCP ended in a like state. We do not know whether earlier destaging makes this worse.
[Slack](slack.md) goes on from here.

## What did not help

| Attempt | Result |
|---|---|
| Turns of nodes 1.5 ms apart, or 2.5 | 2 µs less, but a commit and its receipt each wait for a turn. Writes took 11 and 22 ms on average, against 7 |
| Destaging from 25% full | Half the moves again, for a third more seeks and no less processor time |
| Compacting from 10 free segments in 32, and not 7 | Half the waits for room, half as many moves again, and no better latency |
| Groups of writes open for up to 4 ms | 5 to 10% fewer appends. Not kept, since it would cost a guest on slow disks about a tenth |
| More patience with a copy that trails | Three moves of logs a second for 25, and no fewer slow writes |
| Caching no block for being written | 4 µs less, but 2,300 misses a second for 1,300, which is over 1% of reads |

Pooled buffers, a slab of requests, reads without tasks and one call for all volumes were not built. The allocator is about 4% of a node, the tasks of reads are 4% of a gateway's
time, and a link carries about 100 appends a second. The kernel's 35 µs are close to the skeleton's.

## A gateway's memory is not leaking

A load of 375 connections came and went 40 times, for 3 s each, at one gateway of 42cb0612. Its anonymous memory stayed between 64 and 107 MiB with no trend, and its descriptors returned to 41.
Once the load had ended it rose to 208 MiB for a moment, and was 52 half a minute later. That gateway served 10,000 op/s. The growth seen at the peak was not reproduced, and may have been new threads' caches.
