# What small requests still cost, why large writes had slowed, and a stall on four nodes
<!-- Nodes: the budget of `peak-from-nodes`, records that were logged in every segment, pauses and lending as they are, and the two causes of slower large writes -->

The aim was that `peak-from-nodes` carries its 300,000 op/s at 55 µs each. **It is missed, and no change here comes near it.** Two causes of slower large writes are mended, but [not all of the gap](#beside-031). The stall is mended.

## How we measured

The machine was a 32-core AMD EPYC VM with AVX-512 and Linux 7.3. The cells and their load had 9 to 12 of its cores, while compilers kept the others full. An operation cost up to half more than on a quiet machine, so **only the ratios mean anything.**
The builds had the profile `quick`, with optimisation inside each crate. The read cache was off, the roles used TCP, and the files were on tmpfs.

| Cell | What it has | Load |
|---|---|---|
| *Peak* | 14 nodes of the scenario's sizes, 5 gateways and 675 volumes | 50,000 to 67,000 op/s of 4 KiB. The last is as many for each node as in the whole |
| *Real* | 7 nodes, 2 gateways, 24 volumes and TLS | `real-peak`'s mix |
| *Stream* | 6 nodes without throttles | One volume, with writes of 1 MiB at depth 8 |

Switches were changed in a running cell every 2 s, in random order, and each row is the median of six or seven windows. Equal rows differ by about 2%.
A copy with 39 nodes had the whole's calls for each link, but its nodes were mostly woken for one message, and it carried under 60,000 op/s. We dropped it.

## The budget of a small request

This is *Peak* at 67,000 op/s, which was all that nine cores carried, before the changes. It took 105 µs an operation.

| Share of all the time, % | Nodes | Gateways | Controller |
|---|---|---|---|
| Sending and receiving, in the kernel | 7.3 | 14.1 | 0.4 |
| Reads of flash for clients | 2.6 | | |
| Writing frames, destaging and filling the cache, with the helpers' part | 10.7 | | |
| Sleeping and polling | 2.3 | 1.4 | |
| Planning, encoding and applying commits | 7.6 | | |
| The rest of Weir's own code | 23.2 | 24.9 | 5.5 |
| **Together** | **53.7** | **40.4** | **5.9** |

**Pauses batch well once cores are short.** The nodes then made 2.6 system calls for an operation: 1.1 reads and 0.5 writes of files, 0.3 sends, 0.3 receives and 0.2 polls. All loops together were switched out 0.17 times.
At 40,000 op/s that was 0.45 times, and an operation took 153 µs. So the overloaded scenario's 92 µs already have all that batches can give, and a run that passed would have less.

**The floor.** The first four rows are 39% of the time, or 36 of those 92 µs, and any design with these messages and bytes has them. For 55 µs Weir's own code would have to take a third of what it does, and no function of it has 2%.
A pass needs more than the rate: the read p99 was 20 ms with the cores 87% busy, and 10 to 17 ms at 68%. That leaves about 60 µs an operation beside the load's own cores.

**Flash gets seven bytes for each that is written.** We traced the nodes' calls for a second in which guests wrote 74 MiB.

| Where | Writes | MiB | For each byte |
|---|---|---|---|
| The journal: three copies, and the frames' headers, padding and moved slots | 6,400 | 345 | 4.7 |
| Receipts and twins | 6,300 | 38 | 0.5 |
| The cache | 14,600 | 120 | 1.6 |

Nine in ten of the cache's writes are of one slot, into a hole that an overwrite has left. Each first reads the two pages that it shares with its neighbours.

## Records that were logged in every segment

The scenario's journals are so small that their segments' summaries do not fit. Such a segment has its open pieces' records [logged again](one-durable-step.md), so that no lost frame hides a piece.
But each repetition was repeated in turn, until the table had the record up to 3 s later. A large node closes 50 segments a second.

We had the journal note when two segments in use have the same record, and log it again only once one of them is freed. The commit is called "Repeat an open piece's record in two segments, and not in every one".

| | Before | After |
|---|---|---|
| The catalog's and the store's own code, % of a node's time, with both builds in one cell | 10.0 | 7.9 |
| The journal's bytes for each that guests wrote | 4.7 | 4.6 |

That is about 1% of the whole, since the lengths of the pieces that have slots in a segment are still logged after it, each with its record. Segments at true size, and most of `real-peak`'s, have summaries and would gain nothing.
**It was reverted,** as too little for more state in the code that notices rot. Its test of lost frames was kept.

## What did not help

| Switch, on *Peak* at 50,000 op/s and nine cores | µs | Switches for an operation | Read and write p99, ms |
|---|---|---|---|
| None | 136 | 0.40 | 21, 27 |
| A commit ends a pause no sooner than half-way | 140 | 0.39 | 21, 29 |
| A commit never ends a pause | 137 | 0.34 | 21, 27 |
| That, and nodes with a trickle pause too | 137 | 0.35 | 20, 28 |
| That without the trickle, and pauses of 1 ms | 140 | 0.42 | 26, 33 |
| Pauses of 2 ms | 134 | 0.35 | 20, 25 |

We guessed that the cache's lone writes were of blocks that nobody had read, and kept those out of a cache that is over three quarters full while they are out of favour.
Its writes fell only from 15,800 a second to 13,900, and the time not at all. A trace then showed that three quarters of the rest carry the heat of blocks that are rewritten or moved. The rule was not kept.
**Try next** to give those whole free runs, which needs an eviction that minds addresses. By the profile that could save 4%.

These were switches of a few lines, and were not committed.

## Earlier pauses, and lending

| Pauses begin, and are longest, at | *Real* at 9,000 op/s, 60% busy: µs | Slow reads, % | At 14,000, 70% busy: µs | Slow reads, % |
|---|---|---|---|---|
| **65 and 80% of the cores** | 670 | 0.43 | 475 | 0.43 |
| 45 and 80% | 633 | 0.46 | 518 | 4.15 |
| 45 and 60% | 595 | 0.61 | | |
| 35 and 60%, half as long | 632 | 0.64 | | |
| 65 and 80%, and threads are added up to 95% and not 60% | | | 484 | 1.09 |

Earlier pauses do save 11%, but only where cores are idle anyway, and more reads are slow. Slow reads are what `real-peak` fails by, so **the thresholds stay.** Merges came and went during the second series, which makes its rows rough.

**Lending stays as it is too,** on thin evidence. No node's loop was over half busy here, so the last row tried only the gateways' side of that rule. In `real-peak` a loop reaches the 80% at which it would lend
only at 0.7 of the rate, where the machine is 81% busy and a fifth of the reads are slow. A hand-over costs two wake-ups more, which that machine cannot spare.

## Large writes

We had looked in the nodes, but the larger cause was in the gateway. From 60% of the cores on, its loop kept transfers of up to 2 MiB to itself. That saves a busy gateway some time, but a lone stream then waits for its three copies to be sent in turn.
One stream fills 60% of a machine with 8 or 12 cores, which is why a larger one had never shown it. A gateway with under ten streams now hands off until the machine is 80% busy.

The nodes' extra time was the [move of their heaps to huge pages](waiting-for-memory.md). A node that wakes up to a stream spent its first 8 s copying buffers that gain nothing by it, and each short benchmark began so.
The copies may now take a 32nd of the process's time outside the kernel, of which a stream has little.

| *Stream*, MiB/s | Three runs of 4 s in turn | Medians of six windows in one cell |
|---|---|---|
| 0.3.1 | 873, 872, 923 | |
| Before | 758, 742, 834 | |
| With the bound on the copies | 769, 812, 844 | 816 |
| And with the hand-off | | **920** |

Reads of 1 MiB kept under half of the cores busy, and did not change.

## Beside 0.3.1

Both were release builds, of 1f80aa91 and 0d27416d. The NBD columns are `peers/compare` on twelve cores, in **two pairs of runs** where it makes three, for lack of time. Each pair had new cells.
NVMe/TCP is `weir bench` at random addresses, on one volume and six nodes, as the ratio of the medians of three runs in turn. Its column had twenty cores that other work kept **full**, and equal runs differed up to twofold.

| | 0.3.1 | 0.4.0 | Times better | Goal | NVMe/TCP on a full machine |
|---|---|---|---|---|---|
| 4 KiB, thousands of op/s | 204, 225 | 158, 175 | **0.77, 0.78** | 1.6 | |
| The same, for each core | 23.4, 24.9 | 20.8, 24.3 | **0.89, 0.97** | 1.6 | |
| Real sizes, thousands of op/s | 83, 84 | 75, 102 | **0.90, 1.21** | 1.7 | |
| Read p99 at 100,000 op/s, ms | 7.0, 5.4 | 7.2, 10.5 | **0.97, 0.52** | 2 | |
| One volume: 4 KiB, thousands of op/s | 70, 94 | 92, 49 | **1.31, 0.52** | 1.6 | 0.89 |
| One volume: reads of 1 MiB, MiB/s | 1,645, 1,728 | 1,629, 1,815 | **0.99, 1.05** | 1.6 | 0.82 |
| One volume: writes of 1 MiB, MiB/s | 1,195, 1,387 | 1,172, 677 | **0.98, 0.49** | 1.7 | 0.58 |
| A lone read, ms | 0.118, 0.106 | 0.136, 0.115 | **0.87, 0.92** | 1.3 | 0.63 |
| A lone write, ms | 0.106, 0.089 | 0.109, 0.152 | 0.97, **0.59** | 1 | 0.51 |

So no goal is met in both pairs, and eight busy volumes get a fifth less than in 0.3.1, on seven eighths of the cores or less. That has not been traced.
Nor has the second pair's fall in every load of one volume that writes. Flushes and merges after the earlier loads may be its cause, or the machine's other work.
On a full machine this release by design neither polls nor hands off a lone stream's sends, which may explain the last column.

**Large writes are thus only partly mended.** On the twelve free cores, NVMe/TCP at random addresses wrote 914, 851 and 792 MiB/s against 1,127, 1,172 and 1,091, which is 0.76. It had been 0.63.
*Stream* writes in order. Random writes may leave more to flush and merge, which is the next thing to look at.

**The goals beside the floor.** The skeleton, which has these messages and no logic, did 2.0 times 0.3.1's small requests and 1.7 times its real sizes. So those goals leave Weir's own code a fifth of the time and none of it, where it takes over half and about a third.
The skeleton's p99 was 1.3 times better, its reads of 1 MiB 1.1 times and its writes 1.0 times, so nothing shows those three goals to be possible. Two thirds of a stream's time here is the kernel's sockets and files.
No floor excuses the lone read, or one volume's small requests.

## The stall on four nodes

A closed loop on four nodes [had stalled for 2 s](reads-on-borrowed-threads.md#one-node) when one was killed. Of four plain kills, two stalled it for under 0.2 s and two for under 1 s. With 20 ms added to another node's disks, the first kill stalled it for 1.6 s.

The log asked the controller to avoid both nodes, which three copies cannot. The controller then ignored the whole list, and kept choosing the dead node until it missed its heartbeats.
A gateway now names the worst nodes first, and the controller avoids as many of the first as it can. No message has changed.
In three further kills, each in a new cell with that slow node, the longest stall was 383, 772 and 968 ms before, and 132, 182 and 194 ms after. `a_log_that_needs_a_late_node_or_a_dead_one_takes_the_late_one` has the scene, and waits 552 ms without the change.

## Replaced tests

| Test | Successor |
|---|---|
| `hundreds_of_trickling_pieces_leave_the_spindles_mostly_to_readers` held one seed to a share of 0.33 | It holds the mean of four seeds to that. Three seeds of twelve had failed both with and without the change to records, with means of 0.328 and 0.327. An independent check found it as strict about the mean |

`an_overload_of_cold_reads_keeps_its_throughput_and_spares_steady_guests` also depends on its seed, and is unchanged. It carried 89% where it asks for 90 with one of four other seeds, and with two of five beside the change to records.
