# Waiting for memory, and three rules that had stopped working
<!-- Nodes: heaps on huge pages, prefetching, gateways that never paused, loopback TCP that was still paced, and the gateway's budget for a request -->

The goals were 55 µs for an operation of `peak-from-nodes`, and half of 0.3.1's time for a real request. **Both are missed.** The changes below each take 2 to 16% off a gateway.
We had planned to do away with each request's task and allocations. The profile again said that they are not where the time is, so that was not built.

## How we measured

The machine was a 32-core AMD EPYC VM with AVX-512 and Linux 7.3, which had three or four runnable threads for each core throughout. The cells had eight cores that were mostly their own, and shared them with their load.
An operation cost up to twice what it does on a quiet machine, and equal runs differed by half. So **only the ratios mean anything.** Builds had the profile `quick`, and the later ones less optimisation in the controller and in the crate `weir`.

*Peak* is a quarter of `peak-from-nodes`, at 30,000 to 45,000 op/s. *Real* has `real-peak`'s requests, TLS, eight nodes and one gateway with 14 volumes, at 7,500 op/s. Neither lost a node.

| Method | Its noise |
|---|---|
| Restart the cell with two builds in it | Useless. The cell was still overloaded by its takeovers when the window began |
| Change one gateway and half of the nodes while they run, and compare them with the others | Under 1% for gateways, and 2% for nodes |
| Switch all processes every 120 ms under a fixed rate, and take the median ratio of 65 to 120 rounds | About 2% |

## Where a gateway waits

At the peak, 200 instructions had 48% of the time in Weir's own code. Those that we looked at follow a load: of a task's state, the next spare block, a set of read counts or a row of the table of extents.
Each object lies on a page of its own, so a miss in the cache is mostly a miss in the table of translations too.

## What each change gave

| Change | Gateways | Nodes | Load |
|---|---|---|---|
| **The heap on huge pages** | −16% | −7% | Peak |
| Prefetching the next task's state | −2.5% | None | Peak |
| Stacks of spare blocks that do not touch the blocks | Not timed. That one load was 2.3% of Weir's own code | | |
| [An encrypted GMAC](wide-ciphers.md#the-signature-of-an-encrypted-slot) | From 12% of the profile to about 7% | | Real |
| **Pausing by the streams of the whole process** | −9% | −4% | Real |
| Loopback TCP that is never paced | Not timed. Its timers were about 4% of the profile | | Real |
| Polling on a small machine, and nodes that count volumes | A lone write took 0.15 ms, where it had taken 0.26 to 0.32 | | Eight cores |

**Huge pages** had been [tried and dropped](turns.md#what-did-not-help-or-was-not-built), for gaining 0 to 3% on another VM, taking half as much memory again, and stalling loops in faults. The gain thus depends on the host.
Now no fault ever takes a huge page. The thread that returns free memory collapses each stretch of 2 MiB that is at least half resident, and splits them all when the process falls idle. So the heap at most doubles.
The figure is for collapsing every stretch, after which the gateway held 434 MB beside its sibling's 383. As built, 97% of a gateway's heap is huge and about 80% of a node's, and to collapse the rest by hand gained nothing.
Half a minute after the load, three nodes had gone from 79, 29 and 18 MB to 50, 12 and 9. While a gateway's heap was growing, the collapsing took 5% of a core.

**The gateways of `real-peak` never paused.** A crowd was twelve equally busy volumes on one thread. Those gateways have 14, on three or four threads. We saw it by counting system calls: there was no `nanosleep`, and 1.4 switches for an operation.
Ten volumes in use in a whole process are now enough. The figure is for the longest pause, at which the median read took several ms more.

**Loopback TCP was still paced.** It was given Reno once it was connected, and `ss` said Reno. But Linux goes on pacing a connection that has begun with BBR: a gateway set 1,500 timers a second for that, at 6,000 op/s.
The choice is now made before connecting, and on a listener whose address is a loopback one. Separate machines gain nothing.

**A lone writer had lost its polling,** for two reasons that we mended together. On eight cores, the four loops that poll for it are half of the machine, which ended the polling.
And a node took the pieces in its journal for streams, which were many once [logs stayed there](node-batches.md#logs-stay-in-the-journal). It now counts the volumes that call it. Polling on small machines costs a closed loop on two volumes up to a tenth more for each operation.

## What did not help

| Attempt | Result |
|---|---|
| Prefetching whatever looks like a pointer in the next task's state too | Gateways: none. Nodes: +2% |
| A node does not poll its sockets in the turns that only a commit's alarm begins | Nodes: +5% at the peak, and +2% with real requests. We had expected fewer and larger batches, and did not find out why they cost more |
| Pauses of half the length | Gateways: none. Nodes: +3%. Cores were so short that a turn often outlasted the period |
| Pauses that go on until a turn has 128 messages, and not 32 | None |
| [Encrypting TLS records out of place](wide-ciphers.md) | Slower for cold data |

These were switches of a few lines, and were not committed.

## The budget beside the floor

These are a gateway's shares, in %. The peak's are from before the changes, and the real ones from after the first five.

| | Peak | Real |
|---|---|---|
| Sending and receiving in the kernel, with its copies | 30 | 27 |
| Sleeping, waking and the rest of the kernel | 8 | 9 |
| TLS, signatures and encryption at rest | | 26 |
| Checksums, parity and copies in user space | 4 | 8 |
| **What any design with these messages and bytes has** | **42** | **70** |
| The roles' code | 44 | 19 |
| The loop, RPC and the allocator | 14 | 8 |
| Moving a growing heap to huge pages | | 3 |

So a gateway with real requests is within 1.4 times the floor for its traffic, and only fewer bytes can halve it. Flushes and merges are a third of it.
At the peak there is more room, but no function has 2% of it. [The skeleton](turns.md#the-budget-beside-the-floor) takes 19 to 23 µs there.

## Beside 0.3.1

These are ratios of the medians of three runs in turn, of 2 to 3 s, with six nodes on the eight cores. The NBD rows are a quarter of `peers/compare`, and those of NVMe/TCP are `weir bench` at random addresses. 0.3.1 was a release build, and this was not.

| Times better | NBD | NVMe/TCP | Goal |
|---|---|---|---|
| 4 KiB op/s, and for each core | **0.93, 0.78** | | 1.6 |
| Real sizes, op/s | **1.02** | | 1.7 |
| Read p99 at a fixed rate | **0.98** | | 2 |
| One volume: 4 KiB | **1.15** | **1.07** | 1.6 |
| One volume: reads of 1 MiB | **0.81** | **0.90** | 1.6 |
| One volume: writes of 1 MiB | **0.80** | **0.63** | 1.7 |
| A lone read | **0.85** | 1.31 | 1.3 |
| A lone write | 0.97 | 1.46 | 1 |

Before the last two changes the lone read had 0.61 and the lone write 0.46. That earlier build was fully optimised, and had 0.96 and 0.94 for 1 MiB. Two builds that differ only in those changes were level at that size.
A MiB written costs the gateway 1.8 to 2.1 ms in both releases, and the nodes 4.4 to 5.0 against 3.6 to 4.3. So that gap seemed to be in the nodes. [Its two causes](cost-of-small-requests.md#large-writes) were found later.

**Try next.** Optimising by a recorded profile suits code that is this flat, but the profile would have to be renewed with each change. One link for each gateway and node, in place of one for each thread, would save about a third of the sends at the peak, by our estimate.

## Under faults

With all of this, `node-faults` passed. A recorded soak with TLS and overlapping faults judged 312 million sectors, and found no wrong answer. It **did not pass:** its script insists on resuming a node that it has forgotten,
which was refused, and the cell was then not whole with that node turned away. The manual allows that refusal once no extent names the node. We did not check that none did.

## Replaced tests

| Deleted | Successor |
|---|---|
| `a_few_streams_pause_only_beside_a_crowd` | `a_few_streams_pause_only_beside_those_of_other_loops` makes the same two checks, and gives the process's count in place of a flag |
