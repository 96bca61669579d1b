# Cleaning

**The problem.** Garbage must be bounded, yet every byte that is cleaned is read once and written up to three times, on the
spindles that clients' misses need idle.

- **Victims** are chosen by space gained for each byte moved, times the square root of age, in raw bytes.
- **When:** the controller gives every volume the same allowance of garbage for each live byte, so that all together fill 80%
  of the spare room. The scenario `overwrite` first measured 5.6 slow-tier bytes for each client byte, 3 copies included.
- **At rest** a volume tidies down to 8%, pausing four times as long as it works.

## A ratio is the wrong allowance for a hot volume

At a quarter of the main job, with 92 MB written a second and 10 GB free, the busiest volumes reached their allowance in
little over a second, and were cleaned of blocks that were about to die anyway.

| Allowance | Cleaned, MB/s, before / after losing a node | Slow tier, MB/s | Space in use |
|---|---|---|---|
| At most one byte for each live byte | 42 / 66 | 370 | 13.3 GB |
| **That, and ten seconds of the volume's own writes** while there is room | 18 / 25 | 310 | 13.8 GB |

## Slivers

A full cluster handed out extents of 16 slots. As stripes they had pieces of 4, and 16,000 of them filled the nodes' tables,
so that `skew-striped` could not finish its repair. Slow writers leave small extents too, and each costs as many seeks to repair as
a large one. Extents now stay a decent size when the cluster is full, and the cleaner joins four or more that would fit in one.
Busy volumes [take turns at that](overload.md).

## Known to be poor

On a cluster that is completely full and cannot stripe, 20 MB/s of skewed overwrites cost 350 MB/s of cleaning. Every volume has the same
allowance there, though the hot ones would use it better.
