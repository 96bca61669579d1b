# The runs at scale
<!-- The aim, and how near we are: the figures of every run at true size and on many machines -->

Scaled-down tests hide the amount of metadata at true size, and the number of machines.
These are the figures of every run at true size and on many machines, most of them from builds before the node was rebuilt for direct I/O.
[many-machines](many-machines.md) says how they were taken, and [docs/reference/scale.md](../docs/reference/scale.md) what holds now.

## Metadata at true size

    cargo bench -p weir --bench true_size -- cell        # --nodes, --extent-mib, --percent-full
    cargo bench -p weir --bench true_size -- gateway     # --volumes, --size, --nodes
    cargo bench -p weir --bench true_size -- gateway --size 64TiB --cells 8 --nodes 136    # needs tens of GB
    cargo run --release -p weir-node --example true_size -- 256
    cargo run --release -p weir-cache --example full_cache

The controllers, etcd and gateway are the real processes. The metadata is synthetic, and the nodes behind them are
stand-ins that hold no data, acknowledge writes at once, and answer reads at the speed of flash or of a spindle.

**Each figure is from a busy machine**, and from one run unless it says otherwise: a 32-core VM with a load of 40 to 160, at low priority.
The gateway's runs, but for the map miss, had 22 of the cores at normal priority, shared with other runs, and a few timers added to the gateway. Their loads are in the table.
*Earlier* runs had a load of 100 to 450, and came before [two causes of stalls](large-volumes.md#stalls-of-half-a-minute) were mended, one of them in the benchmark. Memory and
CPU time can be trusted. Times and rates are worse than a quiet machine would give.

| | Goal | Measured | |
|---|---|---|---|
| **A cell of 128 nodes and 3.2 PB**, 80% full: 1.5 million stripes of 1 GiB, 6,000 volumes | | | |
| Controller memory, active or standing by | under 4 GiB | 1.0 GiB | met |
| The same in extents of 512 MiB, once loaded | | 2.0 GiB | met |
| etcd | within its quota of 4 GiB | 99 MiB of records, a file of 114 MiB | met |
| From killing the controller to a new extent | under 5 s | 0.87 s | met |
| A placement | under 1 ms | 0.32 ms of CPU for opening, sealing and deleting together | met |
| From losing a 48 TB node (134,000 pieces) to the first repair | planned in under 10 s | 0.86 s; the other four slices of the plan are due 0.5 s apart | met |
| **A 48 TB node**: 169,000 pieces, with an empty journal and cache | | | |
| Memory | under 16 MiB a TB | 0.6 MiB a TB. The index of all 2.4 TB of its flash, measured by itself, adds 14.2 | met |
| Serving after a restart | within 10 s | 2.6 s | met |
| **A gateway with 100 volumes of 1 TiB**, wholly fragmented: three runs, at loads of 60 to 170, 20 to 60, and 12 to 21 | | | |
| Memory | under 1 GiB | 35 MiB attached, 318 MiB after random reads, 440 to 467 MiB after random writes, and at most 472 MiB through a takeover of them all and more writes. Earlier, up to 578 MiB, in a stall | met |
| From connecting to the first block, all from spindles | under 1 s | median 0.04 to 0.05 s, worst 0.07 s | met |
| Takeover of the longest tail, after the lease | under 1 s | 0.11 to 0.24 s from flash, 0.46 to 0.50 s from spindles. Earlier, up to 0.70 s | met |
| Takeover of all 100 at once, from spindles | under 1 s | worst 0.81, 0.47 and 0.52 s. Earlier, 1.03 to 2.30 s, with the gateway waiting for a core | met, but **not on a starved machine** |
| The slowest of 600,000 random writes, 128 at a time | | **3.8**, 0.86 and 1.04 s. Earlier, up to **51 s** | |
| A map miss, for each page | | 0.18 ms from flash, 9 ms from a spindle. There are at most two | |
| **A gateway with 100 volumes of 64 TiB**, the largest size, in eight cells: two runs, at loads falling from 160 to 13, and of 5 to 20 (60 for its longest tail) | | | |
| Memory | under 1 GiB, whatever the volumes' size | 399 MiB attached, 487 MiB after random reads, 797 and 799 MiB after random writes; 735 and 740 MiB through a takeover and more writes. Earlier, up to 862 MiB | met, but [not for every history](#what-would-break-next-as-of-5a1a03f) |
| From connecting to the first block, from spindles | under 1 s | median 0.51 and 0.24 s; worst **1.08** and 0.49 s. Earlier, worst 2.2 to 7.2 s | **missed** at a load over 120 |
| Takeover of the longest tail | under 1 s | 0.34 and 0.37 s from flash, 0.97 and 0.75 s from spindles | met, barely |
| Takeover of all 100 at once | under 1 s | worst 8.9 and 7.6 s. In the first, the gateway's one thread ran for 7.9 s, 5 of them while it took in the lists of extents. Earlier, 13 and 15 s | **missed** |
| The slowest of 600,000 random writes | | 1.0 and 1.1 s; after the takeover, 0.69 and 0.65 s. Earlier, **29 and 62 s** | |

After a failover, writes go on at once, but comparing every node's inventory took 29 and 42 s (at loads of 13 and 68; a starved controller takes minutes), and status shows a node as
suspect until its turn. With no warm standby, a controller answered after 5 to 13 s.

In those two runs a new extent came 0.62 and 0.74 s after the kill. The second began its repair in 1.2 s. The first could not time it, since some job had begun
before the node was lost; why is not known. In one run of a slightly older build, under a load that rose from 10 to 60, **the controller was replaced needlessly, and repair began after 25 s.**

## Where one controller tops out

256 volumes open, seal and delete extents as fast as they can, on three etcd members.

| Nodes | Extents | Idle | CPU for a change | Changes a second | Extrapolated to a whole core |
|---|---|---|---|---|---|
| 128 | 1,500,000 | 0.016 cores | 0.11 ms | 7,100, on 0.76 cores | 9,400 |
| 1,024 | 150,000 | 0.10 cores | 0.14 ms | 3,700, on 0.54 cores | 7,000 |

So the number of nodes hardly matters. What bounds a cell is its number of extents, at 0.7 KiB of memory each, and the
reach of a failure. At true size, 90,000 writes a second fill less than one extent a second.

## 1,000 nodes on one machine

Eight cells, 16 gateways and 4,000 volumes on that same machine, three times. Nearly idle, the whole cluster took 0.7 to
0.8 cores. It carried 50,000 op/s on 10 to 12 cores, and after losing two of its largest nodes was whole again in 4.7 to
5.3 s, with no error or wrong answer.

In those runs other work filled the machine, and read p99 was 0.2 to 2.4 s. In one later run on the quiet machine it was **3.4 ms**,
with 0.06% of reads over 10 ms, and the cluster was whole in 4.3 s of a stated 9.

## Harrowgate on 64 machines

On 64 four-core VMs, each with a throttled node, a gateway and its share of the load, and three also with etcd and a
controller. 3,000 volumes of 4 MiB, 32 MiB of node for each TB, no TLS. The load is the main job's, 70% reads, with every
read checked. Each volume has exactly its share of one cluster-wide skew, so the busiest gateways carry 12,000 op/s and most
about 3,300. At 300,000 op/s, offered and carried, a machine with a 48 TB node is cut off from the network, silently, for the last 56 s of 100.
**Each row is one run, and the first three are all that this build had.** The third came on the cluster of the second, once that was healed.

| The gateway cut off with it carried | Reads over 10 ms (p99) in the 10 s before | In the 20 s from the cut | After that | Longest stall | Whole again | Stated bound | Cores: Weir and etcd | A bare UDP echo's p99 in the three windows |
|---|---|---|---|---|---|---|---|---|
| 3,300 op/s | 0.63% (7.9 ms) | 0.92% (9.7 ms) | 0.65% (8.2 ms) | 0.27 s | 7.9 s | 22 s | 24.5 | 4.4, 4.9, 4.6 ms |
| 3,300 op/s | 0.64% (8.2 ms) | 0.78% (9.2 ms) | **1.68%** (23 ms) | 0.55 s | 8.5 s | 22 s | 25.6 | 4.5, 5.0, 4.6 ms |
| 12,200 op/s | **1.93%** (61 ms) | **1.87%** (29 ms) | 0.92% (9.7 ms) | 0.39 s | 9.0 s | 23 s | 25.4 | 4.9, 4.6, 4.4 ms |
| *Earlier, on other VMs, before repair was paced* | **1.25%** (11 ms) | **4.4%** (197 ms) | **1.23%** (11 ms) | 0.76 s | 8.3 s | 21 s | 24.4 | 5.0 ms before |

No answer was wrong, no request failed, and every block was verified afterwards. Five seconds of the time to be whole are `rebuild_after`. Percentiles
are rounded up, by as much as an eighth. The table leaves out the 46 or 47 volumes of the gateway that was cut off. Their
clients gave up on it after 5 s and moved to another, and stalled for 6.4 to 7.0 s in all. With them, **1.3, 1.2 and 4.4%** of reads were slow from the cut.

**The latency target was met in one run of those three,** and then only without those volumes. The goal of no stall over 200 ms was missed in all three. The target was met in none of [five later runs](#again-on-slower-vms), nor in [four after those](#once-more-with-a-dead-link-and-a-dead-controller).
With nothing failing, in 12 to 44 s at each rate on the second cluster:

| Op/s | Reads over 10 ms | Read p50 | The echo's round trip, p50 and p99 | Cores: Weir and etcd | The VMs' tunnels | Op/s for each of Weir's cores |
|---|---|---|---|---|---|---|
| 100,000 | 0.63% | 1.6 ms | 1.1 and 2.5 ms | 14.0 | 16 | 7,100 |
| 200,000 | 0.47% | 1.9 ms | 1.2 and 3.1 ms | 20.3 | 23 | 9,900 |
| 250,000 | 0.48% | 2.0 ms | 1.2 and 3.3 ms | 22.7 | 25 | 11,000 |
| 300,000 | 0.92% | 2.3 ms | 1.3 and 4.3 ms | 25.0 | 27 | 12,000 |

- **At p99, the network takes nearly half of the 10 ms.** These VMs talk through tunnels in user space, which used more CPU than Weir did. No process
  of Weir's used more than 0.35 of a core. Processors differ between such VMs by up to a factor of two.
- **Each miss is mostly one bad second,** with 12 to 27% of reads slow, and none of them fell at the cut or in the bulk of the rebuild. Each time, a bare echo to or from the same VM
  took 70 to 250 ms. That VM was the busiest: it had the active controller, an etcd member, a 48 TB node and 12,000 op/s of clients.
  So the delay began below Weir. But Weir does not hide it: most reads of some busy gateways on other machines were slow too.
- **The rebuild now costs little.** In its worst second 2.1 to 2.2% of reads were slow, where it had been 35%. That is still over the target, and
  here it lasts for two or three seconds. See [the journal](many-machines.md#64-machines-again).

### Again, on slower VMs

A later build, on 64 other VMs. Three 48 TB machines were cut off in turn on one cluster, each for 32 s, and each 29 s after the last came back.
The build of the first three rows above then took the first two cuts on the same VMs. The columns are as above, but the last 14 to 19 s include the machine's return.

| Build | The gateway cut off carried | Reads over 10 ms (p99) before | From the cut | After that | Longest stall | Whole again | Stated bound | Cores | The echo's p99 |
|---|---|---|---|---|---|---|---|---|---|
| Later | 3,300 op/s | **4.4%** (53 ms) | **6.3%** (70 ms) | **5.5%** (221 ms) | 0.22 s | 10.9 s | 26 s | 27.7 | 6.3, 9.8, 8.4 ms |
| | 3,300 op/s | **4.2%** (32 ms) | **4.8%** (53 ms) | **2.8%** (16 ms) | 0.50 s | **33 s, when the machine came back** | **25 s: missed** | 27.4 | 8.7, 9.1, 6.4 ms |
| | 12,200 op/s | **2.2%** (14 ms) | **4.3%** (59 ms) | **3.6%** (37 ms) | 0.25 s | 14.7 s | 26 s | 27.3 | 6.4, 8.9, 10.2 ms |
| Earlier | 3,300 op/s | **2.5%** (17 ms) | **3.5%** (24 ms) | **3.7%** (22 ms) | 0.38 s | 9.6 s | 22 s | 26.0 | 7.5, 9.5, 9.5 ms |
| | 3,300 op/s | **4.7%** (18 ms) | **6.4%** (37 ms) | **5.8%** (27 ms) | 0.27 s | 10.6 s | 23 s | 26.3 | 10.0, 12.5, 11.3 ms |

No answer was wrong, no request failed, no extent had two pieces on one machine, and every block was verified. Clients that had to change gateway stalled for 6.3 to 7.2 s.

- **Both builds missed the latency target here, by about as much.** A bare echo took nearly all of the 10 ms. The later build used 5% more CPU.
- **Once, repair missed its stated bound.** 97% was whole after 10 s, but 4 MiB was still degraded after 33 s. [The cause is not known](many-machines.md#a-slow-end-to-a-rebuild), but a dead link would fit, and repair now goes around one.

### Once more, with a dead link and a dead controller

A build with that change and with [the jury](rollback-quorum.md), on 64 other VMs. One cluster took the same three cuts, at the same times. Then its active controller was killed, and left dead.
Last, the first machine's processes were frozen for 35 s, and a second into that the link between two other 48 TB machines was cut for as long. **Each row is one run at 300,000 op/s.**

| Fault, and what that gateway carried | Reads over 10 ms (p99) before | From the fault | After that | Longest stall | The same, for that gateway's clients | Whole again | Stated bound | Cores | The echo's p99 |
|---|---|---|---|---|---|---|---|---|---|
| Cut off, 3,300 op/s | **1.6%** (13 ms) | **1.7%** (14 ms) | **1.3%** (12 ms) | 0.14 s | 6.5 s | 10.1 s | 24 s | 25.4 | 7.9, 7.2, 5.7 ms |
| Cut off, 3,300 op/s | 0.98% (10 ms) | **1.6%** (13 ms) | **1.9%** (14 ms) | 0.27 s | 6.5 s | 9.8 s | 25 s | 25.1 | 5.1, 6.5, 7.1 ms |
| Cut off, 12,200 op/s | **1.5%** (12 ms) | **2.6%** (16 ms) | **1.2%** (11 ms) | 0.31 s | 6.3 s | 10.2 s | 25 s | 25.4 | 6.3, 8.1, 6.1 ms |
| The controller killed | **2.3%** (15 ms) | **2.2%** (18 ms) | | 0.25 s | | | | 25.5 | 5.5, 5.5 ms |
| Frozen, 3,300 op/s, and a dead link | **1.8%** (13 ms) | **2.7%** (16 ms) | **1.8%** (14 ms) | 0.15 s | 6.8 s | 10.9 s | 23 s | 25.8 | 5.2, 6.5, 5.2 ms |

No answer was wrong, no request failed, no extent had two pieces on one machine, and every block was verified.

- **Every rebuild kept its bound,** also the one with a dead link. No link died unasked this time, so this does not show what caused the earlier miss.
- **A failed gateway's clients were served again within the promised 10 s.** None of those machines had a controller. With those clients, 2.1, 2.0, 4.9 and 3.0% of reads were slow from the fault.
- **Killing the controller stopped no client.** A standby led after 0.1 s, and had checked every node within 0.9 s. In that one second **10% of reads were slow**, and the slowest took 0.14 s.
- **The latency target was missed again,** and with nothing failing too: 1.3% of reads were slow even at 100,000 op/s, with the echo's p99 at 5.5 ms. Three rows of five also miss the goal of no stall over 200 ms.
  The VMs are not the last set, so the better figures cannot be put down to the build.

## From 64 to 1,000 nodes

On 8, 32, 64 and 125 four-core VMs, in 1, 2, 4 and 8 cells. Each VM is a failure domain with eight unthrottled nodes of Harrowgate's
mix, a gateway, and checked load on 32 volumes of 2 MiB, in whichever cells they fell. Each cell has three etcd members and controllers.
**Each point is 6 to 14 s of one run.** The VMs were not dedicated: at 1,000 nodes their hosts took away 8 cores' worth of time.

![Operations per core, read p99 and control traffic against the number of nodes](../docs/images/scale.svg)

| | 64 nodes | 1,000 nodes | Goal: 80% |
|---|---|---|---|
| Op/s for each of Weir's cores, at the same load for each VM | 5,100 | 4,950, at 300,000 op/s | 97%: met |
| The same, with 32 requests outstanding for each VM | 10,060 | 7,720, at 702,000 op/s | 77%: **missed** |
| Op/s for each VM in that run | 9,120 | 5,610 | 62%: **missed** |

Control traffic is flat. Latency is not, and follows the network's: at the fixed load a bare echo's p99 was 3.1, 6.0, 8.9 and 7.6 ms.
Throughput probably falls because the same requests are spread over more connections, so fewer share a packet or a wake-up. That is not shown.

**Five of the 125 machines then failed within 1.2 s**, at 300,000 op/s. Three, in three cells, were cut off, one of them with an
active controller and an etcd member. In a fourth cell, two of the largest had every process killed. That is 40 nodes and five gateways.

| Wrong answers, failed requests | Whole again | Stated bound | Longest stall | The same, for clients that had to change gateway | Reads over 10 ms at the other gateways: before, during, after |
|---|---|---|---|---|---|
| 0, 0 | 10.0 s | 19 s | 1.8 s | 8.7 s | **3.0%, 4.9%, 2.8%** |

No extent had two pieces on one machine. The five came back, and every block was verified.

## 1,000 nodes on 250 machines

On 250 two-core VMs, in 8 cells. Each VM is a failure domain with four unthrottled nodes, a gateway, and checked load on 16 volumes
of 2 MiB. Those are either all in the VM's **own cell**, as the design intends, or spread over **every cell**. For 64 nodes, 240 of the same
VMs ran 15 clusters side by side, through the same steps. **Each figure is 10 to 14 s of one run**. They are the lower half of the plot above.

| Load for each VM | Volumes in | Op/s, 1,000 nodes | Op/s for each of Weir's cores, 64 → 1,000 nodes | Goal: 80% | Read p99, ms | Control traffic for each node, kB/s |
|---|---|---|---|---|---|---|
| 400 op/s | own cell | 100,000 | 2,120 → 2,220 | 105% | 13 → 16 | 1.0 → 1.1 |
| | every cell | 100,000 | 2,140 → 2,110 | 98% | 18 → 24 | 1.1 → 2.5 |
| 1,200 op/s | own cell | 300,000 | 3,850 → 4,020 | 104% | 29 → 43 | 1.1 → 1.2 |
| | every cell | **overloaded** | see below | | | |
| 16 requests outstanding | own cell | 444,000 | 5,150 → 4,940 | 96% | 35 → 39 | 1.4 → 1.3 |
| | every cell | 378,000 | 5,730 → 4,700 | 82% | 33 → 45 | 1.3 → 2.4 |

**With gateways kept to one cell the goal is met, and control traffic is flat.** Across every cell it is borderline: 82% here, and 77% above.

- The two closed-loop figures at 64 nodes are of one arrangement, a minute apart, so a tenth is noise. An earlier run gave 90% for the 96%.
- A cluster of 64 nodes has twice the controllers and etcd members for its size. Counting only nodes and gateways, the five ratios are 96, 90, 98, 93 and
  just under 80%. For each VM, closed-loop throughput was 87% and 68% of that at 64 nodes.
- **These VMs cannot show the latency target, at either size.** A bare echo's p99 was 11 to 66 ms. The tunnels used about as much CPU
  as Weir, and the hosts took away 21 to 56 cores' worth of time. Processors differ between such VMs by up to a factor of two.

**At 300,000 op/s across every cell, the cluster was overloaded, and did not degrade gracefully.** Nothing had been made to fail, but the
echo's p99 rose to 0.8 s. 78% of reads took over 10 ms, one volume stalled for 46 s, and 17,289 of 6 million requests were still unanswered 30 s after the load
ended. No answer was wrong. See [the journal](many-machines.md#250-machines). The simulator has since shown a collapse of that kind,
in which late nodes were taken for failed ones. [That is mended](overload.md), and was tried [on 64 machines](#1024-nodes-on-64-machines-overloaded), but this run has not been repeated.

**Eleven machines then failed within about 4 s**, with volumes in every cell. Three were cut off, two had every process killed, and six lost
power, with their unsynced writes. Three of those six, in one cell, started again at once, and the other eight machines stayed away for half a minute. Two had an active
controller and an etcd member. The first row began while the overload was still draining; the second is a fresh cluster.

| Offered | Wrong answers, failed requests | Whole again, from the first fault | Stated bound | Longest stall | The same, for clients of the failed gateways | Reads over 10 ms at the other gateways: before, during, after |
|---|---|---|---|---|---|---|
| 300,000 op/s | 0, 0 | 24.9 s | 19 s, said at 7.7 s | **8.1 s** | **21 s** | **23%, 42%, 40%** |
| 100,000 op/s | 0, 0 | 18.0 s | 19 s, said at 3.8 s | 1.3 s, and **8.9 s** on one starved VM | 7.6 to 8.8 s, and once **16 s** | **3.4%, 6.9%, 5.8%** |

Both times, none of some 50,000 extents had two pieces on one machine, or one on a lost node. The machines came back, and all 4,096,000 blocks were verified.

**Not measured:** more than 250 machines; TLS or throttled disks at 1,000 nodes; any run longer than a few minutes. That the design
holds on 1,000 machines is an extrapolation. With gateways kept to their cell, a cell there would have 125 of them, as each had on the 125 VMs.
Otherwise it would have up to 1,000, and control traffic for each node, which was 1.1 kB/s with 31 gateways and 2.5 with 250, would reach about 7 on a straight line.

## 1,000 machines

Each VM had one core. Three of each cell had etcd, and three of each cluster the directory's. Every other had a node in memory, a gateway without a read cache, and eight volumes of 2 MiB in its own cell.
The load was 200 op/s of 4 KiB for each, 70% reads, with a skew of 1 among volumes and among blocks. There were eight racks in a cell, and no TLS. The echo was UDP, to each other machine of the cell in turn.

The small clusters had three controllers and three directory processes. The large one had one controller for each cell and one directory, which its gateways did not use. [The story](many-machines.md#1000-machines) says why.

| | Six clusters of 64 | One of 1,000 |
|---|---|---|
| Nodes with records | 348 | 957 of 973 |
| Measured | 33 s, from 15 s into the load | 23 s, from 12 s into it |
| Op/s | 69,600, all that was offered | 170,000 |
| µs for an operation: gateways, nodes | 308, 286 | 394, 339 |
| The same, for the 384 machines of the six clusters | | 390, 344 |
| Controllers, etcd, directory | 20, 49, 3.5 | 12, 11, 0 |
| Nodes and gateways together, from the cheapest cluster or cell to the dearest | 581 to 620 | 600 to 907 |
| The busiest controller: share of a core, connections | 18%, 359 | 30%, 614 |
| Messages to the controllers, and bytes both ways, for each node and second | 11, 33 kB | 8.3, 35 kB |
| Files open in the median gateway and node | 180, 218 | 260, 274 |
| Reads over 10 ms, echoes over 10 ms | 3.8%, 2.3% | 11.9%, 5.1% |
| At the median gateway: read p99, write p99 | 14, 24 ms | 40, 352 ms |
| Time withheld by the hosts | 2.3% | 3.5%, and 10% in the dearest cell |

**An operation cost 24% more, against a goal of 10%,** or 14% with all processes. A cell had twice as many nodes, all 1,000 VMs were busy and not 384, and some guests were still filling their volumes. We cannot say how much each of those explains.
In the following minute, 3 to 4% of reads were slow in the cells without a fault, beside 2 to 3% of echoes.

- No answer was wrong, in 12.5 million blocks. Cells 0, 3, 5 and 7 were read back whole. The loads of the other four had not all ended, so **their last answers are unchecked.**
- In cells 1 and 4, 32 fills stalled for up to 40 s and gave up, before any fault. Some of their controllers' or etcd's machines had been overwhelmed minutes before. It was not traced.
- **A node of cell 1 was destroyed.** Of 87 MiB, 2 were still degraded 9 s after status had noticed, and none after 26 s. It had stated 17.
- **A rack of cell 2 was destroyed,** with 15 nodes and a member of etcd. Repair began, and then up to 20 more nodes were suspect or lost at a time. After 45 s, 2.4 GB were degraded, and nearly all reads were slow.
  Half of the echoes were slow or lost too. The VMs' network reported missing links for 65 machines of cells 1 and 2 afterwards, so we do not know whether repair overloaded it, or it failed by itself.
- **Cell 3 was cut off** for about the last 15 s of its load, and its guests did not notice. Cell 4 was split in halves at the same time, and had not been joined again when the records ended.
- Status for the whole cluster, with 7,784 volumes, took 4.4 s. Creating a cell's 976 volumes took 0.4 to 1.1 s.

## 1,024 nodes on 64 machines, overloaded

250 VMs could not be had again, so this stands in for a repeat. It has a quarter of the gateways, and is not the same test. Each of 64 four-core VMs is a failure domain with
16 unthrottled nodes, a gateway and checked load on 64 volumes, in 8 cells. The build that collapsed on 250 machines then ran on the same VMs. **Each row is one run of 14 to 20 s.**

| Build | Volumes in | Offered | Carried | Reads over 10 ms (p99) | The echo's p99 | Longest stall | Reconnections |
|---|---|---|---|---|---|---|---|
| Mended | own cell | 300,000 op/s | all | 0.63% (8.7 ms) | 5.6 ms | 0.39 s | 0 |
| | | 64 outstanding for each VM | 754,000 | 6.0% (19 ms) | 16 ms | 0.21 s | 0 |
| | every cell | 300,000 op/s | all | 11% (31 ms) | 21 ms | 0.34 s | 0 |
| | | 64 outstanding for each VM | 405,000 | 30% (35 ms) | 32 ms | 0.29 s | 0 |
| | | **614,000 op/s** | 612,000 | 89% (3.0 s) | 207 ms | 0.50 s; **7.6 s** for five VMs' clients that ran on neighbours | 53 |
| Before | every cell | 300,000 op/s | all | 15% (74 ms) | 30 ms | 0.43 s | 0 |
| | | **614,000 op/s** | 518,000 | 97% (21 s) | 365 ms | **23 s**; 24 s for those clients | 3,436 |

**The old build collapsed here too, and the mended one did not.** Straight after its overload, at 102,000 op/s, 0.27% of reads were slow. Both builds answered every request in the end, and none wrongly.

- **A starved controller was replaced within 4.2 s.** It was let run for 50 ms of each second, at 102,000 op/s. The longest stall was 0.20 s.
- **Five machines failed within 2.3 s,** at 300,000 op/s across every cell: two were cut off, one had every process killed, and two lost power, one of which started again at once. That is 80 nodes, five gateways and two active controllers.
  The cluster was whole after 15.4 s, of a stated 22. At the other gateways the longest stall was 0.37 s, and 8.6, 26 and 22% of reads were slow before, during and after.
- **Gateway failover still missed its 10 s.** The clients of three failed gateways stalled for 8.2 to 9.1 s, but those of the two whose machines also had an active controller for **14.3 and 15.3 s**. [Two causes](failover.md#after-the-lease) have since been mended, and tried on ten machines.
  [Two causes have since been mended](failover.md#after-the-lease). On ten VMs, with the successor's network capped, that took such a stall from 20 and 25 s to 7.9 and 7.5 s. This run was not repeated.

No request failed, and none of 47,000 extents had two pieces on one machine, or one on a lost node. The machines came back, and all 4,194,304 blocks were verified.

## What would break next, as of 5a1a03f

1. **A gateway with several petabytes.** Pages are in a bounded cache, but a few [packed numbers](large-volumes.md#6400-tib-on-one-gateway) for every extent
   and index page stay in memory. The benchmark's extents are regular: 512 MiB, in three copies, never repaired. By calculation, stripes of that size and of all ages
   would take about 180 MiB more on 100 volumes of 64 TiB, which is all that is left of 1 GiB, and a rebuilt piece in each another 100. Extents of 1 GiB
   would about make up for the first. Time gives out sooner: each checkpoint of such a volume stores about 3 MB of summary, and uniform random writes
   to all 100 cost 250 to 330 µs each (420 to 450 on the starved machine). The summary would have to be paged as the map is.
2. **Small extents.** A controller would pass 4 GiB at about 6 million, which is a full cell at 256 MiB each.
3. **A starved controller.** With a quarter of a core, a full cell failed over needlessly, and one renewal waited 10 s.
   Writes then wait too. Noting that a node is suspect or lost is still one step over all its pieces, though a controller no longer
   [takes its own backlog for their silence](large-volumes.md#starved-controllers). Deleting 830 TiB of volumes in one call kept one from answering for over 6 s.
   On a starved VM, one led for another 14 s while clients stalled for as long. A standby [now replaces it](failover.md#a-starved-leader), and did so on VMs when one was starved on purpose.
4. **Uniform random writes over a large map.** Each costs a page read, and nearly half a slot of checkpoint. The gateway
   spent about 50 µs on such a read, and 90 to 210 µs on such a write with its cleaning. See [the block map](block-map.md).
5. **Sessions.** A gateway renews 2.5 times a second in each cell that it is in. It closes idle connections, and leaves a cell that its guests have left. But unless the
   operator [keeps gateways to one cell](../docs/guide/cells.md#keeping-each-gateway-to-one-cell), one with many guests still talks to every node. On 250 VMs, that is what broke first.
6. **The directory's volume list,** which lists all of a cell's names twice for each call that creates or deletes there.
7. **Repair on a slow network.** It is paced by spindles, not by the network. On 64 VMs, 1 to 2% of reads were slow for as long as it ran, and more on slower ones, and at true size that is hours.

## The page of release 0.3.1

These were in [the manual](../docs/reference/scale.md) until release 0.4.0.

    cargo bench -p weir --bench true_size -- cell        # --nodes, --extent-mib, --percent-full
    cargo bench -p weir --bench true_size -- long-steps  # rack, rack-alone, purge or commands
    cargo bench -p weir --bench true_size -- gateway     # --volumes, --size, --nodes
    cargo bench -p weir --bench true_size -- snapshot    # --size, --volumes, --rate
    cargo run --release -p weir-node --example true_size -- 256
    cargo run --release -p weir-cache --example full_cache
    cargo run --release -p weir-sim --example aged_cell  # --full-percent, --skew, --volumes

| | Measured |
|---|---|
| A cell with 1.3 million stripes, of which one volume has 800,000 (`-- long-steps commands --largest-volume 800000`) | The leader pauses for 0.05 s to open that volume, 0.12 s to give it a new policy, and 0.17 s to drain a largest node. Its death costs about 1 s |

### A quarter of Harrowgate on 16 machines

**The target of 1% is missed, and so it is by the network itself in most periods.** Each of 16 four-core VMs had a throttled node on tmpfs, and all but one a gateway and checked load. That one, with a 48 TB node, was cut off at 75,000 op/s.
The busiest volumes had 12,000 op/s. The builds took turns on the same VMs, whose hosts withheld 5 to 6 of the 64 cores. Each row is one run, and no answer was wrong.

| Build | Op/s carried | Reads over 10 ms: before, for 20 s from the cut, afterwards | Bare TCP echoes over 10 ms | Whole again | Stated bound |
|---|---|---|---|---|---|
| c95fa7c1, with f4ee0de4's change | 75,000 | **1.4, 2.1** and **1.8%** | 1.1, 3.1 and 1.9% | 35 s | 48 s |
| | 75,000 | **2.0, 1.6** and **2.9%** | 0.9, 1.0 and 1.6% | 41 s | 54 s |
| | 75,000 | **2.7, 2.5** and **1.4%** | 1.4, 1.4 and 0.5% | 28 s | 41 s |
| 21f389c9 | 75,000 | **14, 20** and **14%** | 3.8, 3.0 and 1.8% | 43 s or more | 58 s |
| | **74,200** | **27, 48** and **37%** | 3.7, 11 and 6.4% | 34 s | 45 s |
| | **72,600** | **35, 49** and **48%** | 6.5, 11 and 10% | 43 s or more | 58 s |

The newer build was at most 1.3 points above the echo. [The journal](many-machines.md#why-do-the-busiest-volumes-still-fall-behind) has the details.

### Harrowgate on 64 machines

**The whole load is carried, with fewer slow reads than the network has slow echoes. Both miss the target of 1%.** The same trial ran on 64 four-core VMs, with 3,000 volumes and 300,000 op/s.
The hosts withheld 15 to 23 of the 256 cores. No answer was wrong, and every block was read back.

| Build | Op/s carried | Reads over 10 ms: before, for 20 s from the cut, afterwards | Bare TCP echoes over 10 ms | Whole again | Stated bound |
|---|---|---|---|---|---|
| 9d0ffb28, with f4ee0de4's change | 300,000 | **1.7, 1.5** and **1.2%** | 3.9, 3.8 and 3.0% | 11 s | 15 s |
| | 300,000 | **1.1, 1.1** and **1.2%** | 1.2, 2.3 and 3.2% | 10 s | 16 s |
| | 300,000 | **4.7, 3.9** and **3.3%** | 4.8, 4.3 and 3.8% | 11 s | 16 s |
| 21f389c9 | **274,700** | **41, 47** and **46%** | 2.8, 4.4 and 5.6% | 11 s | 16 s |
| | **280,200** | **43, 46** and **44%** | 4.9, 6.3 and 5.4% | 11 s | 17 s |
| | **267,300** | **49, 49** and **48%** | 9.4, 8.7 and 6.9% | 11 s | 16 s |

Reads can beat the echo because gateways answered 96% of them from memory. Small volumes flatter that share. The VMs' traffic goes through tunnels, with a round trip of 2 ms, and their speeds vary.
[The journal](many-machines.md#does-it-hold-on-64-machines) has the writes and the processor time.

A node exchanges 2.6 kB a second with its controllers, [with 128 nodes as with 1,000](leases-on-nodes.md#at-a-thousand-nodes).
