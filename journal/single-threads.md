# The leader's thread, and a large node's
<!-- Control and operation: where a busy leader's time goes, why its calls gather, and why slow nodes ran on one thread -->

[At full size](where-the-time-goes.md) the leader's thread was 73 to 100% busy, and large nodes' own threads 91 to 98% beside three idle cores.
The aim was a third of the leader's time for the same calls. **We did not reach that.** It takes about a fifth less under the same load, and has no large part left.

## How it was measured

Two cells of 64 unequal nodes ran on ten cores of a Zen 5, on tmpfs, in the profile `quick` with frame pointers. The cores were nearly full, so every figure includes cold caches.

- **Wide** has TLS, 16 gateways, 228 volumes of 28 MiB and 12 MiB for each TB. Its fill ends in a crowded cell. It then takes 5,000 op/s of real sizes for 22 s, which open 190 extents a second.
- **Small** has 8 gateways, 3,000 volumes of 1 MiB and 10 MiB for each TB. It takes 18,000 op/s of 4 KiB for 22 s, which open 330 extents a second.

Nine tenths of the requests are writes, and a largest node is lost after 12 s. Wide's profile is much like the one from full size.

| Seconds of the leader's thread, and the extents opened | Before, two runs | Without gathered seals, two runs | With all, and some unrelated commits, one run |
|---|---|---|---|
| Wide | 8.5 for 4,306; 8.3 for 4,310 | 7.3 for 4,643; 7.6 for 4,254 | 6.9 for 5,242 |
| Small | 9.9 for 7,283; 9.8 for 8,079 | 8.4 for 8,068; 8.0 for 7,835 | 8.0 for 7,419 |
| Wide's fill, which took 30 to 50 s | 24, 29 | 14, 23 | 22 |

The store's thread went from 1.2 to 0.5 s in Wide, and from 2.0 to 0.9 in Small. The cores were too full to judge latency: Wide's write p99 was 0.4 and 0.7 s before, 0.2 and 0.7 in between, and 1.3 at the end.

## The leader

Each row is the time in the code that a change touched, in milliseconds, from one profile of each build. The changes were built together.

| Change | Load | Before | After |
|---|---|---|---|
| A row of the headroom's search is settled by one comparison, with the same results | Wide, and its fill | 376, 9,841 | 143, 4,668 |
| A search that has just failed is not repeated. All of placement is counted | Wide's fill | 9,356 | 5,399 |
| A change's secrets are hidden once, and not for each of five recorders | Wide, and its fill | 899, 2,180 | 518, 1,146 |
| Heartbeats' cached pieces are counted without looking their extents up | Wide, small | 536, 1,104 | 296, 512 |
| Flushes are planned for 1,024 versions at a time, and not 4,096 | Small | 1,265 | 366 |
| Seals, commits and confirmed deletions do not each look for work | Wide, small | 386, 373 | 124, 118 |
| Open outputs are found by their writer | Wide's fill | 46 | 8 |

**Rounds.** The store's rounds followed each other without a pause, and each was then signed and sent to five recorders. Calls that no client waits for now gather.
They are openings ahead of need, seals, commits, renewals, and the calls of flushes and merges. Any other call begins a round at once, and takes them along.
The wait is 40 µs for each open log beyond 32, and at most 20 ms. So a few streams, whose small extents might fill within the wait, never have one. The same time bounds how often the leader looks for work, and for how long a failed search stands.

In the simulator, 600 extents of 200 logs took 517 rounds before and take 86. A first write to a new volume took 6.9 and 6.6 ms, with an earlier form.
That form gained little, and left 309 rounds. We had let `Seal` wait, but owners send only `SealPromptly`.

**What it costs.** In a cell with many logs, an output, a takeover and a snapshot each wait up to 20 ms longer for some of their steps. With 3,000 volumes a log is pressed up to 0.4 s later, and with 30,000 up to 4.5 s.

**What stands in the way.** No part of the steady profile is large any more. These are the shares of Wide's, before seals gathered:

| Part | Share | Why it stays |
|---|---|---|
| Sending, receiving and polling | 18% | We estimate twelve messages for an opening. Up to 800 a second are batches of seals and deletions, and a slower pace would keep dead logs in the journals |
| Credit | 9% | It is placed and checked again after the loss. Not looked into |
| Shipping to the recorders | 7% | Each has its own signed label |
| Hiding secrets | 6% | Most of it is for the drafts that compact each recorder's copy. To share one, the leader would have to hold the whole state twice |
| Placement | 5% | A busy log's wishes take up to six searches. In a crowded fill it is still over a third |
| Heartbeats | 4% | Each still names up to 256 pieces |

The number of calls is mostly a matter of scale. An extent is a 128th of the smallest node, which is 6 MiB in the run at full size and 1 GiB in a real fleet.

## A node's own thread

A node [lends its connections](reads-on-borrowed-threads.md) once its thread is 80% busy. The records from full size showed three reasons why the slowest nodes never did.

| It asked for | There was | It now asks for |
|---|---|---|
| 80% of processor time | A thread that always had work, but whose host withheld a third of its core | 80% of the time by the clock |
| A machine under 60% busy | 56 to 62% at the worst times, with the withheld time | Under 72%, where Linux stops looking for idle cores |
| 500 MB/s | 450 to 600, and less on a node that is behind | 250 MB/s |

This machine withholds next to nothing, so **the gain has not been measured.** With the last two, a node on six cores of its own was as busy as before, since it had lent its connections anyway.

**A wrong guess.** A large call keeps its connection on the node's thread for a second. We supposed that flushes therefore kept all of a gateway's connections there, and built a rule that went by the mix of a connection's bytes.
In two pairs of runs at 46,000 op/s the thread took 8.5 and 7.8 s without it, and 8.6 and 8.4 with it. Puts have a lane of their own. The rule was dropped.

## A node's processor time

Nine nodes had real sizes, TLS, flushes, merges and a repair, in one run whose cell was too full to keep its rate after the loss.

| Share of all their threads | % |
|---|---|
| Writing and reading files on tmpfs | 23 |
| Sockets | 16 |
| Sleeping, waking and polling | About 14 |
| The cipher of TLS | 6 |
| Checksums, each after a network or a device | 4 |
| Copies in user space, and zeroing the room for a decrypted record | 2.6 and 0.8 |
| Moving the heap to huge pages | 1.8 |
| [Looking up the disks' paths](bugs/write-on-a-disk-just-hidden.md) | 1.2 |

**We changed none of this.** Half of it goes with the bytes. The paths cannot be looked up less often without opening the window again.
Handing the slices of spindles to other threads takes about 4%, but only files in memory need that.

## Repair

A repair reads five pieces for one, on the node that gets the new piece, and no second node checks such a job. The fifth piece is [the cross-check](security.md). At full size, repair's reads were 4 of an operation's 106 KB on the network.

Its tail was the trouble there. The last pieces came at three a second for half a minute, behind one slow node. A plan gives each node its share once, by room and spindles.
Now a worker that gateways find late, and that runs all the jobs it may, gives up its queue once most nodes are idle. Such workers may have a fifth of the spindles at most, since others cannot stand in for a giant's room.
In the decisions' test, with one worker of eleven that takes 5 s for a job, the cell heals within 10 s where it took over 30. That has not been tried with real processes, and a slow source is not helped.

## Tests

- `many_logs_share_the_rounds_of_the_store_and_a_write_that_needs_an_extent_waits_for_nobody`, and `patient_changes_share_a_round_unless_somebody_else_asks_for_one`. Seeds have few logs, so they switch the wait on and off at random.
- `a_change_is_hidden_once_for_all_recorders_and_again_under_a_new_secret`
- `a_failure_stands_for_a_moment_and_not_for_smaller_pieces_or_other_limits`
- `a_slow_worker_that_gateways_find_late_keeps_only_the_repairs_that_it_has_begun`
- `a_slow_core_gets_help_with_the_traffic_that_fills_it`. The simulator withholds no time, so nothing tests the clock or the machine's load.

The quicker search, count and look-up change no result, and have no tests of their own. Nor has the shorter round of flushes.
