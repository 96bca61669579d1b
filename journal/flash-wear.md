# Flash wore out
<!-- Nodes: gathering, unread writes in the cache, and destaging in place of compaction -->

With 3 copies, flash took 10.1 bytes for each byte of 4 KiB writes, and 7.3 for writes of 17 KiB. That is 2 to 6 drive writes a day at half of the main job's peak.
`scenario flash-wear` allows 5 and 3.5, of which the copies themselves take 3.01.

## Where the bytes went

We expected commits to be nearly all of it, since each takes a page of padding and a receipt. A trace of the writes at 17 KiB showed otherwise: of 409,000 pages, the cache took 153,000 and receipts 6,000.
And with commits and the cache mended, the scenario still showed 5.8 and 4.5. The rest was compaction, on nodes whose spindles were 3 to 10% busy.

| Change | Why |
|---|---|
| A busy node gathers appends for up to 3 ms | They share the two pages |
| Reads must pay for the caching of blocks that were only written | Without reads the probes have no evidence, so every write went to flash a second time, for ever |
| While compaction is needed, each spindle has *spare rounds* of destaging | A slow volume's slots were moved at each lap of the journal, to save a seek that nobody needed |

## What each gained

These are one simulated node's bytes for each byte, times three, from `tests/node/wear.rs`: 36 volumes, 2,100 appends a second, and the scenario's disks. Each later row differs from the second in one thing, unless it says otherwise.

| | 4 KiB | 17 KiB |
|---|---|---|
| **As built:** up to 64 slots, and a rest of 60 ms for each seek of a round | **4.17** | **3.34** |
| Up to 32 slots, and a spare round every 500 ms | 4.11 | 3.42 |
| Gathering for 2 ms | 4.58 | 3.55 |
| Gathering for 1.5 ms | 5.04 | 3.64 |
| A spare round every 800 ms | 4.08 | 3.99 |
| Spare rounds take only pieces near the best score, as other rounds do | 4.09 | 3.63 |
| That, every 250 ms | 4.15 | 3.36 |
| That, without gathering | 8.91 | 4.72 |
| No spare rounds | 4.78 | 5.50 |

So 3 ms is the shortest wait that was tried and meets both limits. The cache's rule was measured on real processes, where the cache's pages in that trace fell from 153,000 to 25,000 with a first, more generous credit.

The first spare rounds passed the scenario on a busy machine, at 3.46. That was luck: late wake-ups had made the commits larger. The simulator showed that a quiet machine would fail.

## The scenario

The second row's build ran three times on a quiet 32-core VM. It took 4.68 to 4.82 bytes for each at 4 KiB, and **3.67 to 3.68 at 17 KiB, which misses the limit.** Write p50 was 3.2 to 3.5 ms, and p99 5 to 13.
The first row is the answer to that run. On eight cores of its own it took 4.85 and 3.49, in one run, which passes by a hair.

**The copy of the metadata made the difference,** though not by its own writes. In a whole simulated cell, 0.23 of 3.60 were unread blocks going into the cache, with no read to pay for them.
Whenever that copy grew, the cache was replaced by a smaller one, which began with a first credit of its own. It now inherits what is left, and the scenario took 4.63 and 3.32 on a 32-core VM. Its write p99 at 17 KiB was 209 ms there, while four other clusters and two simulations shared the machine. Letting commits for records wait for the gathering gained 0.03 there.

## Who must not wait

Gathering costs an append about 1.5 ms, and a write waits for the slowest of three. Guests that wait for each write would lose most of their rate, so:

- The busiest volume does not count towards being busy. A database beside a few idle guests is never held.
- A node goes on once a third of its active volumes are waiting. If all guests wait, each for one of three copies, some node has that many.

A database on a node that is busy with others does wait. That is the price of the limit.

## Not built

| Option | Why not |
|---|---|
| The next frame as the receipt | It saves a page for each commit, but [damage in one place could then hide a loss](one-durable-step.md), and a write would wait for two commits |
| Long writes past the journal | The scenario's longest is 64 KiB, which would wait for two seeks, and the limit on latency is 20 ms. Streams of 1 MiB still cost 3.4 |
| Separate segments for moved slots | A change of format. A journal of true size is so large that slots leave it by age, before any compaction |

## The rules in full

This is the detail behind [the manual's page](../docs/design/flash.md), as it stood at release 0.4.0.

- A node that gets over 1,000 appends a second, not counting those of its busiest volume, gathers them for up to 3 ms so that they share a commit.
  It stops waiting once it has 64 slots, or appends of a third of its active volumes.
- Blocks that are cached only because they were written must be paid for by reads, at eight for each block that is read.
- While the journal needs compaction, spindles spend about a sixth of their time on destaging early. If compaction gets costly and pieces are long, the journal is kept a third full.
- If misses are hardly slower than hits, as when the slow devices are SSDs, a node promotes only about 1 MB/s. The test
  is whether the mean miss takes less than twice the mean hit plus 250 µs, where a hit counts as at most 2 ms.
- Appends of 256 KiB or more bring at most 32 MB/s into a node's cache.
