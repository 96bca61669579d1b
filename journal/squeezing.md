# Squeezing
<!-- Space and redundancy: getting snapshots' space back, with the bitmap stored in the pieces that it describes -->

**From version 11 on, [sorted runs](sorted-runs.md) replace squeezing.** Squeezed extents are still read and repaired until they have been converted.

A snapshot's map is never rewritten, so its extents cannot be cleaned, and seven snapshots of a volume with Zipf writes took 8.7 times the space of their blocks.
A sparse extent is now rewritten with only its live slots, behind a bitmap, so that no location changes. That brings it to 1.23 times.
The bitmap is stored in the pieces and not in the extent's record, because at true size the bitmaps are tens of gigabytes.

## Where the bitmap lives

The largest extent has 2^18 slots, so its bitmap is 32 KiB. A cell of 1.6 PB holds about 250 billion slots. If half of them are in squeezed
extents that are half of their original length, the bitmaps are 30 GB.

| Option | Verdict |
|---|---|
| In the extent's record, as first planned | No. etcd holds 8 GB, a controller keeps every record in memory, and a grant would carry 32 MiB for each TiB |
| In the record, compressed as runs or as a Roaring bitmap | No. Random writes leave no runs, and at one live slot in sixteen a list is as long as the bitmap |
| **In the first slots of the new pieces** | Chosen. The record grows by at most 4 bytes, and the extent by one slot in 32,768 |

That also disposes of the stale bitmap, which could select an older version of the same block and pass the check of its tag. A bitmap is read
from the very pieces that it describes, and names the two lengths in their record. Repair, encoding, scrub and the space map see an extent of its stored
length, and did not change at all.

The price is one more read when a gateway first touches a squeezed extent, which is kept on flash. In memory a bitmap takes 34 KiB for each GiB, a
sixty-fourth of the map's pages for the same blocks. Bitmaps are shared by a thread's volumes, and are evicted when they take a third of the map's cache.
A count for every 512 bits makes a rank at most eight population counts, which is why we did not take a compressed bitmap from a library.

## Finding what is live

The keeper's owner reads its whole map, in the order in which it is stored and past the cache. One scan serves up to 512 GiB of extents. It is not made if it
would read more than it frees. Reading the extents' tags instead would have read the extents twice, and then a leaf for nearly every block.

Whatever the scan misses is destroyed, so it goes by the summary as it was stored, fails at any page that it cannot read, and must add up to exactly the
live bytes that the summary counts. A deferred block's old place stays live, because a child counts it until it has read that leaf.

The controller keeps nothing durable about a request. References only shrink, so a request is never out of date, and the owner repeats it until the extent
is short enough. Squeezes share the limits of encoding, and like it they need no checkpoint to give their room back, so they work in the last reserve. They wait for repair unless room is tight.
A snapshot reports as garbage only what deleting or squeezing will free.

## Its pace

At first squeezes ran as many at once as encodings do, and a snapshot of 750 volumes started over 2,000 of them within seconds. While there are clients and
room is not tight, they and conversions now get a tenth of the spindles' time, by the model that paces repair. We simulated eight spindles with 250 reads a second that all miss flash:

| | Read p50 | Read p99, second by second | Squeezed |
|---|---|---|---|
| No squeezing | 9.1 ms | 21 to 30 ms | |
| Unpaced | 12.4 ms | 30 to 34 ms | 45 MB/s |
| **Paced** | 9.6 ms | 22 to 36 ms | 6 MB/s |

By calculation, that share is about twice what a cell at true size needs if a tenth of its data is rewritten each day.

## The measurement

`cargo run --release -p weir-sim --example snapshot_space` runs the real code in simulated time: a 128 MiB volume in 4+2 stripes, with extents of up to 4 MiB.
A tenth of its size is written before each snapshot, and the last 7 are kept, 100 times over. Space is all that the nodes use 20 s after the last
deletion, over what the distinct blocks would take as stripes. Extents are over the fewest that could hold those.

| Writes | | Neither | Copying out | Squeezing | Both |
|---|---|---|---|---|---|
| Zipf, exponent 1 | Space | 8.73 | 5.36 | 1.26 | **1.23** |
| | Extents | 20.5 | 13.8 | 20.4 | 14.0 |
| Uniform | Space | 4.87 | 2.40 | 1.18 | **1.16** |
| | Extents | 11.0 | 6.6 | 11.3 | 6.8 |

With both, the worst of the 100 rounds was 1.24 and 1.19. Just after a snapshot, before anything is encoded or squeezed, it is up to 1.52 and 1.40.
Squeezing moved 1.8 and 2.9 bytes for each that the guest wrote, and copying out 0.03 and 0.05.

| Variation, with both | Space | Worst round | Extents |
|---|---|---|---|
| Three copies and no stripe | 1.14 | 1.17 | 13.6 |
| Exponent 1.3 | 1.25 | 1.27 | 9.0 |
| Exponent 0.8, 512 MiB, extents of 16 MiB, 30 rounds | 1.10 | 1.14 | 9.2 |
| 250 rounds | 1.27 | 1.29 | 18.2 |
| Copying out under an eighth | 1.20 | 1.25 | 8.5 |
| Copying out under a quarter | 1.25 | 1.39 | 4.5 |

## Copying out

A head copies its blocks out of a frozen extent once it uses under a sixteenth, so that the extent can go with its snapshots. It does so only for extents that it
created, since a thousand clones would each copy from their template and free nothing. The copy is growth, and takes nothing from the reserves.
Every block that is copied shows as changed in the next incremental backup. That is 3% of the writes at a sixteenth, 10% at an eighth and 29% at a quarter.

Flattening is the same work on every shared extent. A snapshot in the middle of it would keep all that had been copied, and regular snapshots would have it
copied again for ever. So a volume takes none meanwhile.

## What is left

The model had promised 4 times the fewest extents, and we have 14, still growing after 250 rounds. A log's extents are sized by its rate, most here are far
below the largest size, and frozen ones are never merged. At this scale their padding is also a good part of the wasted space. At true size the cost would be the number of records.
If that becomes a burden, the share should rise with the number of extents in the cell, as the size of the small extents that are merged does.
