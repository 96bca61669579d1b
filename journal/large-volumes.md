# Taking over large volumes, and keeping them in memory

Single runs of `cargo bench -p weir --bench true_size -- gateway`, at low priority on a machine with a load of 40 to 160.

## Takeover

**Problem.** Replaying 16,000 random writes to 1 TiB read about 20,000 pages, and took 1.4 to 1.7 s. The benchmark was too kind
as well: a real tail also holds the last checkpoint's pages. It does now.

| Option | |
|---|---|
| A tail of 4,096 records | Not built. By calculation, checkpoints would add 0.82 slots to a write and not 0.62 on 1 TiB, and 0.12 and not 0.03 on 1 GiB |
| Read the leaves later, but before the next checkpoint | Not built. A hand-over, or a tail that lacks a copy, needs a checkpoint at once |
| **Keep replayed blocks in the summary until their leaf is read** | Chosen. Checkpoints come no more often. The format has a new version |

That gave 0.15 s from flash and 0.77 s from spindles, nearly all of it reading the tail from one copy. The copies now take
turns; on a busier machine that gave 0.33 and 0.87 s, so its gain is not shown. Three reads at a time was too few for a log of small extents, as a hand-over story showed, so the bound is in slots.
Trims still read their leaves first, so a tail of scattered trims is as slow as before.

One of 3,000 seeds then had a read that never ended. By our reading, its index page was evicted each time before its leaf came from a slow
node. A leaf is now held while it is read, and the seed passed.

## Memory

| What grew | With | Now |
|---|---|---|
| Layouts, in a half-empty tree | The data stored | Packed in a vector. Loading them on demand would put the controller on the path of a read |
| The summary's trees, half empty too | The data stored | Built full |
| Three copies of every changed page, when all volumes stored theirs at once | The map's cache | One copy, and the fullest volumes first |
| Pages changed by a round of cleaning, one for each block moved | A volume's size | Stored as it goes |
| The pages and tails of volumes that were waiting for a turn to clean | Time | Stored while they wait |

With 100 volumes of 1 TiB, the peak after attaching fell from 115 to 60 MiB, and after random writes from 841 to 540 MiB. We found the last
row only by going on writing after a takeover of them all, which reached 937 MiB. With it mended, random writes peaked at
461 MiB. The writes after the takeover were not run to their end again.

640 TiB in ten volumes took 291 MiB once attached. Runs of that size got no further: with a fifth of a core, their controller
kept finding nodes suspect, and never caught up.
