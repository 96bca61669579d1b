# Small requests
<!-- Nodes: the processor time of a 4 KiB request, and much that did not lessen it -->

The processor time of a 4 KiB request had grown by up to 8%.
We compared builds side by side on the same cores, and won back a part of it in the cache and the allocator.
Most attempts gained nothing, and are listed here.

**The problem.** Op/s at 4 KiB fell by 2 to 8% between 1719e7a and f675588. The main job at half rate wants more processor time than
slower machines have, and a lone read is short of its goal.

**The tests.** *Closed* is `peers/compare`'s mixed load on half its cluster. *Peak* is a quarter of `peak` at half rate: 16 nodes, two gateways and
37,500 op/s. The machine was very busy, and one binary's cost varied by a fifth from minute to minute. So two clusters ran **at the same time on
the same cores**, for rounds of 4 s, and the figure is the ratio of their gateways' and nodes' processor time for an operation. Other attempts
were switched on and off within one run. The VM has no counters of instructions.

## The loss

In turn, on the whole of `compare`'s cluster, the median of eight runs was 326,500 op/s before and 306,600 after. The profiles differed in two places:

- **Evicting the coldest of 64** (a5e26e9). Drawing went from 1.2 to 3.8% of a node. Each draw waited for memory before the next began.
- **Packed layouts** (3d4eb0a) take about 1.2% of a gateway. That cost stays.

They account for about half of the loss. No other function's share rose by as much as 1%, but for the kernel's.

## What was kept

| | Result |
|---|---|
| Locate all 64 runs, and then fetch them | Sampling fell from 4.3 to 2.3% of a node. It chooses the same victims |
| Stacks of spare blocks before mimalloc, on a role's thread | Its hottest function fell from 3.2 to 0.4% of a node, and from 2.0 to 0.2% of a gateway. Some of those cache misses only moved. It costs a process 1 MiB |
| Nap without the C library, whose two functions were 0.9% of a node | Not measured by itself |

| All three, against the build before | |
|---|---|
| Closed: processor time, eight rounds | 0.95 to 0.99, median 0.98 |
| Closed: op/s | 101,400 against 95,800 |
| Closed, against 1719e7a: processor time, and op/s | 0.98; 111,900 against 111,200 |
| Peak: processor time, ten rounds | 0.96 to 0.99, median 0.98, of 91 µs |
| One read, median of ten runs in turn | 113 against 121 µs, which is within the noise |
| Sequential reads, and writes, MiB/s | 1,690 against 1,718; 786 against 747 |

**The stacks were taken out again** (f76cf1a, removed in 9004a00). All three changes together saved 2%, and the stacks were a hundred lines of unsafe code under
every buffer of a block store. The figures above include them. They have since [come back](cache-misses.md).

**Found on the way:** after a burst an idle node kept 21 MiB, against 12 at 1719e7a and a goal of 20. The memory was free, but mimalloc looks
for what it can return only when more is freed. A thread now has it look every 2 s, and the node keeps 15 to 16 MiB.

## What was not

| Attempt | Result |
|---|---|
| Stop sampling at a run as cold as the last victim | 3.1% of a node, against 3.8 |
| Locate draws without branches, and nothing else | No gain: 4.3%. It is kept as a part of the above |
| Search packed tables without branches, and unpack only what a read needs | 1.14% of a gateway, against 1.10 |
| Fat LTO with one codegen unit | Peak: 0.98 to 1.00. Not worth a build of many minutes |
| The program's text on huge pages | No gain, in turn |
| Heaps on huge pages, and never returned | Peak: 0.96, where it was 1.03 without. Nodes held 44 to 105 MiB in place of 9 to 22 |
| The same, returned 2 MiB at a time | Peak: gateways 0.92, nodes 0.98. A gateway held 206 MiB in place of 112, and a node 15 to 48 in place of 7 to 27 |
| The same, returned as now; or only dense stretches made huge | Returning splits most of the pages again. Not separable from the noise |
| Never return memory | About 2%, in one run |
| Nodes' turns 600 µs apart, not 300 | Peak: nodes 53 µs for 62, with 0.64 wake-ups an operation for 0.93. But a read takes 0.4 ms longer, and a miss has none to spare |
| Space turns further apart only while naps end late | Nodes 58 µs for 62 when short of cores. Read p99 was 10 ms for 18 in one run, and 16 for 10 in another |
| Ask the scheduler for short slices, for gateways or nodes or both | 1 to 7% more processor time, and no steady gain in p99 |
| Yield while polling for a lone client | One read 136 µs, against 118 |

## Where the time is

**At the peak** a node is woken about once for each operation, since a message wakes it and so does the end of its flash access. Sleeping and waking
is 28% of its time, files are 21%, and sockets 15%. A gateway spends 36% in sockets. The rest is flat, and it is mostly misses of the cache and of
the TLB, which cost 50 to 100 ns each on these VMs. We had expected a few per cent from each of several causes, and found about one.

**A lone read** took 130 µs while it was traced. The client had 44 of them. The gateway's two sends took 33, each of which wakes a core. The node
took 29 to wake and 23 to answer. Only a node that polls would save much, and a volume's reads go to all of them.

**What to try next.** Rings in shared memory between roles on one machine would remove socket calls that are 15% of the time at the peak, but do
nothing for a real cluster. Huge pages would give a gateway 8%, if its long-lived state had a heap apart from its buffers.
