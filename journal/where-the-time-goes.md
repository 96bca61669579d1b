# Where the time goes
<!-- The aim, and how near we are: the main job with real requests on 64 storage machines, beside its limit -->

**The question for many machines.** One machine runs out of cores at a third of `real-peak`'s rate, for a quarter of the fleet. What holds the whole job back when every node has cores of its own:
processors, the network, spindles, or waiting for each other?

**At full size, 8a610585 carries 59,000 of the 300,000 op/s during a rebuild, and this hardware's limit is about 315,000.** The network is full while half of the cores are idle,
because an operation puts 200 KB on it where 58 are needed. No answer was wrong, no request failed, and every block was read back.

## The run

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

## The table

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

## The hard cases that it found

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

## Running it again

The first run was driven by hand. `scripts/full_size` now has its steps and makes its table, and `python3 scripts/full_size --help` lists them. The fleet, the machines' shapes and the loads are those above: 97 machines with 580 cores.
It measures the network's limit with bare TCP before the cell has data, so that `links` can be read beside every phase. The phase `peak` can be repeated at other rates, with `--label`, and with `--lose` for a machine.

`scripts/full_size/rehearse` runs all steps with a quarter of the fleet, in network namespaces whose links carry 400 Mbit/s. It has been run with 7384e329, on a machine that was busy with builds, and not yet on separate machines.
Even there it showed the second hard case. With no link lost, reading back sent 4.7 times the bytes that it delivered, and decoded twice for each read of 1 MiB. Warming the flash sent 3.4 times the bytes of its reads.
