# 1,000 machines with standbys
<!-- The aim, and how near we are: the try at eight cells on 1,000 machines as the guides deploy them, of which 500 could be had -->

## The question

Do eight cells, each with three controllers and five members of etcd, and a directory of three, start while their guests wait, lose a node and a rack, heal within their stated bounds, and give every block back?

One machine cannot answer it. What ended [the first try](connection-storms.md) was the cost of a thousand machines' connections to a controller that has one core, and only separate machines have that.
`scripts/many_cells` makes the run. It is rehearsed on one machine, and then on 64 hosts, where the machines of the controllers, etcd and the directory have a host each and the others share 21.

**Only 500 machines could be had,** so the question is answered for those: once with eight cells of half the size, and once with four of the full size. The runs and their rehearsals took 398 core-hours.

## The setting

Each machine was a VM with one core, whose traffic went through tunnels on that core. On a busy controller's machine the tunnels and the kernel took about 70% of it, so the controller had a quarter of a core.
Each cell had three machines with a controller, five with etcd, and eight racks. All others had a node in memory, a gateway without a read cache, and eight volumes of 2 MiB in their own cell. Everything used TLS, and `--rebuild-after` was 5 s.
Extents of such volumes are tiny, so a leader has far more to do for each byte than at true size.

After 35 s of load, cell 0 lost a largest node, cell 1 lost a rack with a controller and a member of etcd, and the controllers of cell 2 were paused for 8 s. What was lost was frozen for good, and its machine's gateway went on.
Then every block was read back. Last, every process of Weir and etcd was killed, all started together 5 s later, and every block was read back again by guests that were waiting from the first instant.

## The rehearsals, and what each found

The first two had etcd on the controllers' machines. The first four had 1,000 machines' processes on 64 or 88 hosts. Their shared hosts were saturated themselves, which we noticed only in the fourth, so they found causes and could show no cure.

| Run | Build | Outcome | Cause |
|---|---|---|---|
| 1 | Relays bounded, callers that have gone shed, visits paced | The directory never recovered, with no guest at all. It had 4,500 files open | Searches for other paths, we thought. The real one was found in run 7 |
| 2 | Searches and waiting calls paced | The directory recovered within 20 s. Cells changed leaders every 4 s | [An idle standby hears more nodes](bugs/busy-leader-was-replaced.md) |
| 3 | A former leader rests | 901 of 933 machines filled their volumes. Cell 0 stayed saturated | We blamed slow VMs, wrongly |
| 4 | Searches paced even if they succeed | Worse, with 68 takeovers by a fitter standby | Guests came while the directory was busy, and all asked every cell |
| 5 | A leader that answers late stays. The directory gets more time | One cell on 128 machines passed every step, and lost its leader with the rack | |
| 6 | The same | Eight cells on 500 machines passed every step. Cell 0 again had four times the others' connections at the start | |
| 7 | The same | Four cells on those machines **failed**. Cell 0 never recovered, and the directory made no volume in the others | [Every gateway reported its certificates to cell 0](bugs/slow-controller-stayed-slow.md), on new connections every 2 s |

That it was cell 0 in every run was the clue, and we passed over it for four runs. Counting the machines that each controller had connections from showed it in a minute.
The changes were not measured by themselves, so some of those before run 7 may gain less than we thought.

## Eight cells on 500 machines

This is one run of e888aaf1, built without optimisation across crates, at 200 op/s of 4 KiB for each machine. The times are for half, 90% and all of a cell's machines.

|  | Cell 0 | Cell 1 | Cell 2 | Cell 3 | Cell 4 | Cell 5 | Cell 6 | Cell 7 | Directory |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Nodes | 55 | 54 | 54 | 54 | 54 | 54 | 54 | 54 |  |
| Volumes made after, in s | 8 | 8 | 8 | 8 | 8 | 8 | 8 | 8 |  |
| fill: machines with every answer | 55 | 54 | 54 | 54 | 54 | 54 | 54 | 54 |  |
| fill: half, 90% and all done, in s | 2, 3, 4 | 6, 9, 10 | 1, 2, 2 | 2, 3, 4 | 2, 3, 4 | 2, 3, 4 | 2, 3, 3 | 3, 5, 6 |  |
| load: machines with every answer | 55 | 54 | 54 | 54 | 54 | 54 | 54 | 54 |  |
| load: half, 90% and all done, in s | 100, 100, 100 | 100, 101, 101 | 100, 100, 100 | 100, 100, 100 | 100, 100, 100 | 100, 100, 100 | 100, 100, 100 | 100, 100, 100 |  |
| verify: machines with every answer | 55 | 54 | 54 | 54 | 54 | 54 | 54 | 54 |  |
| verify: half, 90% and all done, in s | 4, 4, 5 | 4, 5, 7 | 3, 4, 5 | 4, 5, 5 | 5, 5, 8 | 4, 5, 6 | 4, 4, 5 | 4, 5, 5 |  |
| blackout: machines with every answer | 55 | 54 | 54 | 54 | 54 | 54 | 54 | 54 |  |
| blackout: half, 90% and all done, in s | 9, 10, 10 | 9, 10, 11 | 9, 9, 10 | 10, 11, 11 | 10, 11, 12 | 10, 10, 11 | 9, 10, 10 | 9, 9, 10 |  |
| Op/s and slow reads before the faults | 10964, 10.7% | 10766, 10.6% | 10792, 2.7% | 10771, 6.3% | 10775, 7.3% | 10785, 11.2% | 10794, 8.3% | 10784, 7.8% |  |
| Op/s and slow reads from the faults | 11009, 12.2% | 10821, 20.7% | 10818, 3.6% | 10802, 6.6% | 10789, 11.0% | 10799, 10.9% | 10818, 9.6% | 10763, 8.2% |  |
| Longest stall, in s | 0.5 | 1.5 | 0.5 | 0.4 | 0.7 | 0.7 | 0.6 | 0.6 |  |
| Wrong answers | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |  |
| The leader's cores before the faults | 0.24 | 0.18 | 0.22 | 0.23 | 0.23 | 0.22 | 0.23 | 0.20 | 0.02 |
| Most files open in one | 561 | 617 | 496 | 522 | 533 | 511 | 506 | 530 | 950 |
| Most nodes not up | 1 | 7 | 0 | 0 | 0 | 0 | 0 | 0 |  |
| Most MiB degraded | 162 | 667 |  |  |  |  |  |  |  |
| Whole after the fault, and as first stated, in s | 7, 12 | 13, 22 |  |  |  |  |  |  |  |

Before the faults, nodes and gateways took 780 µs for each of 86429 op/s.

No leader changed but at the blackout. Run 6, on other VMs, had 0.8 to 5.3% of slow reads before the faults, and 635 µs for an operation. We ran no echo beside either, so we cannot say whether the VMs or the fixes between them made the difference.

## Four cells on 500 machines

This came just before, on the same machines and build, at 150 op/s for each.

|  | Cell 0 | Cell 1 | Cell 2 | Cell 3 | Directory |
| --- | --- | --- | --- | --- | --- |
| Nodes | 117 | 116 | 116 | 116 |  |
| Volumes made after, in s | 14 | 14 | 14 | 15 |  |
| fill: machines with every answer | 117 | 116 | 116 | 116 |  |
| fill: half, 90% and all done, in s | 5, 14, 21 | 7, 14, 16 | 10, 35, 63 | 12, 23, 35 |  |
| load: machines with every answer | 117 | 116 | 116 | 116 |  |
| load: half, 90% and all done, in s | 102, 102, 103 | 101, 102, 106 | 101, 101, 102 | 102, 102, 102 |  |
| verify: machines with every answer | 117 | 116 | 116 | 116 |  |
| verify: half, 90% and all done, in s | 9, 10, 11 | 8, 9, 13 | 6, 7, 11 | 6, 7, 8 |  |
| blackout: machines with every answer | 117 | 116 | 116 | 116 |  |
| blackout: half, 90% and all done, in s | 17, 18, 19 | 23, 32, 38 | 13, 15, 16 | 12, 17, 18 |  |
| Op/s and slow reads before the faults | 17627, 7.8% | 17375, 5.8% | 17389, 6.8% | 17391, 6.0% |  |
| Op/s and slow reads from the faults | 17534, 9.6% | 17380, 62.1% | 17401, 9.9% | 17367, 4.4% |  |
| Longest stall, in s | 10.8 | 6.2 | 1.6 | 1.1 |  |
| Wrong answers | 0 | 0 | 0 | 0 |  |
| The leader's cores before the faults | 0.24 | 0.26 | 0.28 | 0.24 | 0.02 |
| Most files open in one | 1467 | 1520 | 1318 | 1400 | 1156 |
| Most nodes not up | 117 | 15 | 0 | 0 |  |
| Most MiB degraded | 3369 |  |  |  |  |
| Whole after the fault, and as first stated, in s | 43, 69 |  |  |  |  |

Before the faults, nodes and gateways took 933 µs for each of 69782 op/s.

**Every request was answered rightly, but the bounds are not shown.** The leaders' machines had no idle time. After the rack's loss, status gave no answer within the 8 s that the script allows, for 94 s, and the cell was whole by then.
In cell 0 it first answered 32 s after the fault, and that cell was whole too. The 43 and 69 s in the table are of a needless failover just afterwards, in which all nodes were suspect for a moment. There were 13 such takeovers in all.

## What is open

- A cell of the full size is too much for a leader with a quarter of a core, after a fault. It serves, and recovers by itself, but status is late and leaders still change needlessly.
- Eight cells of the full size have run only on shared hosts, and never passed there.
- A gateway joins a second cell when it starts, which nearly doubles the leaders' renewals for two minutes.
- Every node makes a new connection to each controller every 4 s, to find a wrong MTU.
- After these runs, [a leader that no node reaches](bugs/busy-leader-was-replaced.md#what-the-first-fix-broke) gives way at once again, and a node repeats a late heartbeat. Neither has run on many machines.
