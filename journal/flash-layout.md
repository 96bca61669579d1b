# Packed slots on aligned devices, and an index that survives a crash
<!-- Nodes: packed slots on aligned devices, and an index that survives a crash -->

A slot is 16 bytes longer than a page, and the cache was forgotten at every restart.
Slots stay packed, and a write reads the pages at its two ends first. The index is saved continuously and never trusted.
That wastes 0.15% of flash, and costs a hit one read. A crash loses about a second of promotions, or minutes at true size.

## Where the extra 16 bytes go

Each 1% of the cache's room is about 2% of the main job's misses, so padding is dear. These were weighed on paper, and only the last was built.

| Option | Room lost | A hit | A promotion |
|---|---|---|---|
| Pad each run to whole pages | 11% for a granule, 50% for a rewritten block by itself | 1 read | 1 write |
| Blocks in pages, tags and checksums in memory | None, but 9 GB of memory at true size | 1 aligned read | 1 write |
| Blocks in pages, tags and checksums in other pages | 0.4% | 2 reads | 2 writes and a read |
| A log of segments, evicted in order | Dead and cold slots stay until their segment goes | 1 read | Large writes, and hot slots written again on every lap |
| **Packed, with the ends read first** | None | 1 read, of 4.5 KiB or 8 KiB | 1 write, and up to 2 reads |

We expected the reads before a write not to matter. Under a load that keeps rewriting cached blocks they doubled the node's reads of flash, from 0.75 to 1.4 for
each operation, and took 5% of all processor time. Now a short write reads both ends at once, and while a quarter of the cache is free, slots that arrive
together are placed together. We have not measured that again.

**A wrong guess:** that a full cache's free room breaks up until every granule is written as several runs. In the model of the main job only 22% of runs are cut short by their hole,
and 25% on a real VM's trace. Evicting on until a hole fits, while up to 1/256 or 1/64 of the cache is free, left that at 23 to 24% in the main job, and promoted a sixth more. It was not kept.
Most short runs are single blocks that have been rewritten.

We had thought that a read which crosses a page boundary costs some disks 1.6 times as much. Most of that was [something else](direct-io.md#what-a-slot-costs-a-disk).

## When the slow devices are not slow

On a node of SSDs a hit is no quicker than a miss, and each fill costs a read, a write and wear. In `compare`, whose tiers are both in memory, fills halved the rate of large writes over hot blocks.

| Option | |
|---|---|
| A flag to turn the cache off | Wrong when those SSDs are saturated, and flash could take some of their load |
| Stop only the fills that follow writes | Rewritten blocks then miss, and are promoted one by one, which costs more |
| **Compare the times of hits and misses** | Chosen: `cache/benefit.rs` |

While a miss takes less than 250 µs more than a hit, on average, writes are not offered to the cache and one miss in 32 ms is promoted. A node starts by assuming spindles, and two or three
seeks bring it back to that. So nothing changes on a node with spindles, and this gain says nothing about one. The bound has since been [raised for busy flash](write-path.md), to twice a hit plus 250 µs.

## Saving the index

| Option | |
|---|---|
| Save at an orderly stop | Does nothing for a crash |
| Scan flash at the start | 2.4 TB takes 40 minutes |
| A log of changes, with snapshots | Exact, but a second journal to get right, and each hit changes the index |
| **Write it out over and over, in key order, in place** | Chosen |

It need not be exact, because each slot's checksum is bound to its piece and index. After a crash the area holds the start of one pass and the end of the one
before. Restoring takes only runs in rising order whose addresses are still free, which is all that the index needs in order to be consistent.

At true size, saving the index takes 4.4 s of processor and restoring it 4.8 s, during which the node already serves.

The heat of slots that were still in the journal is not saved, so a hot block that was rewritten in the last moments misses once.

## Several flash devices

One index over all devices would have to stripe addresses to spread the load, and be purged when a device fails. Each device has its own index instead, and a
piece picks its device by a weighted hash. A device that fails takes its index with it, and its pieces go to the others.

## The journal's share

A journal of 25 GB on a large node could hold minutes of writes. But a piece is destaged whole, dead slots included, so a larger journal saves no writes to
spindles once they are large. And it holds a recent block three times, where the cache holds it once. So recent writes are kept by the cache, and the journal should be as
small as large destages allow.

## Memory at true size

A full index of 2.4 TB takes 682 MiB. The rest of a 48 TB node, three seconds after a restart with its journal at its fullest, takes 104 to 126 MiB, where it took 80 before it had a write buffer.
**Together that is 16.4 to 16.8 MiB for each TB, and the budget is 16.** The two were measured apart, by the examples `full_cache` and `true_size`. A smaller index would leave flash unused.

## The layout in short

This is the detail behind [the manual's page](../docs/design/flash.md), as it stood at release 0.4.0.

Each flash device has a cache of its own, in the region that the journal leaves. A piece is cached on one of them, chosen by
a hash that is weighted by their sizes.

    | pages of the saved index | slots of 4,112 bytes, packed end to end |

A hit is one read of the sectors that cover its slots. A write covers whole pages, so it first reads any parts of its first
and last page that belong to other slots. Nothing is synced. Instead, each slot's checksum is XORed with a hash of the
device, the piece and the slot's index, so a stale or torn slot fails its checksum and is read from the spindle.

The index takes 8 bytes for each run of up to 8 slots, and a bit for each slot. Its memory is limited to under 15 MiB for
each TB of a node with 5% flash. **On a large device, short runs reach that limit before they fill the flash.** Of 2.4 TB,
single slots can fill only 300 GB.

The node saves the index continuously, at up to 2 MiB/s, in pages with checksums (`crates/logic/cache/src/saved.rs`). After
a restart it serves at once and reads the index back meanwhile. It admits nothing new until that is done.
