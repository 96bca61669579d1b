# What reads wait for after a node's loss
<!-- Nodes: the slow reads after the main job's loss, traced one by one. Most waited for processors, and not for decodes -->

[`real-peak`](real-peak.md) had 5 to 11% of slow reads in the 5 s after its loss, at any rate, where the simulator had 3% for one second. Nine tenths of their *time* was in decoding, so we looked there.
**By their *number*, which is what the scenario counts, most waited for a processor.** The simulator charges nothing for those, and that is most of the gap. We mended four things. The whole scenario still failed at 0.35 of its rate.

## How it was traced

A trial build wrote a line for each slow request, with its stages and each miss, hedge, wait and decode that it had met. Nodes wrote one for each call to rewarm, and each spindle's time by class. `perf` sampled
the seconds around the loss. That code is not kept. All builds have the profile `quick`, and each figure is from one run unless more are given.

A *quarter* is the scenario with 12 nodes, 25 spindles, 14 volumes and a quarter of the rate, on 12 cores of a shared machine. Its spindles have the load of the whole at 0.5, and it was watched for 32 s from the loss.
The *whole* ran on VMs with 32 cores. Its cell was aged at 0.5 or 0.6 of the rate, and the last read-back was left out.

## What was not the cause

| Guess | What the trace showed |
|---|---|
| Gateways learn late of the death | Most threads knew within 10 ms, and nearly all within 80. The few that had to wait for silence began to rewarm after 0.3 to 0.45 s |
| The same blocks are decoded again and again | Of 129 slow reads of hot blocks that were decoded in half a second, no two had the same 128 KiB. Substitutes refused under a tenth of what clients had waited for in the first seconds |
| Many readers wait for one hot decode | They were 3 to 5% of the slow reads in the first second, and hardly any later |
| A decode has one straggler | From 1 s on the median took 25 to 32 ms, which is about what the slowest of four spindles should. It is slow whichever four are asked |
| Heat is lost on the way | Hot blocks of new extents and of the log were 2 to 4% of the slow reads that gateways saw |

## What was changed

The changes were measured together, so each row gives the figure that only its own change can have moved. The old build ran twice, and both times the machine was busier than for the new one.

| Cause | Change | Before | After |
|---|---|---|---|
| **Nodes first call each other after a loss,** twice for each pair and direction, and each handshake checks two signatures on a loop. The keys were meant to be P-256, and the library's default had made them P-384 | New keys are P-256 | The curve took about 0.8 of a core for 0.4 s, among 11 nodes. In the first quarter of a second 544 and 394 reads were slow without a spindle | Its largest function is a quarter of a core for 0.15 s, among 15 nodes. 126 such reads |
| **Hurried merges left clients 15% of a spindle, and rewarming 2%.** That share was meant against a backup, and holds in any crowded cell | It yields to clients and rewarming for 4 s of a spindle's time, which they then earn back | From 2 to 5 s the median decode for a client took 150 to 280 ms, and a tenth over 370 to 970. Gateways gave up on some, and decoded them again | 23 ms, and a tenth over 80 to 90 |
| **Nearly every stretch was decoded twice,** for its hot slots and later for its warm ones | The warm ones are planned while the hottest are fetched, and go along | The two plans had 754 and 688 stretches, or 810 and 706. From 2 to 10 s clients had 94 and 106 slow decodes of warm blocks | 68. The last thread ended after 13 s, and not 16 |
| A merge's reads of a lost piece were decoded on the volume's thread, and a plan held that thread for 32 leaves | The first is handed off, and the second yields after 8 | | Not measured |

The quarter went from 2.5 and 3.2% of slow reads after the loss to 0.77%. Much of that is the quieter machine: before the loss it had 0.49 and 0.73%, and then 0.23.

## What is left

| The whole, at | Slow reads before the loss, and after, % | Write p99, ms | Busy cores before, and in the repair, with the load's own |
|---|---|---|---|
| 0.4 | 0.60, **2.45** | **22** | 22.3, 24.1 |
| 0.35 | 0.28, **1.55** | 17 | 20.1, 22.4 |

At 0.4 the 50 s from the loss may have 10,600 slow reads, and had 26,000:

| Cause | Reads |
|---|---|
| Misses, which are [near their floor](misses-at-peak.md) | 4,500 |
| Decodes for a client, nearly all of a block's first read since the loss | 1,600 |
| Hedges and waits in the first half second, when the cores are full of plans, handshakes and the dead process's end | 600 |
| 10 to 20 ms in a gateway with no spindle, and the rest | 5,100 |
| Under 10 ms by the gateway's clock, and over it by the client's | 14,000 |

So spindles and decodes take about two thirds of the budget, and the rest must come from processors that are not full. **From about 23 busy cores of 32 on, reads of 11 to 13 ms outnumber all others.**
Rewarming and the merges that follow a loss add three to four cores for 5 s, and repair adds two for 25. The worst seconds were those in which merges had 28 to 37 spindles, against 17 before.
[More room for garbage](logs-on-flash.md) is meant to remove that surge, and none of these runs had it.

## What failed

| Trial | Slow reads, % | Verdict |
|---|---|---|
| As it is, in two windows of 9 s at 0.5 with no loss and with merges | 4.0, 1.0 | Windows differ more than the settings do |
| Pauses that reach their longest at 95% of the cores, and not 80% | 1.7 | |
| No pauses below 82% | 1.6, 1.8 | It takes two more cores, and the write p99 was 24 and 33 ms against 29 and 16 |
| Pauses of 0.4 ms from 60% on, which grow only from 82% | 2.3, 1.5 | |
| That, with helpers under the usual policy | 1.7, 3.2 | The write p99 was 34 and 48 ms |
| That, and with the usual time slice too | 1.4, 2.0 | |
| Those short pauses, and only the usual time slice | 1.0 | The best, so it was given the loss at 0.4: 2.1% against 2.45, and a write p99 of 30 ms against 22 |
| Rewarming slows down with the pressure on the cores, after 0.7 s | 1.86 at 0.35, against 1.55 | Merges took what it left |
| For 20 s after a loss, merges read only 1.5 to 4 bytes for each that is written | 1.59 at 0.35 | The first 6 s had 4,700 slow reads against 8,300, and the repair had as many more. That cell was also a core busier before its loss |

None was kept. The last deserves another run, together with a repair that yields to full cores.

## The other outside checks

These ran on 12 cores of a machine whose other 20 were overloaded, with the changes above and without the read cache. Each ran once, and `flash-classes` twice. `long-rebuild` and `all-at-once` did not run.

| Check | Result |
|---|---|
| `replay` | Passes on all three traces, with 0.89, 0.94 and 0.18 times the yardstick's slow reads |
| `neighbours` | Passes, with a write p99 of 7.9 ms |
| `flash-classes` | **Fails** with 5.9% after the loss in a release build, and 0.95% before it. The first run had 5% before it too. Slow reads go on after the healing |
| `quarter-peak` | **Fails** with 1.2% before the loss, 7.0% in the next 20 s and 1.2% after that, and a write p99 of 40 ms. The second of the loss had 45%. It is not traced, and 12 cores may well be too few |

`flash-classes` calls a read slow after 1.9 ms. It had 2,900 such reads after the loss, and the nodes counted 1,159 misses, of which 258 decodes explain about 1,000. So most of them met no spindle.
Whether that is the busy machine or the product is not known.

## What is open

- **Credentials that exist keep their P-384 keys.** Renewed ones are P-256, but their authority's signature is not. Handshakes still run on the loops, and their number grows with the cell. They should be made ahead, or elsewhere.
- A plan takes a gateway's thread 100 ms before its first stretch is asked for, half of it in looking up each hot block in an index.
- A stretch is read with one call for each span and peer, and a spindle's gaps are copied too. One takes about 6 ms of the processors.
- `weir top` and status divide slow reads' time among the stages, and so blame decoding for what is mostly a lack of cores.

## Replaced tests

None.
