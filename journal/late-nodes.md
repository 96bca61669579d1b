# No guest waits for one late node
<!-- Volumes: leaving a copy within milliseconds, and going around a node that lags behind the others -->

A node that was merely late did far more harm than a dead one: it passed every probe, and the writes that waited for it filled their client's window.
Now a busy log leaves a copy that trails by 2 ms, into an extent that is already open, and a node that keeps lagging is gone around like a dead one.
In the simulator, slow reads of a hot volume fell from 15% to none, and no new protocol was needed.

## The problem

[On 64 machines](many-machines.md#64-machines-again) one VM decided each run. On one machine, with one node of 16 stopped for 45 ms in every 50, four volumes of 6,000 op/s had a read p99 of 7 to 10 s.
With that node frozen altogether it was 3 to 5 ms. Every limit was absolute and long: a probe had 50 ms, and an append 55 or 700. QEMU has 16 requests in flight, and 1,800 writes a second fill those in 9 ms.

## Where a log goes

| Option | Verdict |
|---|---|
| Open an extent when a copy trails | Kept for when there is nothing better. It waits for the controller, its store and a quorum of nodes, any of which may be the late one |
| Write four copies and wait for three | Not built. A third more network and wear at all times, and every rule for a log's end would change |
| Send only the late writes to a second log, and come back | Not built. Replay would have to merge two logs by sequence numbers |
| Cut extents from room that is reserved for the gateway | Not built. The nodes must record each such extent, or a takeover would not find it. It would replace only `Extents::open`, so nothing here is in its way |
| **The next extent is always open, and on other nodes** | Chosen. Takeover and rescue see what they always saw: open extents in the order of their numbers |

[An earlier entry](frozen-nodes.md#finding-a-frozen-node) had turned the last one down, since it wastes space on unequal nodes, and 3,000 volumes would hold twice the room. So only logs with over 100 small writes a second
have such an *escape*, and the controller grants other nodes only if that leaves the cell as much room. The busiest logs had their next extent open most of the time anyway.
A cell with fewer than six failure domains, or with a node that must take a copy of everything, has no escapes, and falls back on the first option.
The cost is that after a blackout a busy volume needs answers about six copies, and not three. A takeover is also twice as likely to meet a dead node, which made one scenario miss its limit by 2 ms.
It now probes a copy that it can do without after 100 ms, where it waited 300.

## When it goes

A fixed 2 ms would move logs all the time on a machine that is short of processors. Three comparisons hold that back. Only one copy may be missing. It gets twice as long as the others took, and six times the usual
gap before the last answer. And each move makes the log half as patient again, which 1,024 writes wear off. That last rule is both the budget and the threshold: wherever copies often trail, the log ends up waiting out all but the worst thousandth.

## Which node is late

We wanted evidence that a pause of the gateway, or a queue in its own link, cannot fake. For an append it is how long the last copy took beyond twice the others' time. For a read it is how much later the newest read was *sent* that
has already been answered, less the node's own wait for a spindle. Both cost a few additions for each answer. Four times a second, a node whose mean lag is over 0.5 ms, and four times that of the others, gets two marks,
and any other loses one. At eight it is late. So one long pause is not enough, and pauses on all nodes blame none.

A node in doubt is probed eight times a second at random moments, together with another node. Evenly spaced probes would have fallen into step with the pauses, since each is answered just as the node wakes.
A slow link passes probes once its load has gone, so each relapse doubles the 5 s for which the node must be prompt.

A late node still has its hot blocks, so they go from its flash to the substitutes', as before maintenance, and take no seek.

**Other gateways are only told to look.** If they believed the controller, one gateway with a bad link would have the whole cell decode. Their probes settle it within about a second.
Placement believed any report, since leaving a node out where that costs no room seemed to harm nobody. [That was wrong](going-around-too-much.md).

## What each change gains

`cargo run --release -p weir-sim --example late_nodes`: one volume at 6,000 op/s with a window of 16, on 16 unequal nodes, in simulated time, with one seed.
Each cell has the percentages of reads and of writes over 10 ms, from 4 to 12 s after the fault began. The parts were switched off by a temporary patch.

| One node is | Stopped 45 ms in 50 | 20 ms slower at its disks |
|---|---|---|
| Before | 14.6, 13.4 | 14.4, 11.7 |
| Logs leave a copy that trails, by way of the controller | 1.5, 0 | 2.1, 0 |
| And they have escapes | 1.2, 0 | 1.7, 0 |
| And new extents avoid a late node | 1.0, 0 | 1.6, 0 |
| And reads go around it | 0, 0 | 0, 0 |

The simulated controller answers in about a millisecond, which flatters the second row. With the controller stopped, only escapes move a log at all.
Handing hot blocks over changes only the first two seconds: 0.75% of reads were slow in place of 1.03%, with 4 decodes a second in place of 18.

| Lateness | Before, first 2 s | Before, later | Now, first 2 s | Now, later |
|---|---|---|---|---|
| One node stopped 45 ms in 50 | 77, 77 | 14.6, 13.4 | 0.75, 0 | 0, 0 |
| Two such nodes | 74, 73 | 57, 54 | 1.2, 0 | 0, 0 |
| One stopped 20 ms in 200 | 1.9, 4.3 | 1.4, 2.6 | 0.06, 0 | 0, 0 |
| One with disks 20 ms slower | 79, 77 | 14.4, 11.7 | 1.3, 0 | 0, 0 |
| One with disks 3 ms slower | 68, 68 | 25, 27 | 0.01, 0 | 0, 0 |
| One with a link of 2 MiB/s | 0.8, 0 | 16.5, 16.4 | 0.19, 0 | 0, 0 |
| Every node stopped 30 ms in 5 s | 2.1, 2.4 | 0.88, 0.78 | 0.22, 0 | 0.37, 0.15 |
| Every node stopped 5 ms in 100 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |

No row opened more than three extents a second, where the log needs nearly two anyway.

## On real processes

`scenario late-node --under /dev/shm`, one run each on a quiet machine with 32 cores. The newer build also has a cache of hot blocks in the gateway, and other changes.

| Op/s, and the p99 of reads and of writes | 21f389c9 | 62b637f1 |
|---|---|---|
| All is well | 23,981, 1.2 and 2.1 ms | 23,981, 0.8 and 2.5 ms |
| A node is stopped 45 ms in 50 | 14,542, 9.7 and 9.7 s | 23,987, 0.8 and 3.3 ms |
| Another's disks are 20 ms slower | 24,010, 1.1 and 1.1 s | 23,988, 0.7 and 3.1 ms |

On a machine so busy that every process was often milliseconds late, 15 s of that load opened 247 extents, against 216 before, and decoded nothing.

## What went wrong

Random seeds seldom made a log busy or a node late, so the simulator now pretends both now and then. That at once found a log which asked for a replacement while an earlier opening was still waiting out its pause,
and so got their numbers in the wrong order. An assertion caught it.

A busy node holds appends back for up to 3 ms, to share a commit. It says so in its answers, and a log gives it that much longer.

## What is left

- **A read waits out a short, rare pause.** Its block is on no other flash, so a hedge would take a seek, or four. A pause of 30 ms is over by then.
- A log with under 100 writes a second waits out such a pause too. Moving it would leave a sliver each time, and its window does not fill.
