# Delay must not feed itself
<!-- Volumes: what bounds the decodes of reads that are only delayed -->

Gateways took jitter and queues in the network for faults of nodes, and answered with four reads for one.
Now a read is stuck only if its own connection is not, and where many nodes pause, needless reads must be paid for by useful ones.
Over narrow links, reading back received 3.1 times what it delivered, and now 1.02 times. Under jitter, under 0.5% of reads are decoded.

## The problem

[At full size](where-the-time-goes.md), with no node lost, 5 to 7% of reads were decoded, and a read-back received 8.0 GB/s to deliver 2.6.

This machine's kernel cannot delay packets. So 16 nodes and 3 gateways ran the steps of `scripts/full_size` on ten cores, each in a network namespace, joined by a small switch in user space.
It limited each link's rate, dropped what would queue for over 50 or 100 ms, and held all of a machine's packets during *pauses*. Those lasted 4 to 700 ms with a heavy tail, and took from 2 to 34% of a machine's time.
A bare echo then took 8 to 13 ms, and 90 to 580 at p99. A temporary patch counted what gateways asked for and sent, by its cause. This is one run of 9c66a668, in MB:

| | Read-back, nodes at 100 Mbit/s | Reads of 128 KiB, pauses | The main job's mix, pauses | The same at 300 Mbit/s, no pauses |
|---|---|---|---|---|
| Delivered to guests | 1,510 | 939 | 1,199 | 1,198 |
| Received | 4,590 | 1,050 | 1,567 | 1,919 |
| For reads that were taken for stuck | **1,523** | 0 | 0 | 3 |
| Around nodes that were taken for silent | **890** | **88** | **51** | 16 |
| From a fifth piece, since a decode was late too | 439 | 0 | 0 | 0 |
| For hedges | 195 | 40 | 5 | 9 |
| For flushes and merges | 1 | 0 | 296 | 658 |
| Asked of substitutes, between nodes | 25 | 33 | **116** | 1 |
| Appended, and what three copies need | | | 1,366, 1,329 | 1,342, 1,320 |

The rows overlap a little, since substitutes serve some of the reads around silent nodes. Links also went through a relay 32 times, although no path was dead.

- **A read was stuck after 400 ms, wherever it waited.** Large reads have a connection of their own. Probes passed on the other one, so no rule saw an overload, and each decode lengthened the queues that had caused it.
- **Hedges were counted in requests.** One of 1 MiB cost as much as one of 4 KiB. Each thread also got ten requests a second for nothing.
- **The deadline for a silent node forgot a false alarm within a second.** So it settled where a thread has about one each second, whatever those cost.
- **We had guessed that logs send much again.** They did not: appends were within 3% of three copies. Reading ahead and fills of the flash wasted nothing that showed. Both were left alone.

## What was chosen

1. **A read is stuck only once a probe has come back over its own connection.** That delivers in order, so the answer is then not on its way. Only small reads of volumes with little under way are hedged.
2. **A cell is *unsteady* while over a fifth of its nodes have lately answered a probe after 20 ms or more.** A steady cell behaves as before. In an unsteady one:
   - Nothing is hedged. Large reads wait out a pause, as flushes do. A node is late only with a mean lag of 10 ms, in place of 0.5.
   - Each read around a node that is up is a debt, which 0.5% of the useful bytes pays off. Each false alarm doubles the deadline, up to 880 ms, and it falls only once the debt is paid. So between two moments without debt there are four rounds of false alarms at most, unless pauses are longer than that.
3. **A link tries a new direct connection beside the relays.** If that works, the old connection has only lost packets, and gets a second more. A read whose link does move is sent again, and not decoded.

| Option | Why not |
|---|---|
| One bucket of bytes for every read around a node, in any cell | Not built. A frozen node needs half as many bytes again until the controller misses it, and a node that is slow all by itself needs them for good. A bucket that allows this bounds nothing |
| Let hedges draw on the debt's share too | Not built. In a healthy cell they would use it up, and each false alarm would start in debt |
| Weigh a hedge by its size | Built first. The savings of a fresh thread still added 29% to a short read-back in the simulator |
| Let the longer deadline also decide which nodes are busy | Built first. An overload then went unnoticed, and a repair through narrow links took 47 s. With a limit of 220 ms for that it took 26, against 32 with the new rules switched off |
| Remember slow probes for 2 s | A gateway with 200 reads a second seldom noticed the jitter, and decoded 0.61% of its reads in the simulator, against 0.63 without the rules. With 5 s it was 0.35%, and with 10 s 0.15%. But with 10 s, nodes that froze one after another made a sound cell unsteady |
| Take no read for stuck while in debt | An independent test found that a hung spindle then held reads for 3 to 14 s while other nodes paused, against 0.1 to 4.9 before. The debt now adds 2 s at most |

## What it gains

Each cell has two runs of that rig, of 12 to 45 s, which include the moment at which the network turns bad. The pauses differ from run to run, so only counts can be compared well.
Of the runs before, one was a release build. All others had the profile `quick`. No answer was wrong.

| | Before | The first version, one run | Now |
|---|---|---|---|
| Read-back, nodes at 100 Mbit/s: received for each byte delivered | 3.19, 3.04 | 1.16 | **1.02, 1.01** |
| Decodes for a hundred of its reads | 33, 28 | 3.3 | 0, 0.07 |
| Its time, s | 45, 41 | 19 | 16, 15 |
| Read-back with pauses, at 400 Mbit/s: received | 2.05, 1.89 | 1.48 | 1.23, 1.23 |
| Decodes for a hundred of its reads | 30, 12 | 7.9 | 0.28, **2.4** |
| Reads of 128 KiB with pauses: decoded, % | 2.7, 2.3 | 1.6 | 0.39, 0.42 |
| Their p99, and the echo's, ms | 295, 110; 166, 89 | 647, 581 | 471, 237; 406, 395 |
| The main job's mix with pauses: decoded, % | 0.95, 1.34 | 0.40 | 0.02, 0.21 |
| Its read p99, and the echo's, ms | 463, 335; 270, 180 | 244, 190 | 406, 369; 647, 177 |
| The same mix in an overload: decoded, % | 0.15, 0.09 | 0.09 | 0, 0.01 |

The read-back with pauses followed that overload, and merges moved 270 to 430 MB beside it. Their reads are in its figure, and are about all of today's excess.

**The rules were not measured one by one on real processes.** The first version had the probe over a read's own connection, the debt, and the link's trial. A second, which hedged no large reads and charged for false alarms, gave 1.15 and 0.53% in the first and sixth rows.
The rest came when large reads waited out pauses, moved reads were sent again, and unsteadiness was remembered for longer.
In the simulator, with the new rules switched off and on, a read-back over narrow links took 633 and 112 reads at nodes, where 112 are needed. Under long pauses, 0.63 and 0.29% of reads were decoded.

The second version also ran once on 97 machines, together with other changes. With no node lost, 0.13% of reads were decoded in ageing and 0.67% in warming, against 1.2 and 12. Reading back still asked for 1.19 times its bytes, against 1.59. Today's version has not run there.

## What it costs, and what is left

- **In an unsteady cell, a node that really freezes is waited for up to 0.9 s,** where it was 0.44 at most. Large reads wait a second longer, unless the controller misses it first. A hung spindle is waited for up to 2 s. A node that is killed is gone around at once, as before.
- An independent test paused four of ten nodes again and again. Meanwhile, and still 3 s after that had ended, large reads waited 0.7 to 1.25 s for a node that was frozen, cut off or slow. It had been under 0.1 s.
- **The first seconds of jitter are not bounded.** A gateway must first see it, and each of the first false alarms decodes all that is under way at its node.
- A node that is late by itself is still read around without a limit, and cold reads of it cost four.
- **The rule for links was taken out again.** It is the commit "Wait for a stalled connection if a new one works", and the figures here include it. An independent test made all of a gateway's connections go dead at once, as when a firewall loses its state. In four runs, writes waited 2.9 to 5.9 s, where it had been 0.5 to 1.5, since a write meets several connections in turn.
  With it there were 1,095 moves to a relay at full size, against 4,838, and those had added about 1% to the main job's bytes. Links that shared what they have learnt could have the gain without the stall.
- A guest now waits out pauses that a decode would have beaten, so the p99 follows the network's own more closely. It seems to be higher by up to a factor of two, but the runs are too few to say.
- Most of the heuristics for an overload remain. None was shown to be needless.
- `an_overload_of_cold_reads_keeps_its_throughput_and_spares_steady_guests` failed with the first version, because its first half carried 6,037 reads a second, where other schedules gave 4,014 and 4,021. Its second half carried 4,309, and with those 5,029 and 4,977. That was not traced.
