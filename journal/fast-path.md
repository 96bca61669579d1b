# The fast path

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
