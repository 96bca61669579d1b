# Taking over large volumes, and keeping them in memory
<!-- Volumes: taking over without reading the map, and what grows in a gateway's memory -->

Taking over a 1 TiB volume took 1.4 to 1.7 s, because the replay read the map's pages.
Replayed blocks now stay in the checkpoint's summary until their page is read, which took it to 0.15 s from flash and 0.77 s from spindles.
This entry also covers the memory of a gateway with 6,400 TiB of volumes.

Single runs of `cargo bench -p weir --bench true_size -- gateway`, at low priority on a machine with a load of 40 to 160, for the sections on 6,400 TiB and starved controllers 100 to 450, and elsewhere as stated.

## Takeover

**Problem.** Replaying 16,000 random writes to 1 TiB read about 20,000 pages, and took 1.4 to 1.7 s. The benchmark was too kind
as well: a real tail also holds the last checkpoint's pages. It does now.

| Option | |
|---|---|
| A tail of 4,096 records | Not built. By calculation, checkpoints would add 0.82 slots to a write and not 0.62 on 1 TiB, and 0.12 and not 0.03 on 1 GiB |
| Read the leaves later, but before the next checkpoint | Not built. A hand-over, or a tail that lacks a copy, needs a checkpoint at once |
| **Keep replayed blocks in the summary until their leaf is read** | Chosen. Checkpoints come no more often. The format has a new version |

That gave 0.15 s from flash and 0.77 s from spindles, nearly all of it reading the tail from one copy. The copies now take
turns; on a busier machine that gave 0.33 and 0.87 s, so its gain is not shown. Three reads at a time was too few for a log of small extents, as a hand-over scenario showed, so the bound is in slots.
Trims still read their leaves first, so a tail of scattered trims is as slow as before.

One of 3,000 seeds then had a read that never ended. By our reading, its index page was evicted each time before its leaf came from a slow
node. A leaf is now held while it is read, and the seed passed.

## Memory

| What grew | With | Now |
|---|---|---|
| Layouts, in a half-empty tree | The data stored | Packed in a vector, and [later in bits](#6400-tib-on-one-gateway) |
| The summary's trees, half empty too | The data stored | Built full, and later packed too |
| Three copies of every changed page, when all volumes stored theirs at once | The map's cache | One copy, and the fullest volumes first |
| Pages changed by a round of cleaning, one for each block moved | A volume's size | Stored as it goes |
| The pages and tails of volumes that were waiting for a turn to clean | Time | Stored while they wait |

With 100 volumes of 1 TiB, the peak after attaching fell from 115 to 60 MiB, and after random writes from 841 to 540 MiB. We found the last
row only by going on writing after a takeover of them all, which reached 937 MiB. With it mended, random writes peaked at
461 MiB. Later runs went through the takeover and the writes after it, and peaked at 455 to 501 MiB.

640 TiB in ten volumes took 291 MiB once attached. Runs of that size got no further: with a fifth of a core, their controller
kept finding nodes suspect, and never caught up.

## 6,400 TiB on one gateway

**Problem.** That is 0.4 MiB for each TiB, or 2.5 GiB for 100 volumes of the largest size: 13 million extents and 26 million index pages.

| Option | |
|---|---|
| Layouts on demand, from the controller | Not built. Scattered reads would nearly all miss, so the controller would be on their path |
| Layouts and the summary as pages of the map | Not built. Truly bounded, but a page is read by a layout, the cleaner needs every extent's usage, and the format would change |
| Rows of varints | Not built. By calculation 59 bytes an extent, which is 740 MiB |
| **Tables that keep only the bits in which neighbours differ** | Chosen. One small structure serves layouts, usage and index pages, and no format changes |

An extent's pieces are numbered in a row, so one identifier does for all. Rebuilt pieces are listed apart, or one of them would widen a column for 256 extents.
A unit test holds a stripe of any age to 25 bytes, and a rebuilt piece to 9 more. Usage and two index pages add about 16, by calculation.
The tables take up to half of the map's cache. Attached, 100 volumes of 1 TiB fell from 59 to 35 MiB, and those of 64 TiB take 399.

What is done for a whole volume at once had to be bounded too. Large volumes take turns to be claimed, and to read or store their summaries. One with very many extents takes its volume list less often.

Under random writes the gateway then reached 845 MiB, in a run that we cut short. **We guessed that changed pages were piling up**, since nothing held writes back for checkpoints. Now something does,
a volume list is cheaper, and a checkpoint is not asked for twice. The peaks were then 835 and 862 MiB, so the guess was wrong, or too small to show. The bound [stays](#whether-writes-should-wait-for-checkpoints).
By our estimate about 170 MiB of the peak is not accounted for; it may be the allocator's.

**What it cost,** with 100 volumes of 1 TiB. Each figure is one run, and the build before these changes ran its own benchmark.

| | Before | After |
|---|---|---|
| Takeover of all, side by side at a load of 110 | 1.25 s | 0.81 s |
| The same, at loads of 13 to 30 | 0.42 s | 0.47 and 0.52 s |
| CPU for a random write, at loads of 12 to 50 | 88 µs | 88 and 104 µs |
| The same, after the takeover | 98 µs | **146 and 141 µs**. Why is not known |

So the takeovers of 1 to 2 s that we had seen were the machine's.

## Starved controllers

The first run in eight cells never began: with half a core or less, each controller had found nodes suspect 60 to 206 times in two minutes. A controller excused
its own pauses, but only single ones of 0.4 s. By our reading, several shorter steps in a row kept heartbeats unread, and suspecting a node is itself a long step.
Now the lateness of its tick is excused too. In the next run, on as busy a machine, none had been suspected when the gateway started. In each of two later runs
about 22 were, in one of them every sixth node of a cell, which is what one thread of the benchmark serves.

## Stalls of half a minute

**Problem.** After a takeover of 100 volumes of 64 TiB, one write waited for 29 s, and in another run for 62 s. We suspected the new wait for checkpoints.
We timed each stage of every slow request, at a load of about 170. The slowest had not waited there, but in two other stalls, neither of which needs a takeover.

**Inventories.** Reads waited 16 to 36 s for a lease, in each of eight cells in turn, about 210 s after its controller had started. That is when
it repeats its inventories, and comparing them led its profile. They were paced by the clock, so a controller with a part of a core asked for them faster than it compared them.

| Option | |
|---|---|
| A slower pace | Not built. It would fail again on a slower controller |
| A bound on those that are unanswered | Not built. One stuck node would hold up all others for a minute |
| **Count the pace in ticks** | Chosen. A controller that is behind ticks late, and so asks for less |

With 12 such volumes in one cell at a load of 145 to 170, the slowest read then took 0.13 s; with 100, at a load of 70 to 120, 0.16 s. The price is slower comparing: after a failover
of a full cell, 29 s against 27, and over two minutes for a starved controller that had just started.

**The benchmark.** In two runs with volumes of 1 TiB, writes stalled for 31 and 51 s at nearly the same point, while the stand-in nodes fell silent, one thread's worth after another.
They shared a set of all slots, hashed whole under a lock. By our reading its shards all grew at once, and hashed gigabytes again; we did not profile it. Keyed by a slot's last 16 bytes, it has not
stalled in eight runs, one of them nearly as starved. The 29 s came with going around nodes 1,400 times, so it was probably this. Which of the two the 62 s was, if either, is not known. It has not recurred in two runs, on a quieter machine.

## Whether writes should wait for checkpoints

With the usual cache the wait was never entered: pages peaked at 1.2 times their room, and it begins at 1.5. So there it neither lowers peaks nor lengthens writes.
But nothing else holds writes back while a checkpoint awaits its turn. Twelve volumes of 64 TiB with a cache of 32 MiB, side by side at a load of 12 to 24, one run each:

| | Pages, over their room | Peak memory | Random writes a second | The slowest |
|---|---|---|---|---|
| Without the wait | 8.8 times | 370 MiB | 6,200 | 0.20 s |
| **With it** | 2.4 times | 260 MiB | 4,300 | 0.91 s |

It stays. It costs only where the cache is too small for the load, and there it is the only bound.
