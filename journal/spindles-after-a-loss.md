# The tail after a loss: a table of files, seeks, and room
<!-- Nodes: what reads and writes wait for after the main job's loss when cores are spare, and destaging in order -->

`real-peak` had 2 to 3% of slow reads in the 5 s after its loss at any rate, and failed at 0.7 of its rate with a write p99 of 203 ms. [The last trace](after-a-loss.md) was made while cores were short.
**In a quarter of that cell, the last run at 0.7 kept the limits on reads and writes, and no run at 0.8 did.** At 0.8 the spindles that are left cannot merge as fast as guests make garbage.

## How it was traced

The quarter has eight nodes of 12 TB and one of 4, which makes 25 spindles, with 14 volumes and one gateway. It ran on ten cores of a machine whose others were full of builds, in the profile `quick`.
It was aged for 45 s, and watched for 30 s before the loss and 40 s after it. The very first runs had thirteen nodes. **Each figure is from one run,** and two or three cores were idle, so counts are better than shares of slow reads.

A trial build wrote a line for each slow request, seek, handshake, round of destaging and output. It read its switches from a file, so that one cell could try many in windows of 10 s. That code is not kept.

## The first seconds

| Guess | What the trace showed |
|---|---|
| Handshakes between nodes are dear | About 130 are made in the first quarter of a second. They took 5 ms each from end to end, once the next row was mended. So none are made ahead, which would take two idle connections for each pair of nodes |
| | **Their sockets filled [the table of open files](bugs/table-of-files-stopped-the-loops.md),** and Linux stopped each node for 30 to 50 ms to double it |
| Plans come late | Most are ready after 45 to 130 ms. A thread whose connection to the dead node stays open begins after 260 ms |

| Slow reads that the gateway saw in the first quarter of a second | At 0.7 | At 0.8 |
|---|---|---|
| Before | 553 | 412, and 867 with thirteen nodes |
| With a large table, and destaging in order | 222 | 153, 161, 218 and 259 |

The first 5 s as a whole still have 1.6 to 2.6% of slow reads in most runs. After that quarter of a second they have 550 to 800 more. Two thirds of those wait for the first decode of their stretch, and the others are the usual misses. Those decodes need four seeks each, and the spindles are 90% busy.

When the repair began, the hottest blocks missed again, since [caches were replaced by smaller ones](bugs/new-recorders-dropped-what-they-kept-for-a-lost-node.md).

## Where the spindles' time went

At 0.8 they were 63 to 78% busy before the loss, and over half of that was seeks. Destaging moved 420 MB/s, whose transfer takes 9% of them, and took 29%.
A journal holds 0.8 s of writes. It was kept a third full so as to spare compaction, fast pieces left in steps of 1 MiB, and spare rounds came on top. Each round also pays a sync and a look at the label.

Pieces now go **in order** where they are few and fast. Each stays until 65% of the journal has been written since its first slot, and takes along those of its spindle that are closed or half as old. Segments then empty by themselves.

| With no loss, at the writes of 0.8 | Destaging, % of the spindles | Its seeks a second | Compacted, MB/s | Write p99 of a middling second, ms |
|---|---|---|---|---|
| As it was, in two windows | 29, 29 | 576, 586 | 4, 5 | 13, 10 |
| No spare rounds on busy spindles | 27 | 517 | 2 | 11 |
| And fast pieces wait, and the journal is kept half full | 24 | 432 | 9 | 10 |
| In order from 50% | 25 | 452 | 3 | 10 |
| And fast pieces wait | 23 | 408 | 0 | 12 |
| **The same from 65%** | **20** | 333 | 2 | 12 |
| And steps and rounds twice as long | 19 | 294 | 1 | 10 |

The last would double the memory of rounds at true size, and was not kept. A stream of over 60 MB/s still leaves at once.

**The small node set the pace of all merges.** A journal of under 4,000 slots destaged each MiB as it came, which took 47% of that spindle. It was 100% busy beside others at 80%, and over a quarter of the outputs have a piece there. In order it takes 24 to 26%.

| The quarter at 0.7 | Write p99, ms | Writes slowed for room | Slow reads after the loss, % | Spindles busy from 6 to 14 s, % |
|---|---|---|---|---|
| Before | 100 | 7,057 | 6.3 | 93 to 96 |
| With a large table, and destaging in order | 17 | 673 | 2.4 | 90 to 92 |
| The same, on a quieter machine | 14 | 792 | 1.04 | 84 to 88 |
| And substitutes keep their slots, on a still quieter one | 11 | 240 | **0.73** | 80 to 85 |

The gateway saw only 1.0% of slow reads in the second row. The others took under 10 ms by its clock and more by the client's, which is a lack of cores.

**It costs compaction in an overload.** Writes that are paced come in bursts, and 30 to 50 MB/s were then moved, about as before. A journal is also fuller on average, at 55% instead of 35, so it has less left for a burst and a start has more to destage.

## What stands in the way at 0.8

Guests need merges of 240 MB/s. After the loss they get 130 to 180, while destaging takes 24% of the spindles, repair 14 and decodes 10 to 20. **Room for writers is gone 5 s after the loss.**
The cell meets the loss with 1,900 MiB of garbage allowed, and writers wait from about 2,200 on, which is 1.5 s of their writes later. In the first 5 s merges run at less than half their rate.

From then on writers are paced, log extents shrink to a third and cost more seeks, and the backlog lasts until the repair has ended. An output stays open for 0.9 s instead of 0.3, so the spindles are only 80 to 90% busy.

| Tried at 0.8 | Result |
|---|---|
| Twice as many turns for merges, and none put off after the loss | No merge waited for a turn, ten were open instead of eight, and each took longer. They moved 160 to 190 MB/s |
| A sync or a look at the label goes ahead of other background work | An output's last put took 230 ms instead of 430, and its reads as much longer |
| A put goes to the spindle with the shortest queue | Logs gathered on one spindle and runs on the others, which were then 93% full beside 63. It was worse |
| A put's sync waits up to 250 ms for a destage's, on busy spindles | It spared at most 5% of the seeks |
| Garbage may already grow as in a repair while the node is suspect | The allowance did not change |

Half of the cell, with 28 volumes on twenty cores, ran out of room at the same moment, and had a write p99 of 3.8 s. Before its loss the worst seconds had 16 to 28 ms. It was not run without these changes.

So it takes fewer bytes or longer outputs from merges, or less garbage before the loss. The last would cost about a fifth more merging at all times, by estimate, and was not tried. The whole cell has more volumes, and so somewhat more room for garbage.

## Reads behind writes

With 70% writes and a second loss after 12 s, clients had a read p99 of 11 s, and **no read took the gateway over 0.6 s.** The writes waited for room, a client has at most 128 requests in flight, and soon all of those were writes. Its reads never left it.
Only more room or a refusal can end that. After the second loss this small cell did refuse writes, and reads were quick again.

Nodes refuse appends that cannot be queued, go on reading their connections, and count reads of flash apart. The gateway's shared budgets [did hold up others' reads](bugs/waiting-writes-held-up-others-reads.md), though these loads are too small to fill them.

## Replaced tests

Three expected failures in `gateways::shared_room` now ask for a neighbour's write as well as its read.
