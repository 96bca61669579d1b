# Garbage in stored bytes
<!-- Space and redundancy: how the garbage of compressed extents is bounded and counted, and what that costs -->

A map counts 4,096 bytes for each block, and a block takes between 19 and 4,096 in a cold extent. Release 0.4.0 took an extent's garbage for the dead share of its plain bytes.
That is right only if all its blocks compress alike, and [it could be wrong a hundredfold, either way](bugs/garbage-among-zeros.md). Our full cells had all been filled with noise.

## The design

**Each extent has three figures.** The planner goes by the likeliest, which is the old share for whatever is not known better. The controller admits writes against the least. The most decides when to look closer.

| What the owner knows of a dead entry | What it takes |
|---|---|
| It is a page of the map, or its index page is in memory | Its length. An overwrite already looked that up in order to free the block's flash, so the same look serves both |
| Only in which extent it died | Between the shortest and the longest block of that extent, which are known once this owner has written or counted it. And no less than 4,096, less all that the extent has saved |
| Only that its run has lost it, as after a takeover or an inheritance | The same bounds, taken over the whole run, since all of it may lie in the extent that compresses best |
| It is a summary that the root no longer names | Its slots and their twins, by the extent's shape |

For noise the bounds meet, so nothing is ever counted and the figures are the old ones.

**A count** is a merge's first pass without the merge. It reads an extent's index and asks the map. It has a task of its own, since a busy volume's merger is never idle.
An extent is worth one once its garbage is in doubt by a 128th of its length. While the cell has room, a head leaves a quarter of its allowance in doubt, and pauses for four times as long as it has counted.
Once the cell refuses new blocks or writers wait, and always in a snapshot, it leaves nothing that is worth a count.

**The controller hears of the doubt,** from version 12 on. It admits nothing against it, but a write that it could make room for waits, which presses the owners to count. A volume without an owner is adopted for it.
Two other things count as doubt, because the new seeds found offers broken by them: the fragments in the summary of a head that shares nothing, and the sealed log of a volume whose data compresses.
The owner also says what compression had saved on the dead blocks. That gives the live data's savings, by which a swollen volume is told from one whose zeros have merely died.

**What is sure to come back** now has one function, `sure_room_bytes`. Reservations and flattenings had counted frees on roomy nodes, which admission leaves out.

## The options

| Option | Verdict |
|---|---|
| Keep each block's length in the map | Exact, but a flush would have to change the map, which sorted runs were designed to avoid. Not built |
| Read the index for each overwrite | A read on the write path. Not built |
| List the dead names, and look them up in batches | It needs no map, but takes 16 bytes for each death, and a takeover needs counts anyway. Not built |
| Only the bounds that follow from an extent's two sizes | Data that halves would have no certain garbage until half of it was dead. Not built |
| Size the allowance for garbage by the least, too | Built first. Without the indexes in memory it merged 2.52 and 2.49 bytes in the two cases below, since the controller took doubtful garbage for live data. The allowance admits no write, so it now counts half of the doubt |
| **Bounds, and counts** | Chosen |

## What it costs

These are the simulator's counters for one volume in 4+2 on seven nodes of 48 MiB, with extents of 256 slots. Single blocks are overwritten at random with a skew, as many as the volume has.
Text shrinks to anything between a few bytes and three quarters. The small cache has 300 or 400 KiB, which the map's pages alone exceed. Each case ran once, and noise with four seeds. The roomy one merges so seldom that it says little.

| Data, and share of the raw room | Cache | Bytes merged for each written, before | After | Entries looked up for each write | Bytes of index gone through for each write |
|---|---|---|---|---|---|
| Noise, 60% | 16 MiB | 1.59 to 1.68 | 1.61 to 1.69 | 0 | 0 |
| Text, 60% | 16 MiB | 2.12 | 2.21 | 0 | 0 |
| Text, 60% | Small | 2.25 | 2.14 | 12 | 84 |
| Noise, zeros and text, 60% | Small | 2.17 | 2.10 | 12 | 78 |
| Text, 25% | Small | 0.46 | 0.09 | 1 | 4 |

- **A write** does no more than before, and reads nothing. The lookups of counts are made on the volume's thread, 512 at a time between requests. They may also read pages of the map, which no counter shows.
- **Memory** is 40 bytes for each cold extent instead of 24. A count holds a mebibyte of the gateway's memory for merges, and a volume has up to four under way.
- **A new owner knows no lengths.** So after a takeover, or when a snapshot is opened, it reads the indexes of the compressed runs that have garbage. Until then less garbage is reported.
- **The worst case** is by calculation: zeros die in extents that also have some noise, and no index is in memory. An extent with a hundred times more entries than slots is then counted again after each 12,800th of them. The pause keeps that to a fifth of the time while the cell has room.

## What is left

- What `weir snapshot list` says that a deletion frees [is counted in stored bytes too](bugs/deletion-frees-other-than-listed.md), once the upgrade is finished.
- Until the upgrade is finished the controller hears of no doubt. New blocks may then be refused a moment before a count would have made room for them.
- A flush doubles a live summary, and no room is kept for that. Thirty clones with inherited fragments filled a simulated cell in that way, when an early version of this work had their logs pressed.
- Garbage in a source that cannot be read just now still counts as certain.
- A waiting writer keeps the share of the allowance that came with its last extent. See [the stall that showed this](bugs/boosted-share-stalls-a-neighbour.md).
