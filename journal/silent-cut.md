# Why a silent cut cost two seconds
<!-- Volumes: after a node was cut off, the hottest logs were sent to the smallest nodes -->

[On 16 machines](many-machines.md#the-collapse-and-a-second-answer), 30 and 19% of reads were slow in the two seconds after a largest node was cut off. Leaving that node was not what took the time.
The loss crowded the other large nodes' journals for a moment, and placement then sent the hottest logs to the smallest nodes, whose journals hold less than one of their extents.
In the simulator, slow reads in those two seconds fell from 2.2 to 1.2%, where 0.8% were slow before the cut.

## The evidence

We had kept `weir top` from that run. Every gateway went around the node within 80 ms of the first, and it was no recorder, so saves and leases did not wait for it.
Only five of the 15 gateways had bad seconds, and each had a hot volume. The two worst volumes had a write p99 of 0.8 and 0.9 s, and spent 59 and 74% of their slow writes' time **at the journals of nodes that were up.**
Two others waited mostly in their own queues, while the cell opened 500 extents in a second in place of 100.

## Reproducing it

| Attempt | Result |
|---|---|
| All of it as real processes, in a network namespace with a drop rule, on eight cores of a busy machine | Overloaded before any cut, so it showed nothing |
| The simulator with the same disks, 200 or 750 volumes, and 0.5 to 2 ms on the network | The cut added 0.1 to 0.5 points of slow reads. Hot logs left the node after 9 to 20 ms |
| The same with five middling nodes that stop for 12 ms in every 80, and a store that takes 35 ms | It showed. Between four and nine nodes had been late on the real machines too |

The trace of the third shows this, by the time from the cut.

| ms | |
|---|---|
| 15 to 50 | Hot logs move to their escapes |
| 70 | Gateways go around the node. They begin to rewarm, and all quiet logs seal their extents there, which gives the spindles hundreds of small destages |
| 150 | Some large nodes' journals are crowded, so gateways name them as lagging |
| 250 | Without the lost, the late, the lagging and the log's last three, only the four smallest nodes are left. The wish to avoid those came last, and so was given up first |
| Up to 1,300 | Appends take up to 120 ms there. Each move makes the log more patient, until it waits over 100 ms for a copy |

We had guessed that a crowded cell has no escapes. The simulator needed no crowding to show this, and we do not know whether the real cell was crowded at the cut.

## What changed

| Change | In its test, without | With |
|---|---|---|
| A busy log avoids nodes with little flash before any other wish. Other gateways' reports of late nodes come last | | |
| It does so also when it has no open extent, or can afford no escape | Not measured by itself | |
| A node that was to be avoided only if that cost no room no longer counts as unavoidable. A log waited 700 ms for such a node, even after it had fallen silent | 818 ms | Under 300 |
| A backlog of small writes uses the bulk lane, where no copy counted as trailing. Now the size of the append decides | 72 ms | 47 |
| A node is probed as soon as a log gives up on it. While it seems frozen no extent is opened there, and busy logs give up those that they have | 65 ms | 32 |

The last two are with a round trip of 4 ms. A node has little flash if that is under 16 of the log's pieces and under three fifths of the cell's mean. Without the second limit, a cell of small nodes would put all its busy logs on its few largest.

`cargo run --release -p weir-sim --example silent_cut`, with one seed. The runs were ended after five minutes, so there are only one or two cuts for each.

| Reads over 10 ms | In the second before | In the two after |
|---|---|---|
| Without these changes | 0.77% | 2.23% |
| With them | 0.81 and 0.74% | 1.20 and 1.21% |
| And no rewarming in the clients' class, which was not kept | 0.81 and 0.75% | 1.23 and 1.29% |

**The simulator's cut is far milder than the real one was.** It charges nothing for processor time, so a burst of openings costs its controller nothing. What is left in it is about what the decodes of the lost node's blocks cost without any late node.
