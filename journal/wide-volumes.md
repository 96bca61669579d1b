# Hot blocks that lie far apart
<!-- Volumes: memory that follows the hot blocks, and a cleaner that chased its own checkpoints -->

A gateway with 50 volumes of 250 GB and 300,000 scattered hot blocks made seven reads of nodes for each read of a client.
Under two were for the client, and the rest came from a cleaner that never stopped. It now makes one, because the locations of hot blocks outlast their leaves.

## Where the reads came from

An index page, a leaf and the block are three. We first suspected that neighbouring leaves were counted by the slot, and then that a map is dropped with its last client. Neither is so.
Printing the counters every two seconds showed it at once: **with no client at all, the nodes served 16,000 to 19,000 reads a second,** and 30 to 50 extents were opened.

A slot takes at most 255 pages, and a nearly empty leaf has 12 bytes. The rest of the slot, and the summary, count as garbage. So an extent of 45 slots that held one checkpoint looked 30% dead, which is
the share at which a volume at rest cleans an extent rather than have it encoded. That stored its 6,000 leaves and 931 index pages again, in an extent just like it, and read the index pages anew each time.

| Option | |
|---|---|
| Count the slack as part of the pages | Exact, but stored counts were made without it, and would go below zero |
| Raise the share | Small pages can leave over half of a slot empty, and real garbage would then be encoded |
| **An extent that was written during the present rest is not dying unless two thirds are dead** | Chosen. A new owner may clean it once more |

## What stays in memory

| Option | For 300,000 scattered blocks, computed | |
|---|---|---|
| Whole pages, as before | 630 MB of leaves, and 98 MB of index pages | |
| Compressed pages | 4 MB in the check, but 460 MB once the leaves are full and fragmented | It would have passed, and not helped an old volume |
| A table of blocks beside the map | 9 MB | Every change of the map must remember to update it. A dense hot set takes 28 bytes a block, and not 8 |
| **Excerpts: the granules of an evicted leaf that were being read** | 42 MB, whatever else the leaves hold | Chosen |

An excerpt exists only while its leaf is out of memory, and a leaf changes only in memory, so writes, trims and the cleaner need not know of it. It is compared with the leaf when that returns, and a difference closes the volume.
A new owner begins with none. Another thread takes them only under index pages that it finds at the same place. Half of the simulator's seeds have a cache of 4 KiB, in which only excerpts outlast a tick.

The old clock dropped all of a volume's unused pages at once, and changed leaves pushed out everything else before a checkpoint was asked for. Now leaves, index pages and excerpts may each keep a third, and a clock stops when there is room.
The default grew from 256 to 384 MiB, so that a third holds the index pages of those 50 volumes.

## After a loss

With excerpts alone, 8% of reads still missed flash 25 s after a node died, which was worse than the 5.7% before. Rewarming moved about 5 MB/s, and repair began after 5 s and was soon done.
A repair carries over only what substitutes already have, and rewarming dropped every stretch whose piece had been replaced. So rewarming now follows the repairs, and has each new piece's node read its own hot slots, for one seek and not four.

Gateways also report the extents of the hot slots that they find, and the controller repairs those first among equals. The volumes' rates would have needed no new field, but say nothing of which of 250 extents is hot. Only a test shows this order: its gain is not measured.

## Figures

One run each, on eight cores of a busy machine.

| | Node reads for a read | Over 10 ms | After a loss: misses | Over 10 ms | Gateway |
|---|---|---|---|---|---|
| 21f389c9 | 7.2 | 6.2% | 5.7%, in an earlier run | | 494 MiB |
| Excerpts, and a cleaner that rests | 1.00 | 0.04% | 8.0% | 4.9% | 514 MiB |
| And rewarming that follows repair | 0.99 | 0 | 1.5% | 0.55% | 717 MiB |
| The same with volumes of 2 TiB, 250,000 blocks and Zipf 1 | 0.46 | 0.16% | 0 | 0.25% | 613 MiB |

In the last row the index pages do not fit, and the gateway's cache of blocks serves half of the reads. We did not trace the 1.5% that still miss, or why the third run took more memory than the second.
Full and fragmented leaves were tried only in a unit test, since such volumes do not fit on the machine.

## What is left

- A hot block beyond the excerpts costs a read of its leaf, and is not rewarmed. Nor are the map's own pages.
- A volume that is unused for a minute gives up its excerpts with its pages.
