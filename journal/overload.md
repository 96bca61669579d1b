# An overload is not a failure
<!-- Volumes: why lateness everywhere is not taken for failure -->

An overload with no fault made gateways take their nodes for failed, which added load, and stalled clients for up to 46 s.
A node is now read around only if it is later than other nodes, and not while many are slow.
In the simulator, an overloaded gateway now keeps its throughput, where it had fallen to nothing.

**The problem.** On [250 machines](many-machines.md#250-machines), an overload with no fault became stalls of up to 46 s. Gateways logged going around
a node 261,000 times. The load did not fall evenly: the median echo was 14 ms, but 250 to 750 ms on at least fifteen VMs.

**Reproducing it.** The simulated network got bottlenecks: one queue for all that a machine sends and receives. Eight striped volumes take 90% reads
in a closed loop, first with a short queue and then with a long one. Figures are requests answered in 10 s of virtual time, from one seed.

| Bottleneck | Outstanding | Before | After |
|---|---|---|---|
| The gateway, 4 MiB/s, with 40 nodes | 8, 128, 8 | **228, 0, 0** | 5,248, 5,222, 5,277 |
| Each of 12 nodes, 2 MiB/s | 16, 512 | 7,251, **433** | 9,192, 13,935 |

Before, even the short queue could tip over. In another run of the first scenario it did not (5,315, 251, 0), and requests were still stuck two minutes after the load. This shows that the loop exists, and not that it was all that happened on the VMs.

**The loop.** A probe had 100 ms at most. Once a queue was longer, nodes failed their probes. Each read of their pieces became four or five, and filling
stand-ins added many times that. What was given up on stayed in the queues, so they grew until heartbeats were late too. Meanwhile each
gateway sent each such node about ten probes a second, which with 1,000 nodes could be eight times its clients' load.

**What was done.**

1. **Witnesses.** When a probe's time is up, other nodes are asked. The node has failed only if one of them answers first. That costs a frozen node's readers one
   round trip. A limit that follows the mean was not tried: it would be too short while an overload begins, and too long after it.
2. **Probes back off,** to one in 2 s, while a node is late and yet heard from.
3. **While over a third of the nodes, and at least three, are like that,** none of them is read around, even if the controller suspects it. No stand-in is filled, and nothing is rewarmed.

The first two cured the gateway's bottleneck, up to queues of about a second. With the bottleneck at the nodes, some witness is always quicker, and
it still collapsed for good (4,171, then 248, at 512 KiB/s). The third was for that.

**A node that freezes meanwhile** was still excused, and its next probe could be 2 s away. Now a slow node from which nothing has come for 200 ms, while something is
late, is probed at once. If nothing comes for 400 ms more, and a witness answers, it is read around until it is heard from. Each figure is from six seeds:
the median of the longest read after a freeze, and the mean of the requests answered in 30 s without one.

| Bottleneck | Outstanding | Longest read, s | With the rule | Answered | With the rule |
|---|---|---|---|---|---|
| The gateway, 4 MiB/s, with 40 nodes | 128 | 4.3 | 1.2 | 15,661 | 15,009 |
| | 512 | 6.4 | 2.8 | 12,260 | 11,948 |
| Each of 12 nodes, 2 MiB/s | 256 | 5.1 | 4.0 | 37,589 | 36,253 |
| Each of 12 nodes, 512 KiB/s | 128 | 7.0 | 3.1 | 8,772 | 8,308 |

In the last three rows the longest read takes 2 to 3 s with no freeze at all, and the seeds differ widely. With 100 and 300 ms, the first row was no better (1.5 s),
and lost 10% of its requests instead of 4%. A frozen node cannot be told from a long queue in less than that queue's length.

**Dips at some seeds.** The first scenario failed in 4 of 100 seeds, and logs moved in 8. We took the moves for the cause, but they were an effect.
In the five such dips that we traced, all eight volumes came to have four [slivers](cleaning.md#small-extents), and joined them within a few seconds. One join alone
costs 5% of the scenario's 10 s. Together they made the queue longer than the 700 ms after which a log leaves even a node that answers, and each move left another sliver.

Now a gateway's busy volumes join one at a time, and each join is followed by a pause four times as long (`upkeep/joining`). A volume does not wait if it is at rest, has
sixteen slivers to join, or room is short. Not joining during an overload was not tried: it would only move the burst to when the queue is short and the network still full.

| 100 seeds | Failed | Logs moved in | Worst 10 s, as a share of the first |
|---|---|---|---|
| Before | 4 | 8 | 52% |
| After | 0 | 0 | 84% |

**Volumes that only seemed to be at rest.** Later the scenario of a node that freezes during an overload passed only by chance. We expected the frozen node to be noticed
late, but it was not the cause. Clients that are held up write in bursts, and with the scenario's `encode_after` of one second, a volume was at rest between two bursts.
It then merged its small extents without waiting for its turn, up to five volumes at once. That rule was older, and we did not find which change made it matter.

| In an overload | Longest request over 40 seeds, s | Seeds over the scenario's 2.5 s |
|---|---|---|
| No rule, at 5a1a03f | 1.9 | 0 |
| No rule, before this change | 3.4 | 14 |
| Volumes at rest take turns too | 1.7 | 0 |
| No volume is at rest | 1.3 | 0 |
| **No volume merges, unless it has sixteen small extents or room is short** | 1.3 | 0 |

We chose the last, because rest also seals logs and gives room back, which must go on while many nodes limp. The burst that we had feared afterwards did not come: over 40 seeds
of the first scenario, the worst 10 s carried 98% of the first.

Seed 27 of that scenario later fell to a fifth. We suspected the links' large pings, but the log showed eight volumes cleaning at once. One paced merge had held the clients up for a second, too briefly for panic mode, and so the others were at rest.
To make only their merges take turns failed in seed 1 (64%), because rest also lowers the allowance of garbage, and that cleaning is not optional.
Now a rest of under 10 s does not count while a third of the nodes are late with appends, unless room is short. So nothing changes with an `encode_after` of 10 s or more.

**Logs that move while volumes catch up.** After a takeover through a narrow network, all volumes catch up at once, and the queue passes 700 ms. A log waited longer only if every
copy was late, but one queue serves the copies in turn, so usually one had answered. The records were then sent again. These are the longest stalls in 240 seeds of that scenario, whose limit is 10 s:

| In an overload, a log waits up to 3 s | Seeds over 9 s | Over 10 s | Worst, s |
|---|---|---|---|
| Never, at 5a1a03f | over 30 | 7 | 17.0 |
| If every copy is late | 20 | 1 | 10.03 |
| For any copy whose node is not ejected | 3 | 0 | 9.3 |
| **If every copy is late, or for a copy whose node is late with probes of reads too** | 4 | 1 | 10.03 |

We chose the last, because the third would also wait 3 s for a hung journal on a node that is otherwise quick. The longest request after a freeze rose from 1.3 to 1.5 s.

**Queues that move.** The scenario of nodes whose networks are full failed on 6 seeds of 36. One to four nodes were slow at a time, which is too few for panic mode. Reading around
them made others slow, and by then the first had recovered. So a node that was read around although it was only slow now counts towards panic mode for a while.
Nodes that were merely as late as all others are not remembered, because one pause of a gateway would then stop rewarming for as long.

| Remembered for | Seeds | Worst ratio of the long queue's requests to the short one's | Mean requests in 10 s, short and long |
|---|---|---|---|
| Not at all | 36 | 0.38 | 8,066, 10,719 |
| 3 s, for every slow node | 36 | 0.78 | 11,506, 16,996 |
| **10 s** | 60 | 1.05 | 11,712, 18,117 |

**What is left.**

- No load that we tried now stays stuck, though one took over 10 s to drain, and not all run at full speed. With queues of over a second at the gateway, some stretches of 10 s carried a third to a half,
  and once a seventh. With nodes of 512 KiB/s they carried as little as 4%, even with a short queue. A cleaner's burst seems to start that, and going around the first few nodes to prolong it.
- Cleaning for garbage is not spaced out. Logs used to move before an overload had been noticed, which [has been mended](frozen-nodes.md#waiting-for-the-network).
- A node that freezes *during* an overload can still hold readers for over a second. Limping nodes are waited for, if they are over a third.
- On [64 machines](many-machines.md#the-overload-again-on-fewer-machines) it held where the old build collapsed. It has not been run on 250 again.
