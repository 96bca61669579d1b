# Cleaning
<!-- Volumes: getting back the space of overwritten blocks -->

The cleaner picks the extents that give back the most space for each byte moved, weighted by their age.
It also merges small extents, but only those that are small in absolute terms, so that data which is written once moves only to be encoded.
How much garbage it leaves is in [garbage-allowance](garbage-allowance.md).

**The problem.** Garbage must be bounded, yet every byte that is cleaned is read once and written up to three times, on the
spindles that clients' misses need idle.

- **Victims** are chosen by space gained for each byte moved, times the square root of age, in raw bytes.
- **When:** once a volume has more garbage than its [allowance](garbage-allowance.md). The scenario `overwrite` first measured 5.6
  slow-tier bytes for each client byte, 3 copies included.
- **At rest** a volume tidies down to 8%, pausing four times as long as it works.

## A ratio is the wrong allowance for a hot volume

At a quarter of the main job, with 92 MB written a second and 10 GB free, the busiest volumes reached their allowance in
little over a second, and were cleaned of blocks that were about to die anyway.

| Allowance | Cleaned, MB/s, before / after losing a node | Slow tier, MB/s | Space in use |
|---|---|---|---|
| At most one byte for each live byte | 42 / 66 | 370 | 13.3 GB |
| **That, and ten seconds of the volume's own writes** while there is room | 18 / 25 | 310 | 13.8 GB |

## Small extents

A full cluster handed out extents of 16 slots. As stripes they had pieces of 4, and 16,000 of them filled the nodes' tables,
so that `skew-striped` could not finish its repair. Slow writers leave small extents too, and each costs as many seeks to repair as
a large one. Extents now stay a decent size when the cluster is full, and the cleaner joins four or more that would fit in one.
Busy volumes [take turns at that](overload.md).

That rule called an extent small if it was under a quarter of the largest, which at true size is 256 MiB. Writing 32 GiB once, in order, then moved 7 GiB. There
were two causes. A fast writer leaves an extent whenever a node's journal fills, after some tens of MiB. A slow writer's extents were sized for ten seconds of its writes.

- **Small now means up to 16 MiB,** beyond which seeks hardly matter. The controller raises that towards 256 MiB as its table nears two million extents.
- **A steady writer's next extent is half of the new blocks that it has written** since it last rested, if that is more than ten seconds' worth.
  At first overwrites counted too. That cost the main job: in a shortened `quarter-peak` on tmpfs, one run each on a quiet VM, read p99 was 6.1 ms with it and
  4.7 ms without, and the largest node held 801 MiB against 467.

| Written once, on eight nodes of 128 GiB, 3 copies and then 4+2 | Moved by the cleaner, before | After | Slow-tier bytes for each client byte, before | After |
|---|---|---|---|---|
| 3 GiB as fast as the stand-in spindles take it | 75% | 2.7% | 5.61 | 4.56 |
| 600 MiB at 10 MiB/s | 134% | 0 | 6.02 | 4.52 |

That was not the end of it. On the small cluster of `replay workstation`, whose largest extent is 4.5 MiB, the cleaner still moved over a third of a fill. Most
extents were left after a single 1 MiB request, because some journal was filling. A writer now stays with an extent until it is too large to be merged, or for a
second. The same fill of 2.7 GiB then made 1,186 extents in place of 1,894, and the cleaner moved nothing.

Copying three times and encoding once costs 4.52. A guest that writes a few MiB and then pauses for ten seconds still leaves small extents, and they are still
merged before they are encoded. Holding them back from encoding, so that the merge is their encoding, would save that, and is not built.

## Known to be poor

On a cluster that is completely full and cannot stripe, 20 MB/s of skewed overwrites cost 350 MB/s of cleaning. That was measured when every volume had the same allowance.
