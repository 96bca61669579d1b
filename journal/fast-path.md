# The fast path
<!-- Nodes: batches, groups of writes and hot blocks in the gateway, and what each gave -->

The main job took 98 µs of processor time for an operation and failed, and a skeleton with the same messages needed 27 to 55.
A gateway now takes a turn's requests as one batch, answers hot reads from memory, and sends small writes in groups.

**How we measured.** Each change had a switch that a running cluster read once a second, so the rows of one table come from one cluster, in turn.
The machine was a quiet 32-core AMD EPYC VM with files on tmpfs. It is slower than the one that gave 98 µs, and the load ran on it too.
*Peak* is the cluster and the load of `peak` for 7 s, without its failure. *Mixed* and the loads on one volume are those of `peers/compare`, for 2 to 4 s.
Unless a row has several figures it is one run, and differences under 5% mean nothing.

## Where the time was

On a quarter of the cluster, a gateway's threads had 37% of all the time, and two thirds of that was Weir's own code. No function had more than 5% of a thread.
A request was a task of nested futures, and each layer checked the owner, the limits, the lease or the clock for itself.

## No call for a whole batch

We had planned one call to each node for all the volumes of a turn. But at the peak some 25 threads call 64 nodes, so a link carries about 300 calls a second, and
nearly every such call would have had one item. Where a link is busy, a turn's frames already leave in one send. A new call would have saved 24 bytes and one small
checksum for each item, and needed a gate and a second path for version 9. It was not built. **What pays is to send fewer messages.**

## What each change gave

| Added in turn | Peak over TCP: op/s carried | µs, gateways + nodes | Mixed: op/s | µs | One volume, op/s | One read, µs |
|---|---|---|---|---|---|---|
| None | 239,000 | 53.6 + 55.5 | 363,000 | 43.4 | 79,000 | 140 |
| Batches, and groups of writes | 237,000 | 52.8 + 56.6 | 404,000 | 39.0 | 85,000 | 120 |
| The read cache | 266,000 to 298,000 | 41 + 43 | 473,000 to 494,000 | 32 | 100,000 to 114,000 | 41 |

**Batches.** The owner, the volume's state, the lease and the clock are looked at once for all that a socket has brought. The reasons for which a request may have to
wait are one function, `Volume::hinders`, and the waiting itself is one boxed future that is built only then. A batch's read of hot blocks takes effect at the instant of that
one reading of the clock, which is after the request arrived, so the lease covers it.

**The wrong guess** was that this would save 20 µs at the peak. It saved nothing that we could measure there, although it saves a tenth where batches are large. At the peak most
batches have one request, and the time goes on sockets, and on first touching a volume's memory.

**A read that goes to a node still has a task and an alarm.** Hedging, decoding and retries are written as futures, and a slab of plain states would have needed a second copy of them.
Such reads are an eighth of all at the peak. An alarm is now an entry in a heap, which a cancellation only marks. That was not measured by itself.

**The read cache** took 87% of the reads on a quarter of the cluster. Slots never change, so a block is good for as long as the map points to its slot, and nothing is invalidated.
A block is admitted at its second fetch, so reads that do not repeat cost no copy. A write replaces a block that is there, since a fifth of this load's writes go to its hottest blocks.
**The scenario flatters the cache:** its volumes are 4 MiB, and 16 MiB for each of 25 threads is an eighth of its working set. Real guests have caches of their own, which take the hottest blocks first.

**Groups.** A turn's small writes are copied once, into the slots of one append, and pass the permit, the limits and the lease as one request. While the group before is in flight a group
stays open for half the time that groups take. Keeping just one append in flight would add half to a write's latency, which a guest with a window of 16 cannot afford.
That wait gained little by itself: 108.4 µs against 110.4 at 200,000 op/s, with a write's median at 6.3 ms against 5.8. Nodes now gather appends too, and take most of the gain.

## Hot volumes waited for extents

Once the metadata had recorders, the peak fell to 240,000 op/s. Even at 200,000 a third of the reads were slow, with cores to spare. The stages of slow writes
showed why: 80% of their time was in the log's queue. This cell's extents are 1 MiB, a hot volume fills 14 a second, and a log opened one at a time unless that took 150 ms.

| Attempt | Result | |
|---|---|---|
| Extents that last half a second, however small the volume (b96414ec) | 782 openings a second against 822. The limit was the cell's, which is a 128th of its smallest node, and not the volume's | removed in b1368389 |
| A busy log asks for 250 ms of room ahead, in as many openings as that takes. Together with choosing recorders that have much flash | 300,000 op/s carried. At 200,000, 0.46% of reads were slow. An opening took 14 ms at the median, and 152 at p99 | kept |
| The same recorders without that lead, at 200,000 op/s | 0.47% slow. So the recorders were the cause, and the lead is for a slower store. It was not measured by itself at 300,000 | |

## Polling on nodes

| A node polls before it sleeps | One write, median µs | Mixed: op/s, and nodes' µs | Nodes' µs at a steady 100,000 op/s | |
|---|---|---|---|---|
| Never | 178 to 236 | 343,000 to 421,000; 17 | 43 | |
| Always, for 200 µs (on an earlier build, whose mixed load ran at 480,000) | 105 | 589,000; 21 | | |
| While messages come within 300 µs and cores are free (2bac4fab) | 154 to 268 | 474,000 to 529,000; 26 | 80 | removed in 8a78addd |
| While one peer's messages come within 500 µs and cores are free | 107, 126 | 447,000, 463,000; 16 | | kept |

The third way polled where it was wasteful, and seldom for a lone writer, whose cycle without polling is close to 300 µs.

## The tuning modules, again

| Switched off | Peak, µs | Elsewhere | |
|---|---|---|---|
| Prefetching the next task | 82.6, against 79.0 and 83.9 | Mixed: 497,000 op/s against 486,000 | deleted |
| Spare blocks | 85.2 | Mixed: no change | kept, for 1 to 7% |
| Giving up preemption | 81.5; in two later clusters 90.2 against 85.9, and 83.1 against 81.8 | Nodes are switched a quarter more often | kept, for about 2% |
| Pauses | 103 against 87 | | kept |
| Large sends on other threads | | 1,730 MiB/s read and 898 written, against 2,090 and 1,100 | kept |
| Large receives on other threads | | 1,990 and 1,000, for a sixth less processor time | kept |

Avoiding the cores of a disk's interrupts needs a real disk, and was not measured. The Unix sockets were not compared with TCP on one cluster.

## What else did not help

| At the peak | Result |
|---|---|
| Pauses of 300 µs on every gateway thread and 900 on nodes, with groups open for up to 4 ms | 77 µs against 82, but no fewer slow reads |
| Pauses of 800 and 1,500 µs | 80 µs, against 84 with those above |
| Splitting no thread merely because it waits for a core | 22 threads for 24, and no gain |
| Making all heaps huge pages while running | Twice the memory, and no gain. The collapse disturbed the run |

## What is left

One run of `peak` as written carried its 300,000 op/s at 77 µs, and **failed**: 2.8, 19 and 5.3% of reads were slow, and the write p99 was 430 ms.
Weir and its load all but filled the machine. It was not run as written over TCP, at a higher rate, or with two copies.

In the short runs over TCP a gateway takes 40 µs, the nodes 42 and the controller 2, so **the goal of 60 is missed.** Offered 450,000, the cluster carries 327,000.
Nodes now serve few reads, so nearly all of their time is writes: over 40 µs for each copy. In a gateway 36% is sending and receiving, 55% is Weir's own code and its copies,
and no function has 5%. Most messages belong to the many quiet volumes, which have nothing to batch.

A gateway's memory grew by 15 to 35 MiB each time that the load connected again, over seven such runs. We did not find out whether that ends.

**Try next.** Fewer messages for a quiet volume's write, a volume's hot fields side by side, and cheaper plans for the runs of a long read, which keep one thread busy at 2,000 MiB/s.
