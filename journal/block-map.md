# The block map
<!-- Volumes: a map too large for memory, kept in the volume's own log -->

A block map takes 2 TB for each PB, so it cannot be kept in memory.
It is a copy-on-write tree of two levels, whose compressed pages are stored in the volume's own log.
Flat pages would have needed up to 19 times the checkpoint writes, and an LSM tree would have had to read for each write anyway.

**Problem.** At 8 bytes a block, a map is 2 TB for each PB. It cannot live in memory, and it has to be stored in the
volume's own log.

| Option | |
|---|---|
| Flat pages of 2 KiB | Simple, and as good when wholly fragmented, but up to 19 times the checkpoint writes otherwise |
| An LSM tree | Cheapest to write, and not built. A write must learn its block's old place at once, for exact garbage counts and to tell a new block from an overwrite. So it would read anyway |
| **A copy-on-write tree of two levels, with run-compressed pages packed into slots** | Chosen |

## Pages and checkpoints

`cargo run --release -p weir-gateway --example block_map -- 1 64`. A million 4 KiB writes, with a checkpoint after
each 16,384. Skewed is about Zipf 1, scattered. Pages are the mean of those stored. The flat figure is worked out from the
same pages, and leaves out the summary. Nothing here depends on the machine.

| Volume | Filled | Writes | Leaf | Index page | Extra slots a write | If flat |
|---|---|---|---|---|---|---|
| 1 GiB | in order | sequential | 9 B | 25 B | 0.0002 | 0.002 |
| | | skewed | 855 B | 370 B | 0.015 | 0.031 |
| | | uniform | 1,345 B | 660 B | 0.027 | 0.031 |
| | at random | skewed or uniform | 1,523 B | 766 B | 0.031 | 0.031 |
| 64 GiB | in order | sequential | 10 B | 24 B | 0.0002 | 0.002 |
| | | skewed | 59 B | 1,310 B | 0.015 | 0.28 |
| | | uniform | 112 B | 1,300 B | 0.030 | 0.45 |
| | at random | skewed | 1,525 B | 1,417 B | 0.28 | 0.28 |
| | | uniform | 1,526 B | 1,409 B | 0.45 | 0.45 |

We had guessed 1.3 KiB for a fragmented leaf, and so three to a slot. It is 1.5 KiB, and only two fit, so compression
then saves nothing. A large fragmented volume stores nearly a leaf for each write, which is what an LSM would have saved.

## Misses and replay

On 1 TiB volumes, on a very busy machine ([`docs/reference/scale.md`](../docs/reference/scale.md)). Medians of a 4 KiB read:

| From | Nothing missing | The leaf | The leaf and its index page |
|---|---|---|---|
| Flash | 0.19 ms | 0.37 ms | 0.55 ms |
| Spindles | 11 ms | 20 ms | 28 ms |

Replaying 16,000 random writes reads about 20,000 pages. Slices of the log now load theirs side by side, and a takeover
took 1.4 s from flash and 1.7 s from spindles, against a goal of 1 s. The two being so close suggests that CPU was
the limit. Replay [no longer reads them](large-volumes.md).
