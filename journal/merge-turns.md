# What flushes and merges cost, and who goes first
<!-- Space and redundancy: fewer and longer outputs, several merges for one volume, turns by worth, and flushes only where they spare a destage -->

With sorted runs `full-cell` had a write p99 of 446 ms, fills were slower than in 0.3.1, and a hot volume could merge only one output at a time.
**The spindles' time went on seeks, and not on bytes.** In `full-cell` they were 87% busy, and transfers explain 31%.

Each piece of an output costs four seeks: its write, two for the sync, and the look at the label. So an output of 4+2 costs as much as moving 13 MiB, however short it is.
That cell wrote 31 outputs a second. A third were flushes of 2.5 MiB, and a sixth only put short extents together, to save 30 KB of index each.

All figures from real processes are of single runs on a shared machine, unless a line says otherwise.

## The floor

For blocks that are sorted perfectly by their rate of writes, merges move about `(Σ √(p·s))² / 2g` bytes for each one written, less a third or so. There `p` and `s` are a class's shares of the writes and of the data, and `g` is the garbage.
With `real-peak`'s Zipf exponent of 1 that is 1.3 at 13% of garbage, and 0.6 if garbage had all 23% that its cell has to spare after the loss. The planner moves 1.8 at 13%.

So the choice of victims has little to give. The example `ageing` agrees, for a volume of 512 MiB with flushes of 12 MiB and outputs of 13.

| Change | Bytes moved | ms for each MiB written |
|---|---|---|
| None | 1.80 | 108 |
| Victims are weighed with their seeks | 1.81 | 102 |
| And the power of their age is 0.3, 0.5 or 1 instead of 0.75 | 1.87, 1.81, 1.80 | 104, 103, 102 |
| And outputs are twice as long | 1.87 | 85 |
| And flushes have 6 or 24 MiB, if their logs took no room | 2.03, 1.63 | 111, 67 |
| Or garbage is 16, 20 or 33% | 1.48, 1.27, 0.81 | 74, 67, 53 |

For a volume like those of `full-cell`, the seeks in the merit take 320 ms to 264, flushes of 6 MiB instead of 3 to 205, and longer outputs to 180. At true size nothing changes: 47 ms for each MiB written and 23 scanned with seven snapshots, and 54 and 29 without.

## What was built

| Change | Why |
|---|---|
| A merge's merit counts its seeks, and the planner tries every span of runs and every part of a run | It replaces three rules for taking neighbours along. Short extents are now put together only where garbage is thin |
| An output may take the room of a largest victim's copies | The reserves were already sized for that. It doubles outputs in cells with extents of 4 to 8 MiB |
| A merge takes index pages from memory if they are there | One seek less for each source |
| A version has six *helpers* beside its merger | Each takes one output's worth that no other has taken, while the garbage that would be left is still too much. None gets the last reserve, or room that a writer would wait for |
| Where room is short, merges take turns at the controller, and the one that frees most for its cost goes first | See below |
| A merge that is next reads its sources while it waits | Reading takes no room |
| Open outputs count as lying in the GC reserve, as far as they fit above the last one | Writers waited for room that merges were about to give back. The same state was reached before, if the writers came first |
| Waiting logs have a budget, and beyond it the longest are flushed | Any log above the average was flushed at once, so flushes shrank until the flusher was always busy. The budget is 38% of the journals, or 13% of the room for garbage |
| Journals ask for no flush if they are filled within 2 s, or are too small to wait | The log had been destaged by then, and the flush only competed with that |
| The log of a volume that is being written waits until it is worth an output, and is left alone while most of it dies | Such flushes took along the young blocks, which then had to be merged away |

## Turns, and what failed on the way

These are runs of `full-cell`, which is offered 1,800 writes a second. Most had a warm-up of 70 s instead of 120, so they measure the first pass over the fill, which is the dearest.

| Build | Carried | Write p99 | Spindles busy |
|---|---|---|---|
| Before | 1,808 | 463 ms | 87% |
| Longer outputs and helpers, with no turns | 1,215 | 79 s | 87% |
| Three outputs at a time, in any order | 1,296 | 44 s | 68% |
| Four smaller ones, in any order, and more room beside garbage | 557 | 69 s | 72% |
| Four at a time by worth, and outputs in the GC reserve | 1,795 | 158 ms | 74% |
| Six at a time by worth | 1,303 | 55 s | 75% |
| Three by worth, the next three reading, and none cut short. The first two runs had four cores each of a busy VM | 1,808, 1,808, 1,760 | 39 ms, 44 ms, 4.6 s | 75% |
| The same, with outputs of half the length in the last room | 310, 497 | 70 s | Falling to 0 |
| **Up to six while no writer would wait for their room** | 1,795, 1,795 | 8.3 and 8.7 ms | 78% |

- **Open outputs are the hidden use of room.** Sixteen of 36 MiB are all that this cell has to spare. More of them only queue at the spindles, while writers wait.
- **Equal turns collapse.** Once the cell is behind, every volume is over its share. The quiet ones then used their turns on thin garbage, and the cell moved 20 bytes for each one written.
- **An output that was cut short frees nothing.** With little room a stripe was retried at a quarter of its size, and its sources stayed. A merge now waits for the others instead.
- **A limit on an order's size must never exclude a single extent.** With halved outputs the long extents kept their garbage for good, and the cell stood still. One extent is now limited only by the room.

`one-large-volume` passes, with a write p99 of 14 ms. It merges 100 MiB/s, where one output at a time would manage about half.

## Waves

In `real-peak` merges came in waves of 11 s, which filled the processors and then left them idle. Any swing of the room for garbage is multiplied by the cost of freeing it.

| Cause | Now |
|---|---|
| All logs rested and were flushed together, and their garbage took up to half of the runs' share meanwhile | The budget has them flushed one by one, about three times as often |
| The allowance rose at once and fell by 5% a second, which alone doubles the merges | Within 15% of its target it follows the average of 20 s, unless writers are about to wait |
| A log that could afford one whole extent opened two, which lowered the allowance until it could not | What is affordable covers both extents, and they shrink with it |
| Merges went on at their full rate beside a repair | Garbage may then grow into half of the room that it usually leaves |

In a quarter of that cell at 0.4 of the rate, merges move 132 MiB/s before the loss for 66 written, 93 during the repair and 140 afterwards. So **they still move about two bytes for each,** with 11.5% of garbage.
Their peaks are about twice their mean. The last two changes were measured only together.

A fill is flushed once its copies take twice what is still free, and the burst that a paced writer may have shrinks with the room. The longest wait of five fast fills was 1.2 s. It is now under 1 s in four seeds of six, and 1.01 s in the others.

## A loss beside maintenance

A full cell that lost a large node while the other was in maintenance left extents degraded. While that node was away, repair filled the small ones. Making way afterwards
had to move good pieces to it, which was forbidden, since a drain had once put all copies of an extent on nodes that had been told that they may stop.
Making way may now put one piece there, if all the extent's other nodes are up and in service. It is then no worse off than the extents that were there before. Drains still wait.

## What is open

- **`garbage-and-loss` fails.** After the loss of two of its twelve nodes it carries three quarters of its writes, which wait for the journals.
- `skew-striped` passes with 91.4% of the bound. The aim of 95% would take a smaller growth reserve.

## Not built

- **Garbage in the headroom.** It would halve the merges of `real-peak`. But promise 4 says that the largest node can be rebuilt whenever a write is taken, and an audit of the placement checks just that. With garbage there, a repair would depend on gateways and their keys.
- **Flushing from the gateway's memory.** At true size the logs that wait come to hundreds of gigabytes, so only small cells would gain.
- **8+2 as the default.** It would double the reads for each block that is decoded after a loss, and those are what the main job fails on. An output's seeks also grow by two thirds.

## Changed tests

| Test | Change |
|---|---|
| `the_dead_slots_of_a_nearly_dead_extent_…`, `writes_that_need_a_checkpoint_…` and `deleting_each_snapshot_in_turn_…` | Their scenes need a flush, which a tiny journal no longer asks for. They now have a short `encode_after`, and the same assertions |
| `filling_journals_have_the_longest_log_flushed_…` | It has two more cases in which nothing is due |
| `short_neighbours_go_along_with_a_victim_…` | Its rule is gone. `the_more_an_output_costs_…` checks the successor in the same way |
| `no_order_meets_an_objection_…` | It also runs all further merges, in any order |
| Three tests of full cells were expected to fail | They pass unchanged, and one has a successor that still fails |
