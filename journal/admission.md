# One admission for each volume
<!-- Volumes: a backlog waits at its gateway, where it is dropped with its client, and status says why volumes are slow -->

A volume's requests waited in five places with five queues, and whatever had passed them lay at the nodes for seconds. When its client gave up and connected again, that work was done in vain.
Now six rules share one loop, and report their reason. A volume keeps about 0.2 s of reads and 0.1 s of writes at the nodes.
In the simulator, clients that give up every 3 s get 96% of the best rate of writes, and no fewer reads than those that wait.

## How we knew

Six greedy volumes ran beside eight steady ones on 16 simulated spindles, and twelve beside sixteen on 26 stand-ins with real processes. The greedy ones keep a fixed number of requests outstanding, which is what three times the capacity soon comes to.
Without time-outs little was wrong: nodes already share journals and spindles fairly, and throughput rose with the queue.

| Writes of 16 KiB a second, in the simulator | No time-out | 3 s | 1 s |
|---|---|---|---|
| Before. A log had up to 16 MiB in flight, which took 1.4 s | 4,272 to 4,678 | 4,495 | 2,862 |
| The window shrinks while appends take twice their unqueued time and 100 ms | 4,280 to 4,347 | 4,384, and 4,005 over 30 s | 3,475 |
| **And 50 ms** | 4,328 | 4,175 | |

The runs differ in length and in the cell's age, so only large differences count. The unqueued time is in the rule because a device whose syncs take 150 ms would otherwise get 32 slots for each.

Reads have a window too, which follows their mean time. With 400 ms, clients that gave up every 3 s had 89% of the best, and with 200 ms they lose nothing that we can see.
It is never under 160 reads, so a guest with a queue of 128 never meets it. We did not build a call that cancels reads at a node. It would have to undo the merging in the device's queue, and could save only that last fifth of a second.

## The collapse was the limit on floods

On real processes, writers that gave up every 2 s fell from 8,900 a second to 2,280. The new warning named the cause: they were held back as floods.

- A flood was a volume with 4 MiB in flight, and waiting in the gateway counted. So any backlog of small writes made one. Now time in the gateway and at journals does not count.
- Floods keep two thirds of what they moved. But their flushes counted only once the limit was in force, so guests kept about a third. Flushes now always count.

The first change alone gave 3,218 on a shared machine. With both, we ran the whole trial once on 20 cores of a quiet VM, for 10 to 13 s in each row. The start's build was not run there.

| The greedy volumes have outstanding | Their op/s | Steady read and write p99, ms |
|---|---|---|
| 96 cold reads of 8 KiB | 2,955 | 1.2, 1.9 |
| 1,536 | 5,087 | 1.1, 1.7 |
| 12,000, and give up after 2 s | 5,516 | 1.4, 2.4 |
| 48 writes of 16 KiB | 8,523 | 5.3, 9.1 |
| 1,536 | 9,015 | 4.4, 8.1 |
| 12,000, and give up after 2 s, which happened only 7 times | 9,288 | 4.9, 7.9 |
| None, in the 6 s after that | | 3.0, 4.5 |

On the shared machine the start's build had carried 8,854 reads in the third row, since spindles merge a longer queue of so little data. Its steady reads then had a p99 of 242 ms.

On that quiet VM, with the read cache off, three outside checks passed in one run each. Other work of this release has a part in that.

| | Read p99, ms | Write p99, ms | |
|---|---|---|---|
| `neighbours` | 5.2 | 8.3 | The floods wrote 260 and read 844 MiB/s. Five of the 25 seconds had a write p99 of 10 ms or more |
| `late-node`, its worst phase | 1.5 | 3.7 | |
| `all-at-once` | 17 | 12 | The longest stall was 87 ms |

## What a neighbour can still take

A greedy volume whose blocks are each read as often as a steady one's takes that volume's flash, and the steady one's misses then wait up to 300 ms. In so small a cell that happens at once, since the spindles can read all of it in half a second.
We thought of counting fewer of a backlogged volume's reads as heat. That would slow the warming of a cold cell, which is when volumes are backlogged, so it was not built.

One scenario of neighbours flipped with every change of timing. When the copy of the metadata grew, each recorder replaced its cache, and first gave itself 100 ms to save the index. Beside a flood that was too short, and quiet volumes missed for half a second.
A small index is now handed over in memory.

That scenario's reading floods must also move 40 MB/s, and five runs had 41 to 108. In the one that we looked into, a single node had five sixths of the misses and no idle spindle, while others had 10 to 27% to spare.
A miss goes only to the copy that would be promoted, so the rate follows where a few extents happen to lie. To send such misses to another copy was not built, and the scenario may still fail by chance.

## Saying so

Owners already reported each volume's slow requests by stage once a second. They now add the rule that held it longest. The leader names volumes, by cause, once the cell has missed the goal for ten seconds.
A warning for every single volume was not built, since among 3,000 some always read cold data. At first the cause was weighed by time, and one second of long waits then hid a new cause for half a minute. Each report now has the same weight.
A steady volume was also named for one slow read in a second, so it must now be five over the goal in its recent reports together.

The warning still came in a faultless, idle cell that read from its spindles, where nobody could act on it. Slow reads in a report whose p99 is under 50 ms now count for an eighth, so it takes about twenty a second in the cell.

A volume is degraded if its lineage covers a degraded extent. The leader keeps those in order of their anchors, so a list costs one look-up for each span. Stripes that only await narrowing are not counted.

## Tests

The scenarios in `slowness/backlogs.rs` are new, and were reshaped before they first passed. Reads became 256 KiB, since spindles merged small ones without limit. Steady volumes shrank from 128 blocks to 4, for the reason above.
Each load got a fresh cell, since merges began during the last of three. Their limits are as first written: 10 ms, and nine tenths.

The budgets of memory stay in front of the admission, since they decide whether a request is read from its socket at all.
