# Many machines
<!-- The aim, and how near we are: a cluster on separate machines -->

Tests on one machine hide the network and the number of machines.
We ran the main job on 64 VMs, and 1,000 nodes on up to 250.
This entry records each run, how it was measured, and what it taught.

The figures are in [scale-runs](scale-runs.md). This is how they were taken, and what they taught.

## Spreading one skew over many load generators

A generator for each machine, each with its own Zipf law over 47 volumes, is not Harrowgate's load: no volume would be
nearly as hot as the hottest there. So the 3,000 weights (exponent 1.3, capped at 4%) were worked out once, and dealt, heaviest first, to the
machine with the least load that still had fewer than 47 volumes. The outside load checker got two small additions, neither in
its checks: it takes the weights as given, and prints each second's histogram, so that percentiles are of all reads together.

Node directories were in memory, behind the usual throttles, and etcd was on disk. CPU is from `/proc`, and control traffic from
the kernel's byte counts on the controllers' lasting connections. It includes gateways' calls, and leaves out etcd and TCP's headers.

## The rebuild hurts more than the loss

This was the first run on 64 four-core VMs, before repair was paced. A silent cut was expected to be the hard part, since nothing resets the connections. It was not. Reads over 10 ms, by second from the cut, at 300,000 op/s:

| -1 | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.5% | 3.0% | 7.6% | 1.1% | 1.1% | 2.1% | **35%** | **23%** | 3.2% | 1.9% | 1.3% |

The node was declared lost at 5 s, and by 6.3 s, 3,342 of its 3,445 pieces were rebuilt: over 2 GB of extents, read across the
network in little more than a second. The echo's p99 went from 5 to 12 ms, the median gateway's read p99 to 71 ms, and two
gateways' to 1.2 s. Meanwhile the machines' busy cores rose only from 98 to 105 of 256.

Repair finished with 13 s of its bound to spare, so there was room to pace it. It is not shown which queue
the reads waited in: the tunnels, a node's flash, or the spindles.

At 144,000 op/s the same cut gave 1.5%, so no rate was found at which the target holds through a rebuild. That run came later on the
same cluster, with another 48 TB node, and without the load of the machine that was cut off.

With nothing failing, 0.67, 0.64, 0.91 and 1.26% of reads were slow at 100,000, 200,000, 250,000 and 300,000 op/s, on 14.5, 21.2, 22.9 and 24.4 cores.

## 64 machines again

On the commit "Tell the scenarios of stalled disks, grouped decodes and raced reads", on 64 four-core VMs. By then repair was paced, the event loop rewritten and
decodes grouped. The VMs were others and the scripts were written anew, so no gain can be put down to one change. Three 48 TB nodes were cut off, each 44 s into 100 s at
300,000 op/s: one on a fresh cluster, and two in turn on another. Their clients ran on neighbours throughout. Reads over 10 ms, by second from the cut, without those of the node just cut off:

| Run | -1 | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 20 s | All 100 s | Whole again |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.5% | 3.5% | 1.3% | 0.4% | 0.5% | 0.6% | 2.2% | 1.9% | 0.9% | 0.7% | 0.6% | 0.92% | 0.70% | 7.9 s |
| 2 | 0.4% | 1.1% | 0.9% | 0.9% | 0.5% | 0.5% | 1.3% | 2.1% | 1.6% | 0.7% | 0.4% | 0.78% | 1.11% | 8.5 s |
| 3 | 0.6% | 2.0% | 0.9% | 0.5% | 0.5% | 0.5% | 1.3% | 2.1% | 1.1% | 2.3% | **18%** | 1.87% | 1.09% | 9.0 s |

**The rebuild hurts far less, and is hardly slower.** Of 2.6 to 2.8 GB degraded at the loss, 95% was whole about 2 s later. Nodes took 1.5 cores more meanwhile, and the echo's p99 was 5 to 8 ms.
A gain in CPU did not show: 12,000 to 12,300 op/s for each core, against 12,300 before.

**What decides a run now is one VM.** Four seconds of the 300 had over 5% of reads slow:

| Run, and second from the cut | Reads over 10 ms | At the median gateway | At the worst | Longest echo to or from that VM, within 4 s | Times a gateway went around its node, and around any |
|---|---|---|---|---|---|
| 2, -24 | 5.3% | 0.6% | 52% | 72 ms | 17 of 29 |
| 2, 44 | 27% | 0.7% | 97% | 246 ms | 12 of 22 |
| 3, -3 | 12% | 0.7% | 54% | 70 ms | 13 of 22 |
| 3, 9 | 18% | 0.7% | 73% | 231 ms | 10 of 24 |

The layout had put the active controller, an etcd member, a 48 TB node and one of the busiest gateways on it. It used 2.5 cores by its own count, and 96 to 97% of its four by its host's,
where the median VM used 71 to 75%. Its load generator kept time to within 8 ms, so the VM as a whole did not pause. Without its bad second, run 3 would still have had 1.03% from the cut. A run with the controllers elsewhere was not made.

- **One late node holds up whole volumes.** In the worst second, three gateways on other machines had 87 to 97% of their reads slow, with a p99 of 0.46 to 0.72 s, though they went around
  that node within its first 0.15 s. Each serves one volume at 9,500 to 12,000 op/s over one connection, which holds 128 requests: 11 to 13 ms of that load. Our guess is that requests waiting
  for the late node fill it, and the rest queue behind them. That is not shown.
- **A stall of 1.06 s with nothing failing,** at 100,000 op/s before the first run. Echoes between other machines took up to 0.37 s in that step. Its cause was not found.

## A slow end to a rebuild

On the commit "Record a fourth check of tests that had been changed", on a third set of 64 VMs. Several times as many reads were slow as in the runs above, so the build of those runs was
put on the same VMs. It did about as badly, so the VMs explain most of it. In each of the later build's runs, the median gateway had 1.2 to 1.4% of its reads slow, and the worst 29 to 67%.
That was each time the same busy one, whose clients ran on a neighbour. The fill had had 45 s to be encoded, at 100,000 op/s for the last 30.

MiB degraded, at about these seconds from the cut:

| Build, and cut | 5 | 7 | 9 | 11 | 13 | 20 | 26 | 33 | Whole again |
|---|---|---|---|---|---|---|---|---|---|
| Later, first | 2,221 | 1,054 | 80 | 0 | | | | | 10.9 s |
| Later, second | 2,514 | 1,354 | 277 | 66 | 55 | 29 | 5 | 4 | **33 s, by the machine's return** |
| Later, third | 2,709 | 1,316 | 290 | 72 | 8 | 0 | | | 14.7 s |
| Earlier, first | 2,291 | 155 | under 1 | 0 | | | | | 9.6 s |
| Earlier, second | 2,549 | 161 | 5 | 0 | | | | | 10.6 s |

The bulk is slower because the starts of repairs are now spaced out, we suppose. The tail is another matter: status first said 25 s, and then said 6 s for over 20 s on end. The controller logged nothing about it.
Both long tails came when a 48 TB node had returned 29 s before, so one guess is that the last repairs waited for that node. Another is the network: at three other moments, a single link of a machine
that had been cut off was found silent. Links were not looked at during this tail, and the earlier build finished its second rebuild in time. **Neither guess is shown.**

The tail's 3 MiB a second is what one node's six lanes do if every job first waits 3 s for a source, and each job did find out about a dead link for itself. In the simulator,
one dead link between two survivors held a rebuild past its bound. A node now remembers such a link for 30 s, and that scenario passes.

## The same cuts, and a dead link on purpose

On the commit "Record where the time after a dead gateway's lease went", on a fourth set of 64 VMs. The jury's rules were refined once more afterwards. The load and the three cuts were as above. This time each VM also sent a packet to every other, every 2 s,
to find dead links. It found none but those that we made, so the three cuts could not have tried the change. Hence a fourth loss, with the link between two surviving 48 TB machines cut. MiB degraded:

| Loss | 5 s | 7 s | 9 s | 10 s | Whole again |
|---|---|---|---|---|---|
| First cut | 2,321 | 913 | 26 | 0 | 10.1 s |
| Second cut | 2,520 | 940 | 14 | 0 | 9.8 s |
| Third cut | 2,709 | 1,243 | 120 | 2 | 10.2 s |
| Frozen, with a dead link | 1,389 | 227 | 11 | 5 | 10.9 s |

The dead link left a tail of about 2 s, and no repair failed. That node held less, having been rebuilt elsewhere once already, and the old build was not given the same fault.
The second and third cuts again came 29 s after a 48 TB node's return, and had no tail, which speaks against the first guess above. **Neither is shown yet.**

- **Two encoding jobs failed,** 17 and 18 s after the link was cut, unable to connect to a target. That was presumably across the dead link: only sources are shunned.
- **The two longest stalls beside the cuts, 0.27 and 0.31 s,** were each at the gateway that had been cut off the time before, whose clients were coming back to it. Stalls are not dated, so that is only a likely cause.
- **A controller's death costs one bad second.** 10% of reads were slow in it, against 2.2 and 1.7% on either side, and none took over 0.14 s. The median gateway had 1.0%, and the six busiest 21 to 67%.
  Three of those shared a VM with a controller. The echo showed nothing over 11 ms, and the cause is not known. The 0.25 s in that row of the table therefore probably fell elsewhere: that gateway was behind in the load's first second.

## 1,000 nodes

The plan was 250 machines, and then 1,000. At first only 125 could be had, so each ran eight nodes, and the smaller clusters did too, side by side on the same VMs.

The smaller clusters were run twice. The first time, a mistake in the script killed one machine in each, and five in the largest, in
the middle of the load. No answer was wrong, but those were no steady figures, and the plot has the second run's.

- Reads over 10 ms at 1,000 nodes and 300,000 op/s were 1.0% in one run and 3.5% half a minute later, before any fault. The echo's share
  over 10 ms went from 0.4% to 1.5%. So on these VMs a single p99 says little.
- For three seconds of the takeovers, status said of two volumes that they needed a cut-off node, and advised `weir node forget`.
  Both messages then went away by themselves. That advice now waits until the node is lost.

## 250 machines

On the commit "Record the gateway's figures with checkpoints going on during cleaning". One small cluster would have said more about its 16 VMs
than about its size: the fifteen that ran side by side gave 4,500 to 5,400 op/s for each core. So the baseline is their sum. Nodes were in memory, except
on the six machines that were to lose power. The clients of the eleven victims ran on neighbours throughout, and gave up on a gateway after 5 s.

**The first run overloaded the VMs.** We guessed that 600 op/s for each core would do, as it had on four-core VMs. With each gateway in one
cell it did, twice. Across every cell, on volumes filled seconds before, it did not:

| At 300,000 op/s | Own cell | Every cell |
|---|---|---|
| Files open in the median gateway | 163 | 1,154 |
| Cores: gateways, tunnels, taken by the hosts | 35, 80, 37 | 46, 94, 79 |
| Echo, p50 and p99 | 3 and 29 ms | 14 and 780 ms |
| Control traffic for each node | 1.2 kB/s | 7.1 kB/s |
| Longest stall | 0.26 s | 46 s |

The VMs were out of CPU, but a network that takes a second does not explain a stall of 46. Gateways logged going around a node 261,000 times in
that cluster's three minutes, and clients reconnected about 4,500 times in this step. Our guess is a loop: late answers bring probes, second reads, seals and new
extents, which make answers later, and each reconnection sends its requests again. **These VMs do not show that.** The simulator later [showed such a loop](overload.md), which is now broken. The faults fell into the aftermath, so a second
cluster took the same faults at a third of the rate. It adds to the first run, and does not replace it.

- **A slow controller keeps its place.** In the second run, one VM lost more than half its time to its host, and had a cell's active controller. When all gateways
  joined that cell and began to write, clients stalled for up to 14 s, and for 31 s on that VM. The controller was replaced 14 s after they began. Only that timing ties the two.
  A standby took over only from a leader that was silent for 1.2 s, and we have no record of how slowly this one answered. It [now replaces one that keeps stalling](failover.md#a-starved-leader).
  That VM's load then ran 25 s late, and its nodes were briefly suspect or lost after the rebuild.
- **The end of a rebuild is slow.** 97% of the degraded bytes were whole after 10.8 s, and the rest took until 18.0 s. In the first run it was 98% after 17 s, and all after 25.
  All but 2.6 MB was whole by 14.6 s. In both runs the rest ended about a second after the longest stall of a failed gateway's clients. An open extent is not
  repaired until its volume has been taken over, so it was probably those takeovers.
- **Stalls of 16 and 21 s after a gateway's death.** The clients' timeout of 5 s adds nothing by itself, since it runs beside the lease of 6.4 s. In the
  16 s case, requests were answered again after about 6 s, but slowly, and there were 50 reconnections where like cases had 32. So the timeout struck 18 times more, and each time sent
  a volume to yet another gateway. Those clients' VM was losing a quarter of its time to its host. So was the VM of the 21 s, whose echoes took up to a second, and whose gateway
  was writing a tail again for 5 s. How the stalls divide between slow takeovers and restarted ones is not shown. The simulator later found [waits that fit them](failover.md).
- **A misleading warning.** In the first run, status said of two volumes that they had "nowhere to put a copy", and to add a node, in a cell with 120 nodes up.
  A takeover said so whenever writing the tail again took over a second and some node lacked it. Now it must have been refused an extent.
- **A false alarm, probably.** In a rehearsal the checker counted four late writes. Unless it is told that writes are fenced, it also counts a read that
  overlaps the retry of a cut-off write and rightly returns the earlier one; a small test of its history showed that. The large runs told it, which makes a
  true late write a wrong answer, and there were none.

1,000 machines were not tried. This run was not clean, and starting 250 had taken so long that 1,000 would not have fitted in the machine time that we had.

## The overload again, on fewer machines

On the commit "Record a fourth check of tests that had been changed". 250 VMs did not start, so the 64 four-core VMs above ran 16 nodes each. A clean run on other machines would say little about
a collapse, so the commit of the 250 machines ran on them too. At 300,000 op/s neither collapsed. At 614,000, for 20 s:

| | Before | Mended |
|---|---|---|
| Op/s carried meanwhile | 518,000 | 612,000 |
| Read p50 and p99 | 213 ms and 21 s | 39 ms and 3.0 s |
| Echo, p50 and p99 | 40 and 365 ms | 23 and 207 ms |
| Cores taken by the hosts | 20 | 13 |
| Times that a gateway went around a node, in the cluster's life | 289,000 in one minute | 91,000 in four, with five machines failing |

- The old build's volumes had been filled 35 s before, and the new one's two minutes. One link between two VMs was silent when the old build started, and no longer when it ended. Its step at 300,000 op/s had no stall over 0.43 s.
- The mended build carried nearly all that was offered, so this shows it at its limit, and not far beyond.
- **A closed loop is not the most that these VMs carry.** With 64 requests outstanding for each VM it was 405,000 op/s.
- **Failover is slow when a gateway dies with a controller:** 14.3 and 15.3 s, against 8.2 to 9.1 s for the other three. Both controllers were replaced within 3 s, so that alone does not explain it. It may be chance: in the second run on 250 machines such gateways were no slower.
  The five neighbours that took over these clients then carried twice their load. [Two causes](failover.md#after-the-lease) were found later.

## 100,000 seeds

The 125 VMs then ran simulator seeds 1,000,000 to 1,099,999, on the commit "Record Harrowgate on 64 machines". 99,988 were clean.

| Seeds | Failure | |
|---|---|---|
| 1051576, 1081747, 1084760, 1089700 | **Data lost** | Fixed |
| 1021318, 1099451 | A read waited for 120 s | Fixed: a heartbeat on its way from a dead node undid `node forget` |
| 1084520 | The same | The same race, by its trace. Not replayed against the fix |
| 1089895 | The same | Fixed: a client that kept changing gateways aborted every recovery. Recoveries of over 3 s were [fixed later](hand-over.md) |
| 1073820 | The redundancy bound passed with data still degraded | The same livelock, by its trace. Not replayed against the fix that landed |
| 1007932, 1078916 | ENOSPC for 0.1 to 0.2 s, though free bytes were reported | The unwritten room in open extents counted as used. [Fixed](space-accounting.md#enospc-beside-free-bytes), and not replayed against the fix |
| 1076593 | A node was given more than it can hold | The checker listed extents across a change. Corrected, and checked independently |

In the four, the map pointed past an extent's end, or into one that was gone, and no node had denied anything. A takeover cuts off the
doubtful tail of the log once it has written the replayed part of it again. By our reading, one was interrupted between its checkpoint and its seal, and the next
found more of the tail in doubt, replayed none of it, and cut it off all the same. Now only what was replayed may be cut. With that change alone
the four seeds pass. Reviewing that showed a second way: the checkpoint's own pages may lie in an extent that is still open. Nothing before the
last summary is cut now, the four seeds pass with that too, and a unit test pins the rule. A scenario and [a model](takeover-model.md#the-cut-which-that-model-left-out) followed.

## 64 machines, after the node was rebuilt

On 531475d. The figures are far worse than any above. The load was the same, but the generator was unchanged this time: each machine ran one copy of it for each
band of volumes whose rates lay within a factor of three. Controllers and etcd had their own VMs.

| Policy | Op/s carried | Reads over 10 ms: before, for 20 s from the cut, afterwards | Bare UDP echoes over 10 ms | Whole again | Stated bound |
|---|---|---|---|---|---|
| 3 copies and 4+2 | 287,400 | 37, 48 and 42% | 4.8, 7.4 and 5.0% | 11 s | 18 s |
| 2 copies and 4+1 | 296,800 | 16, 22 and 19% | 1.7, 3.0 and 2.5% | 8 s | 14 s |

- **The busiest volumes decided it.** Seven machines each had one volume of about 12,000 op/s beside a 48 TB node. With 3 copies, 84 to 100% of their reads were slow. Such a volume has one connection
  with 128 requests in flight, so it falls behind as soon as its mean latency passes 11 ms. The worst carried 7,500 op/s, and ended with 163,000 requests unanswered.
- **These VMs were slow.** Their hosts took 16 to 17 cores. Only a quarter to two fifths of bare echoes came back within 2 ms, where the median had been 1.3 ms on earlier VMs. On the worst machine a quarter of them took over 10 ms.
- **Weir used more processor time:** 34 to 36 cores for nodes and gateways, against about 25 before. No thread was full. The busiest gateway used 0.3 of a core, and its node 0.5.
- Repair kept its bound, and a rebuild added about a third to the slow reads.

**We do not know how much of this is the build.** The older one was not run on the same VMs, and that is the next thing to do. An earlier attempt in this round was interrupted, and left no figures.

## Is one late machine still what decides a run?

Logs and reads now go around a late node within milliseconds, which was shown only with processes that we stopped on one machine.
Real machines are late in ways that we cannot imitate there: a tunnel that is short of processor time, a host that withholds a core, a round trip of over a millisecond.
The question is whether the main job now holds on them, beside 21f389c9 on the same ones. The smallest cluster that can answer it has 16 machines, at 75,000 op/s with the busiest volumes at 12,000.

### The first answer

Each of 16 four-core VMs had a node of `quarter-peak`'s cluster on tmpfs, and all but the first had a gateway and checked load. The three smallest also had a controller and an etcd member.
The 750 weights were worked out once, with the busiest at 12,000 op/s, and dealt out as above. The first machine, with a 48 TB node, was cut off in silence 42 s into 85 s of load.
Each run had a fresh cluster on the same VMs. Beside the load, every machine asked the others for 4 KiB over TCP, 200 times a second. The hosts withheld 6 to 10 of the 64 cores.

| Build, in turn | Op/s carried | Reads over 10 ms before, during and after | Echoes over 10 ms | Degraded at the most | Whole again |
|---|---|---|---|---|---|
| 8555e2af | **67,500** | 2.7, **23** and **47%** | 3.6, 1.9 and 2.5% | 4,841 MiB | 44 s |
| 21f389c9 | 75,000 | 26, 23 and 28% | 7.4, 8.8 and 11% | 4,678 MiB | 33 s |
| 8555e2af | 75,000 | 2.5, 3.8 and 2.6% | 3.5, 8.4 and 6.2% | 2,644 MiB | 24 s |

No answer was wrong. A mistake in our script stopped the first cluster while it was being verified, and every block of the other two was read back.

- **A late machine no longer decides.** Between four and nine nodes were late at any time. The old build had three times as many slow reads as the echo had slow answers, and the new one fewer than the echo.
  Most of that is the gateway's cache, which answered 89% of the reads, and which these small volumes flatter. Most of what is left came from the two machines whose own load generator ran 8 ms late.
- **The first run collapsed for another reason.** Its lost node was full, so the rebuild left the cell crowded, and the busiest volumes' writes fell to a third of what was offered, with waits of 10 to 17 s.
  The old build carried everything in that state. In the third run the lost node had been late during the fill, and held little.

### The collapse, and a second answer

We suspected the pace that a crowded cell sets for writers, and that a log under pressure opens nothing ahead. The simulator showed that it was neither.
A group of writes counted as one, so a log that had been held up no longer seemed busy, and opened its small extents one at a time. It also expected each opening to bring the size that it had asked for. Both are mended in d94a5534.

The same trial then ran on 16 other VMs, with the lost node full.

| Build, in turn | Op/s carried | Reads over 10 ms before, during and after | Echoes over 10 ms | Degraded at the most | Whole again |
|---|---|---|---|---|---|
| b7335da0 | 75,000 | 0.82, 3.5 and 1.6% | 0.48, 0.59 and 1.6% | 5,155 MiB | 43 s |
| 21f389c9 | All, at the 14 gateways whose figures we fetched | 29, 23 and 29% | 11, 6.9 and 10% | | |

The results of the second run's busiest machine were too large to fetch. No answer was wrong in the rest, and every block there was read back.

- **The silent cut itself now decides.** In its first three seconds 30, 19 and 3.5% of reads were slow, and about 1.1% in each of the next seventeen. Two gateways had a write p99 of 0.5 and 0.7 s.
  The second run of 8555e2af had no such seconds, but its lost node had been late, and was being gone around already. Why a cut costs two seconds has not been traced. Our guess is logs in a crowded cell, which have no escape, and whose writes fill their clients' windows. [The simulator later showed another cause](silent-cut.md).
- The echo is no fixed floor. It was far worse beside the old build on both sets of VMs, so the old build's larger traffic probably slows the tunnels too.
- 64 machines were not tried, since 16 did not pass.

### After the silent cut was mended

The question is whether [that fix](silent-cut.md) holds on the same 16 machines, where a cut is harsher than in the simulator. If the target is met there, or Weir is as good as the echo, 64 machines follow.

It ran as before, with the lost node full each time. The hosts withheld 5 to 7 of the 64 cores. No answer was wrong, and every block was read back.

| Build, in turn | Op/s carried | Reads over 10 ms before, during and after | Echoes over 10 ms | Worst gateway's write p99 | Whole again / bound |
|---|---|---|---|---|---|
| 870a5e6e, with the fix | **73,900** | 2.4, 5.6 and **38%** | 4.5, 4.0 and 5.0% | **5.4 s** | 40 / 48 s |
| 9ec14322, without it | **65,900** | 2.3, **54** and **45%** | 1.4, 1.0 and 1.1% | **22 s** | 41 / 53 s |
| 21f389c9 | 75,000 | 11, 30 and 16% | 3.9, 11 and 8.9% | 0.3 s | 38 / 48 s |

- **The cut itself no longer shows.** In its first three seconds 2.4, 2.7 and 1.6% of reads were slow, against 34, 45 and 43% without the fix.
- **The busiest volumes still fell behind,** from 18 s after the cut, when the rebuild had left about 1 GiB free. We had thought that this collapse was mended, on the strength of one run. The old build does not have it.
- Near the end, gateways went around eight of the fifteen nodes, and among them three of the four largest. The small nodes were 69 to 89% full, and the large ones 50 to 71%. The two busiest volumes' slow writes spent 42 and 67% of their time at flash.
  So our guess is that going around nodes which are only a little late puts hot logs on flash that cannot carry them. It has not been traced. The next thing to try is to bound the share of the cell's flash that may be gone around, and not the share of its nodes.
- 64 machines were not tried, since 16 did not pass.

### Why do the busiest volumes still fall behind?

The question is which wait holds up their writes late in the rebuild, and whether going around nodes causes it. One machine could not answer it: the same processes on 24 shared cores carried a sixth of the load,
that kernel cannot delay packets, and the simulator takes five minutes for a few seconds of this load. So a build that logs each long wait, with a switch for each suspect, runs on the same 16 machines.

[The answer](going-around-too-much.md) was that too many spindles were gone around. The next question is whether the mended build keeps up in three runs, in turn with 21f389c9 on the same 16 machines.

It does. The hosts withheld 5 to 7 of the 64 cores, and no answer was wrong. The first run ignored the reports of late nodes altogether. The later three also had [smaller commits beside floods](neighbours.md#commits-that-outgrew-one-request).

| Build, in turn | Op/s carried | Reads over 10 ms before, during and after | Echoes over 10 ms | Worst gateway's write p99 | Degraded at the most | Whole again / bound |
|---|---|---|---|---|---|---|
| ebc6d011 | 75,000 | 1.3, 1.8 and 2.6% | 2.1, 1.2 and 5.3% | 52 ms | 4,852 MiB | 39 / 49 s |
| 21f389c9 | 75,000 | 14, 20 and 14% | 3.8, 3.0 and 1.8% | 0.3 s | 4,996 MiB | 43 / 58 s |
| c95fa7c1 | 75,000 | 1.4, 2.1 and 1.8% | 1.1, 3.1 and 1.9% | 37 ms | 4,628 MiB | 35 / 48 s |
| 21f389c9 | 74,200 | 27, 48 and 37% | 3.7, 11 and 6.4% | 6.5 s | 4,854 MiB | 34 / 45 s |
| c95fa7c1 | 75,000 | 2.0, 1.6 and 2.9% | 0.9, 1.0 and 1.6% | 64 ms | 4,988 MiB | 41 / 54 s |
| 21f389c9 | 72,600 | 35, 49 and 48% | 6.5, 11 and 10% | 9.4 s | 4,840 MiB | 43 / 58 s |
| c95fa7c1 | 75,000 | 2.7, 2.5 and 1.4% | 1.4, 1.4 and 0.5% | 95 ms | 3,602 MiB | 28 / 41 s |

- The new builds were those commits before they were rebased, on a77f192c. Status was watched for only 43 s from the cut, so the two rebuilds of that length may have taken longer.
- Every block was read back, except in the fifth run. There our script stopped five machines while the other ten were still reading.
- The old build fell behind too, in two runs of three. It had kept up on other VMs.
- In the last run 14 and 16% of reads were slow in the two seconds around the cut. That was not traced.

### Does it hold on 64 machines?

Sixteen machines are within about a point of the echo. The question left is whether Harrowgate's own size is too, where seven volumes have 12,000 op/s and each gateway talks to four times as many nodes. No smaller cluster has that load.

It is. [The figures](../docs/reference/scale.md#the-main-job-on-separate-machines) are of three runs of each build, in turn. The three smallest machines also had the controllers and etcd.

| | New | 21f389c9 |
|---|---|---|
| Write p99 at the median gateway | 20, 23 and 23 ms | 77, 68 and 78 ms |
| At the worst | 729, 89 and 236 ms | 29, 25 and 36 s |
| Cores for gateways and nodes | 28 | 34 |

- The old build's busiest volumes never caught up. Three to seven loads ended each run with requests unanswered.
- **A gateway on a late machine now decides a run,** since its guests cannot go around it. In the third run the host withheld over half of a VM that had a volume of 12,000 op/s. There 56% of reads were slow, which is over half of all the slow ones, and the load generator itself ran 11 ms late.

## 1,000 machines

The question is whether connections, heartbeats and the directory stay flat when each of 1,000 nodes has a machine of its own, and a gateway beside it. One machine cannot answer it.
There the 1,000 nodes have 16 gateways, talk through Unix sockets, and cannot be partitioned. On 250 machines there were a quarter as many gateways.

We expect an operation to cost within a tenth of what it costs on 64 of the same machines, so long as each gateway keeps to one cell. With every gateway in every cell we expect control traffic to grow about sevenfold.

**The run did not answer that for a cluster as it is meant to be deployed.** [The figures](scale-runs.md#1000-machines) are of a fourth start, after [storms of connections](connection-storms.md) had ended the first three.

It used the commit "Keep an idle node under 20 MiB again" before its rebase, in the profile `quick`, which had just passed `thousand`. It took 441 core-hours with its rehearsal, and 11 of its 26 minutes went into starting the VMs.

- **The rehearsals were too small.** They had 18 gateways for a cell, and the storm needed 58. They also ran on VMs that had their hosts to themselves, we suppose.
- **We wasted one more start by our own mistake.** Its script did not end the processes of the one before.
- **So the last start had under three minutes.** The faults came 10 to 25 s later than planned, and the records of the cells that they hit were fetched while loads were still running.
- A phase with every gateway in every cell had been prepared, and was not run.
