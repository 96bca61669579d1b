# Where the time goes
<!-- The aim, and how near we are: the main job with real requests on 64 storage machines, beside its limit -->

**The question for many machines.** One machine runs out of cores at a third of `real-peak`'s rate, for a quarter of the fleet. What holds the whole job back when every node has cores of its own:
processors, the network, spindles, or waiting for each other?

**At full size, 00aeb9ed4 carries 143,000 of the 300,000 op/s during a rebuild. That is 37% of this hardware's limit of 391,000, and the aim was half.** On the same machines the build before the work on speed carried 39,000.
An operation puts 119 KB on the network, where it was 309, the aim was 110, and the requests alone need 55. [The third run](#the-third-run-before-and-after) has both tables, and what stands in the way. No run had a wrong answer.

The first run was of 8a610585, which carried 59,000 op/s with a limit of 315,000. The network was full while half of the cores were idle, because an operation put 200 KB on it.

## The first run

It is `real-peak` at four times its size, in one cell with TLS and no cache in the gateways. The build had the profile `quick`, and each figure is from one run.

| Machines | Cores each | What they ran |
|---|---|---|
| 24, 24 and 16 | 8, 4 and 2 | A throttled node on tmpfs, of 32 to 48, 12 to 24 and 4 to 8 TB at 224 MiB for each |
| 32 | 8 | A gateway, and the checked load of seven volumes. Eight also had an old volume and its backup |
| 1 | 4 | The controller |

They were VMs on AMD EPYC, whose traffic went through tunnels in user space with packets of 60,000 bytes. Their hosts withheld 90 to 114 of the 580 cores, and speeds differed threefold between them.
Each machine recorded its processors, its threads, its traffic and Weir's metrics every 2 s. Each gateway's machine also timed a bare TCP echo with four nodes' machines.

**The limit.** With Weir stopped, plain TCP streams carried 9.1 GB/s towards the gateways' machines and 9.3 from them, at once. At 300,000 op/s reads bring 7.7 GB/s in, and three copies of the writes take 8.3 out.
A rebuild in the stated 17 s adds 1.6 GB/s, which is four pieces read for each of the 6.7 GB that a node holds. That makes 58 KB for an operation and 315,000 op/s, with nothing for flushes and merges.
The spindles would allow the whole rate by the scenario's own estimate, and so would the cores at 1,000 µs an operation.

### Its table

The times of half, 90% and the last are those of the gateways' machines, and in a rebuild those of the nodes. A rebuild counts from the loss, and begins 5 s after it. Its machines' times come from a gauge that lags by up to 2 s.

| | Fill of 120 GiB | Ageing, 184,000 op/s for 70 s | A loss at 37,500 op/s | A loss at 300,000 op/s | Reading all back |
|---|---|---|---|---|---|
| It took, s | 163 | Over 131 | 18 to heal | 37 to heal | 96 |
| The limit, s | 42, for three copies | 70 | 7 | 16 | 14 |
| Half, 90% and the last, s | 82, 130, 163 | 121, over 131 | 16, 18, 20 | 29, 35, 43 | 44, 78, 96 |
| The long tail, s | 33 | Cut off | 2 | 8 | 18 |
| Carried, op/s | | 85,000 | 36,400 | 59,000 | |
| Reads at the median gateway: typical, slowest 1%, ms | | 8,700, 56,000 | 8.0, 139 | 22,000, 33,000 | 8.6, 4,000 |
| Writes likewise | 94, 827 | 9,000, 57,000 | 14, 582 | 23,000, 34,000 | |
| A bare echo likewise | 10, 83 | 16, 138 | 8, 150 | 20, 265 | 15, 678 |
| Computing in Weir, % of all cores | 11 | 17 | 18 | 20 | 12 |
| Sending: tunnels and the kernel's other work, % | 17 | 20 | 16 | 20 | 16 |
| Withheld by the hosts, % | 16 | 16 | 17 | 16 | 16 |
| Idle, % | 56 | 47 | 48 | 44 | 55 |
| On the network, GB/s of 18.4 | 10.5 | 13.1 | 7.9 | 12.0 | 10.0 |
| The largest nodes' spindles busy, % | 38 | 63 | 66 | 86 | 69 |
| Their own thread busy, % | 53 | 73 | 73 | 77 | 59 |
| The controller's thread busy, % | 78 | 76 | 52 | 83 | 39 |
| Slow reads waited, in %, in the gateway's queue, on the network, for disks, and in retries and decoding | | 52, 44, 1, 3 | 8, 61, 7, 24 | 55, 33, 3, 9 | 0, 4, 92, 4 |

The shares are measured up to the time when half had finished, and in a rebuild over all of it. The network's share of a wait includes the node's own thread.

**The last ones were slower machines.** A gateway's time for the fill and for reading back goes with the cores that its host withheld, with a correlation of 0.89 and 0.87. The last four lost 2.2 to 4.5 of their 8 cores, and the median 1.1.
Its share of slow reads goes with the same, at 0.96. The last nodes of a rebuild were mostly the small ones, whose spindles were 93% busy in the overload.

**These machines cannot show the 10 ms.** A third of the bare echoes took longer than that even at an eighth of the rate.

### The hard cases that it found

1. **Bytes are the bottleneck here, as they are for the processors of one machine.** For each byte that guests wrote while the cell aged, flushes wrote 0.5 and merges 0.6, and the network carried 11 besides the reads.
2. **A jittery network sets off decoding, which feeds it.** With no node lost, 5 to 7% of reads were decoded, and status blamed single nodes. In reading back, gateways received 8.0 GB/s to deliver 2.6, and one volume stalled for 11.7 s.
3. **In an overload, repair missed its bound.** Status first said 17 s, four times gave no bound at all, and the cell healed after 37.
4. **Filling the flash took 13 to 18% of the spindles** at an eighth of the rate, which is more than guests' reads before the loss and more than repair after it.
5. **A large node's own thread was 73 to 94% busy in a rebuild,** beside four idle cores. The controller's was nearly full in every phase with many writes.

## The second run

**The question.** The fixes of 0.5.0 and the hedges of 0.4.0 had never met a real network. At full size, what does each cause put on the network for an operation, and which limit does the rebuild meet first?

With 9c66a668 the fill took 160 s on one set of machines and 343 s on another, where it wrote next to nothing for 85 s. Gateways read 6.2 GB/s to flush 0.46, because [each pause of a node threw a flush away](bugs/outputs-given-up-for-a-pause.md).
Its later phases are not given. The first run's records were not fetched in time, and in the second the phases overlapped, since they had been started by the clock. This table is of that build with only the pauses mended.

|  | fill | age | warm | peak | peak, rebuild | verify |
| --- | --- | --- | --- | --- | --- | --- |
| Half, 90% and the last, s | 55, 59, 63 | 82, 94, 107 | 36, 52, 86 | 120, 121, 121 | 25, 48, 52 | 19, 31, 42 |
| The long tail, s | 5 | 14 | 33 | 1 | 5 | 12 |
| The last ones, with their withheld cores | g2 0.5, g5 0.1, g7 0.6 | g3 0.9, g18 2.4, g4 1.5 | g2 0.6, g4 0.9, g18 3.2 | g5 0.5, g1 1.2, g18 4.2 | n63 0.1, n58 0.1, n4 2.7 | g5 0.3, g4 0.4, g2 1.6 |
| Withheld cores of the median one | 0.4 | 0.3 | 0.1 | 0.4 | 0.1 | 0.1 |
| Offered, op/s | 2,268 | 180,067 | 80,055 | 299,981 |  | 5,761 |
| Reads at the median gateway: typical, slowest 1%, ms | 0.0, 0.0 | 872.4, 22151.2 | 3866.6, 14876.7 | 40108.0, 72351.7 |  | 9.7, 1253.4 |
| Writes likewise | 491.5, 4849.7 | 905.2, 22544.4 | 0.0, 0.0 | 36700.2, 73400.3 |  | 0.0, 0.0 |
| Wrong answers, and loads that did not end well | 0, 0 | 0, 0 | 0, 1 | 0, 33 |  | 0, 0 |
| Carried, op/s | 2,158 | 137,276 | 37,807 | 176,163 | 142,314 | 4,135 |
| The network's limit for these requests alone, op/s | 6,393 | 364,674 | 153,441 | 366,523 | 368,925 | 19,180 |
| On the network, and its limit, GB/s | 10.7, 20.1 | 14.4, 20.1 | 8.1, 20.1 | 15.1, 20.1 | 15.0, 20.1 | 10.3, 20.1 |
| For an operation: sent, needed, KB | 4955, 3146 | 105, 55 | 215, 131 | 86, 55 | 106, 55 | 2482, 1049 |
| Of that: from gateways, to gateways, between nodes | 4228, 711, 13 | 61, 43, 2 | 6, 195, 14 | 46, 38, 2 | 51, 45, 10 | 395, 1863, 224 |
| Of that: guests' reads, appends, reads of flushes and merges, their outputs, repair's reads, its pieces, warming, the rest | 0, 3247, 710, 962, 0, 0, 0, 36 | 24, 34, 19, 25, 0, 0, 0, 3 | 201, 0, 4, 4, 0, 0, 1, 4 | 28, 31, 10, 14, 0, 0, 1, 2 | 31, 30, 16, 19, 4, 0, 2, 3 | 1670, 0, 285, 384, 0, 0, 24, 119 |
| Written by guests, flushed and merged, GB/s | 2.26, 1.32, 0.00 | 1.49, 0.96, 1.20 | 0.00, 0.01, 0.09 | 1.72, 0.66, 0.76 | 1.35, 0.63, 0.99 | 0.00, 0.10, 0.88 |
| Decodings for a hundred reads | 0.00 | 1.24 | 12.12 | 0.63 | 1.72 | 46.64 |
| A bare echo: typical, slowest 1%, ms | 6.0, 79.1 | 19.4, 197.1 | 7.5, 180.2 | 29.0, 208.6 | 29.9, 394.9 | 7.5, 297.9 |
| Cores: in Weir, sending and the load, withheld, idle, % | 14, 16, 6, 64 | 21, 24, 6, 49 | 12, 16, 5, 67 | 24, 25, 8, 43 | 24, 25, 7, 44 | 11, 17, 4, 68 |
| The largest nodes' spindles busy, % | 32 | 54 | 53 | 57 | 75 | 62 |
| Their own thread, and the controller's, busy, % | 51, 66 | 86, 73 | 65, 16 | 93, 73 | 98, 79 | 61, 32 |
| Slow reads waited for, % |  | queue 28, map 0, network 68, flash 1, spindle 0, retry 2, decode 1 | queue 0, map 0, network 55, flash 1, spindle 1, retry 20, decode 23 | queue 20, map 0, network 76, flash 1, spindle 0, retry 2, decode 1 | queue 32, map 0, network 60, flash 2, spindle 1, retry 3, decode 2 | queue 9, map 0, network 2, flash 0, spindle 87, retry 0, decode 1 |
| Whole again, and as stated, s |  |  |  |  | 57, 24 |  |

We chose from it: [decodes and relays under jitter](delay-feeds-itself.md), [the leader's and the large nodes' threads](single-threads.md), [destaging](spindles-after-a-loss.md), and the 2,138 moves of volumes between a gateway's threads.
Each such move ends the volume's flushes and merges, and leaves its counts of reads behind. Threads are now evened out by their loads of the last 4 s, and not of 250 ms. Later runs had 805 and 567 moves. What that gains in bytes was not measured by itself.

## The third run: before and after

Both builds ran once on the same 97 machines, the old one first, in the profile `quick`. The old one is 9c66a668 with the counters of bytes. The hosts withheld 5 to 8% of the cores from it, and 3 to 4% from the new one, **which favours the new one.**
The limit is what bare TCP carried just before, divided by the bytes that the reads and three copies of the writes need. The columns `peak` end at the loss, and are offered more than either build carries, so their latencies only show the backlog.
Both builds gave all 120 GiB back. The 32 loads that did not end well were cut off with requests still waiting.

**Before:**

|  | fill | age | warm | peak | peak, rebuild | verify |
| --- | --- | --- | --- | --- | --- | --- |
| Half, 90% and the last, s | 158, 170, 173 | 130, 131, 133 | 42, 54, 81 | 120, 121, 121 | 41, 54, 59 | 29, 41, 52 |
| The long tail, s | 3 | 2 | 27 | 0 | 5 | 10 |
| The last ones, with their withheld cores | g6 0.0, g0 0.1, g3 0.2 | g27 0.9, g7 2.6, g17 3.1 | g23 1.9, g18 3.4, g7 2.4 | g12 0.1, g7 1.3, g8 0.5 | n55 0.1, n58 0.0, n13 0.7 | g2 0.2, g0 0.4, g7 0.8 |
| Withheld cores of the median one | 0.3 | 0.3 | 0.1 | 0.4 | 0.1 | 0.1 |
| Offered, op/s | 746 | 180,067 | 80,055 | 299,981 |  | 3,774 |
| Reads at the median gateway: typical, slowest 1%, ms | 0.0, 0.0 | 66584.6, 108527.6 | 7831.6, 20971.5 | 58196.0, 95420.4 |  | 7.9, 2089.0 |
| Writes likewise | 618.5, 36700.2 | 67108.9, 110100.5 | 0.0, 0.0 | 56623.1, 97517.6 |  | 0.0, 0.0 |
| Wrong answers, and loads that did not end well | 0, 0 | 0, 40 | 0, 0 | 0, 32 |  | 0, 0 |
| Carried, op/s | 721 | 50,217 | 35,970 | 156,693 | 38,645 | 2,970 |
| The network's limit for these requests alone, op/s | 6,466 | 379,606 | 155,177 | 371,413 | 364,627 | 19,397 |
| On the network, and its limit, GB/s | 11.3, 20.3 | 13.2, 20.3 | 11.1, 20.3 | 15.1, 20.3 | 11.9, 20.3 | 13.3, 20.3 |
| For an operation: sent, needed, KB | 15733, 3146 | 264, 54 | 309, 131 | 96, 55 | 309, 56 | 4491, 1049 |
| Of that: from gateways, to gateways, between nodes | 7050, 8620, 57 | 123, 136, 5 | 42, 235, 32 | 49, 45, 2 | 130, 152, 27 | 1156, 2980, 354 |
| Of that: guests' reads, appends, reads of flushes and merges, their outputs, repair's reads, its pieces, warming, the rest | 0, 3266, 8607, 3712, 0, 0, 0, 147 | 25, 31, 110, 87, 0, 0, 0, 9 | 204, 0, 48, 40, 0, 0, 2, 15 | 29, 31, 16, 16, 0, 0, 1, 3 | 40, 28, 116, 97, 11, 0, 5, 13 | 2023, 0, 1191, 1115, 1, 0, 44, 117 |
| Written by guests, flushed and merged, GB/s | 0.76, 0.48, 0.00 | 0.50, 0.31, 0.46 | 0.00, 0.24, 0.38 | 1.52, 0.49, 0.48 | 0.33, 0.13, 0.19 | 0.00, 0.17, 1.21 |
| Decodings for a hundred reads | 0.00 | 1.02 | 9.56 | 0.42 | 3.31 | 87.36 |
| A bare echo: typical, slowest 1%, ms | 7.0, 128.1 | 10.1, 226.0 | 13.3, 319.8 | 30.1, 266.6 | 8.3, 335.2 | 13.4, 333.4 |
| Cores: in Weir, sending and the load, withheld, idle, % | 11, 16, 6, 67 | 14, 21, 7, 57 | 16, 20, 6, 59 | 24, 25, 8, 43 | 16, 20, 5, 59 | 16, 20, 3, 61 |
| The largest nodes' spindles busy, % | 25 | 43 | 62 | 57 | 54 | 65 |
| Their own thread, and the controller's, busy, % | 37, 60 | 70, 83 | 77, 34 | 91, 80 | 74, 93 | 87, 44 |
| Slow reads waited for, % |  | queue 35, map 0, network 61, flash 1, spindle 1, retry 2, decode 1 | queue 0, map 0, network 55, flash 4, spindle 2, retry 26, decode 14 | queue 23, map 0, network 72, flash 1, spindle 0, retry 3, decode 1 | queue 31, map 0, network 58, flash 2, spindle 1, retry 4, decode 4 | queue 6, map 0, network 2, flash 0, spindle 89, retry 1, decode 2 |
| Whole again, and as stated, s |  |  |  |  | 89, 23 |  |

**After:**

|  | fill | age | warm | peak | peak, rebuild | verify |
| --- | --- | --- | --- | --- | --- | --- |
| Half, 90% and the last, s | 43, 49, 55 | 77, 85, 97 | 25, 27, 32 | 120, 120, 120 | 18, 18, 18 | 14, 16, 24 |
| The long tail, s | 6 | 12 | 5 | 0 | 0 | 8 |
| The last ones, with their withheld cores | g2 0.0, g3 1.8, g1 1.6 | g2 0.2, g7 0.3, g16 2.7 | g10 0.8, g21 1.4, g16 1.3 | g10 0.5, g16 2.2, g0 0.1 | n61 0.0, n63 0.1, n58 0.1 | g29 0.6, g4 0.0, g16 3.1 |
| Withheld cores of the median one | 0.1 | 0.2 | 0.1 | 0.2 | 0.1 | 0.1 |
| Offered, op/s | 2,735 | 180,067 | 80,055 | 299,981 |  | 8,496 |
| Reads at the median gateway: typical, slowest 1%, ms | 0.0, 0.0 | 297.0, 15990.8 | 8.2, 217.1 | 37486.6, 59953.0 |  | 13.5, 766.0 |
| Writes likewise | 385.0, 3489.8 | 337.9, 16252.9 | 0.0, 0.0 | 28311.6, 59917.7 |  | 0.0, 0.0 |
| Wrong answers, and loads that did not end well | 0, 0 | 0, 0 | 0, 0 | 0, 32 |  | 0, 0 |
| Carried, op/s | 2,561 | 152,262 | 75,590 | 202,323 | 142,889 | 8,088 |
| The network's limit for these requests alone, op/s | 6,780 | 386,621 | 162,712 | 391,996 | 390,732 | 20,339 |
| On the network, and its limit, GB/s | 13.1, 21.3 | 15.0, 21.3 | 10.9, 21.3 | 17.2, 21.3 | 17.0, 21.3 | 13.2, 21.3 |
| For an operation: sent, needed, KB | 5129, 3146 | 99, 55 | 144, 131 | 85, 54 | 119, 55 | 1637, 1049 |
| Of that: from gateways, to gateways, between nodes | 4314, 804, 8 | 58, 39, 1 | 4, 138, 3 | 46, 37, 2 | 57, 46, 16 | 235, 1264, 137 |
| Of that: guests' reads, appends, reads of flushes and merges, their outputs, repair's reads, its pieces, warming, the rest | 0, 3191, 797, 1099, 0, 0, 0, 43 | 23, 34, 16, 23, 0, 0, 0, 3 | 135, 0, 2, 3, 0, 0, 1, 4 | 26, 30, 11, 15, 0, 0, 1, 2 | 28, 30, 18, 25, 12, 0, 2, 5 | 1166, 0, 140, 196, 0, 0, 11, 124 |
| Written by guests, flushed and merged, GB/s | 2.69, 1.85, 0.00 | 1.65, 0.86, 1.42 | 0.00, 0.01, 0.14 | 1.94, 0.81, 1.09 | 1.35, 0.66, 1.55 | 0.00, 0.03, 0.98 |
| Decodings for a hundred reads | 0.00 | 0.09 | 0.46 | 0.15 | 0.54 | 20.84 |
| A bare echo: typical, slowest 1%, ms | 7.5, 73.2 | 16.9, 139.7 | 4.5, 54.1 | 27.7, 168.8 | 34.3, 282.3 | 15.5, 284.1 |
| Cores: in Weir, sending and the load, withheld, idle, % | 15, 19, 3, 63 | 23, 25, 4, 48 | 18, 23, 3, 56 | 26, 27, 3, 44 | 26, 27, 4, 44 | 14, 21, 2, 63 |
| The largest nodes' spindles busy, % | 34 | 43 | 21 | 46 | 61 | 65 |
| Their own thread, and the controller's, busy, % | 56, 52 | 89, 53 | 86, 14 | 92, 55 | 98, 63 | 77, 33 |
| Slow reads waited for, % |  | queue 27, map 0, network 71, flash 1, spindle 0, retry 0, decode 0 | queue 0, map 0, network 91, flash 0, spindle 3, retry 1, decode 5 | queue 16, map 0, network 82, flash 1, spindle 0, retry 0, decode 1 | queue 27, map 0, network 68, flash 3, spindle 0, retry 1, decode 1 | queue 12, map 0, network 2, flash 0, spindle 85, retry 0, decode 0 |
| Whole again, and as stated, s |  |  |  |  | 20, 20 |  |

| The rebuild | Carried, op/s | Of the limit | KB for an operation | Whole again, and as stated, s | Decoded before the loss, % |
|---|---|---|---|---|---|
| Before | 39,000 | 11% | 309 | 89, 23 | 0.42, and 1.0 and 9.6 in the earlier phases |
| Flushes and merges wait for a pause, on other machines | 142,000 | 39% | 106 | 57, 24 | 0.63, 1.2, 12 |
| With most of the other changes, on a third set | 147,000 | 38% | 99 | 49, 15 | 0.27, 0.13, 0.67 |
| After | 143,000 | 37% | 119 | 20, 20 | 0.15, 0.09, 0.46 |

So one change made nearly all the gain in the rebuild's rate. The others ended the decoding and the repair's long tail, and raised the rate before the loss from 176,000 to 202,000.
The last row has more bytes than the two before it because its repair took about a third of the time, and its merges did not stall meanwhile.

### What stands in the way

1. **The network is four fifths full.** It carries 17.0 GB/s where long streams of bare TCP carry 21.3, and a bare echo takes 34 ms. Slow reads spend 68% of their time there, and 44% of the cores are idle. Half of the limit would take 87 KB for an operation.
2. **Flushes and merges are 43 KB of the 119.** They move 1.6 bytes for each that is written, and each crosses the network 2.5 times. That follows from the room for garbage, and [the planner is at its floor](cheaper-merges.md#the-planner-is-at-its-floor).
   Only merging on the nodes, or runs that keep hot and cold addresses apart, would change it. Both need another format. With no merging at all, an operation would take about 90 KB.
3. **Repair is 12 KB,** since it reads five pieces for each that it makes. The fifth is its cross-check. What is left to gain without a new design is about 7 KB: 2 in guests' reads, 2 in appends, and 3 in reads for merges that are not used.
4. **Large nodes' own threads are 95% busy** by their processor time, although they lend connections to 1.6 further cores. Their profile is flat, and nearly half of it is in the kernel.
5. **A cold read-back still decodes for a fifth of its reads of 1 MiB,** and asks for 1.11 times what it delivers. Each such read has about nine parts. We suspect nodes that are late by themselves, which are read around without a limit, and did not trace it.

## Running it again

The first run was driven by hand. `scripts/full_size` now has its steps and makes its table, and `python3 scripts/full_size --help` lists them. The fleet, the machines' shapes and the loads are those above: 97 machines with 580 cores.
It measures the network's limit with bare TCP before the cell has data, so that `links` can be read beside every phase. The phase `peak` can be repeated at other rates, with `--label`, and with `--lose` for a machine.

`scripts/full_size/rehearse` runs all steps with a quarter of the fleet, in network namespaces whose links carry 400 Mbit/s. It was run with 7384e329, on a machine that was busy with builds, before the second run.
Even there it showed the second hard case. With no link lost, reading back sent 4.7 times the bytes that it delivered, and decoded twice for each read of 1 MiB. Warming the flash sent 3.4 times the bytes of its reads.

A phase must have ended on all machines before the next begins. The records come to over half a megabyte for each gateway, so compress them before they are gathered.
