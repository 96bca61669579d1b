# Cache misses, and who gets the core
<!-- Nodes: warm memory, nodes that do not preempt their gateways, and where the goals for speed stand -->

A request costs four times as much under the main job as in a closed loop on a few volumes. The difference is waking up, and waiting for memory.
Loops now reuse the memory that they freed last and prefetch the next task, and a busy node no longer preempts the gateway that woke it.
Together that saves about 5% and takes a quarter off the p99. The goals for the main job's median and for operations per core are still missed.

Figures are from an 8-core AMD EPYC VM that ran nothing else, with files on tmpfs. It ran **a quarter of each cluster at a quarter of its rate,** and the load too,
with no failure. Its host had other tenants: the same binary's cost varied by a fifth, and for a few minutes by far more. Those minutes are left out.

## Where the time goes

At half of the main job's rate, a request costs a gateway 62 µs, the nodes 72 and the load 33. In `peers/compare`'s closed loop it is 10, 12 and 3.

| Share of the role's time | Gateway | Nodes |
|---|---|---|
| Sending and receiving, with the waking of the peer | 40% | 14% |
| Going to sleep and coming back | 4 to 12% | 4 to 12% |
| Files | | 16% |
| The allocator | 6% | 12% |

The rest is flat. In most functions the hottest instruction is the first to touch some object, even one as small and as much used as the table of tasks.
Nearly half of the allocator's time was one load, of the next free block. We looked for needless requests to files, and found none: for each operation the nodes
make 0.69 reads for clients, 0.35 commits, and 0.35 reads and writes for the cache and for destaging.

**The median is time in the kernel's run queues, and not the pauses.** With no pauses at all it stayed at 2.9 ms. Threads waited for a core for 1.7 times as long as
they ran, while a sixth of the machine was idle.

## Memory

Each attempt was switched on and off every 160 ms within one run of 30 s. These are the medians of the ratios of processor time.

| At half of the main job's rate | Gateway | Nodes | |
|---|---|---|---|
| Stacks of spare blocks before mimalloc | 0.994 | 0.973 | kept |
| Prefetching the next task's state | 0.967 | 0.991 | kept |
| mimalloc's plain entry point in place of its aligned one | 0.998 | 1.001 | |
| Not copying a small append out of the socket's buffer | 1.003 | 0.999 | |
| All four | 0.971 | 0.956 | |
| Heaps on huge pages (before and after, not switched) | about 1.0 | about 0.97 | a node then holds half as much again |

The stacks had been [built and removed before](small-requests.md), for a gain of 2% that could hardly be measured. In the closed loop they save the nodes 3 to 9%, so they are back, for every loop.
A loop frees its spares each second, because each could keep a page in memory. Idle nodes were no larger than 5a1a03f's.

## Preemption

Linux wakes the receiver of a message on the sender's core, expecting the sender to sleep. A gateway does not, and each node that it woke interrupted its turn.
That holds wherever a node shares a machine with a gateway. On a machine of its own, a node has nobody to preempt, and nothing changes.

| | Nodes preempt | Nodes run as `SCHED_BATCH` |
|---|---|---|
| The main job: nodes' µs | 69.8, 72.3, 70.3 | 68.0, 69.6, 66.8 |
| and read p99, ms | 14.7, 14.1, 13.7 | 9.3, 12.2, 9.0 |
| `one-gateway`: read median and p99, ms | 0.39, 1.9; 0.37, 1.8 | 0.30, 1.3 |
| The same at 10,000 op/s, beside 4 threads that only spin | 0.31, 1.9 | **0.36, 2.7** |
| and beside 8 | 1.1, 27 | **1.8**, 11 |
| The closed loop on two volumes, op/s | 143,000, 143,000 | **117,000, 127,000** |

So a node gives up preempting only while it serves many streams. Doing the same to gateways gained nothing more, and would have them wait for their guests.

**What did not help:** a higher priority for gateways, which cost them a tenth more; shorter or longer slices; and alternating short pauses, for flash, with long ones.
Two shards for each gateway in place of three or four saved it 8%, and one shard 20%, but with one the p99 rose. The rules for splitting were left alone.

## Where the goals stand

| A quarter of | Before | After | Goal |
|---|---|---|---|
| `one-gateway`: read p99 on fresh clusters, in turn, ms | 1.38, 1.38 | 1.06, 0.99 | 5 |
| `peak` at 0.75: reads over 10 ms | 28 to 66% | 3.1%, 0.7% | 1% |
| `peak` at 0.5: median read, ms | 2.3 to 3.1 | 2.1 | **1** |

The rows of `peak` were not taken in turn, and owe much to the host: with the same changes switched on by hand, earlier runs at 0.75 had 8 to 45% slow. The first two runs of `one-gateway` on the new VM, before the changes,
had a p99 of 5.6 and 8.8 ms, with seconds of up to 400. Half of the pool's time then went on pages that the VM had never touched, so a cold VM may still fail it. **Neither scenario was run whole on a quiet machine.**

| A quarter of `peers/compare`, medians of three in turn | 5a1a03f | Now | Ratio | Goal |
|---|---|---|---|---|
| Op/s | 160,000 | 189,000 | 1.18 | 1 |
| µs for an operation | 25.2 | 21.7 | **1.16** | 1.3 |
| Read p99 at a steady rate, ms | 1.15 | 0.66 | **1.7** | 2 |
| One read, and one write, ms | 0.097, 0.140 | 0.101, 0.138 | 0.96, 1.01 | 1 |
| One volume, op/s | 106,000 | 113,000 | 1.07 | 1 |
| Sequential reads, MiB/s | 1,883 | 1,726 | **0.92** | 1.3 |
| Sequential writes, MiB/s | 869 | 1,207 | **1.39** | 1.8 |

On the whole cluster and 16 cores, writes ran at 1,830 MiB/s against 1,550, and the load's one thread was then full. Reads of a volume that is not fragmented ran at 2,700 to 3,070 MiB/s against 2,700.

**Gaps.** For a volume that random writes had fragmented, nodes read 2.5 bytes for each that was wanted, because they read across gaps to save seeks that the device did not have.
The scheduler and `Gather` now do that only until a device has shown quick reads. Later, on 8 cores of a busy VM, with both changes and without:

| Four nodes, three runs in turn | MiB/s | Bytes read for each that was wanted | Nodes' µs for a MiB |
|---|---|---|---|
| Without | 2,277 to 2,553 | 1.2 to 1.4 | 1,145 to 1,442 |
| With | 2,647 to 2,861 | 1.04 to 1.16 | 1,037 to 1,139 |
| 5a1a03f | 2,945 to 3,102 | 1.05 to 1.26 | 1,145 to 1,218 |

So on few nodes such reads are **still a tenth slower than 5a1a03f's.** A node now reads and checks on its one loop, which is probably the bound there.

**Try next.** A request's way through a gateway touches some thirty objects, each behind a pointer of its own. Putting the fields that it needs side by side might save a tenth.
A cache whose slots began on pages would not have to read before it writes. Neither would bring the median under 1 ms on a machine that is this full.
