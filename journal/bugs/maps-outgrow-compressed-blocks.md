# Scattered overwrites of zeros stopped a full cell

**Who found it.** An independent test of sorted runs at 7384e329.

**How it showed.** A disk had 3 GiB of written zeros, and another volume filled the cell. Its guest wrote the same bytes again, a block at a time in random order. After about 330,000 of them it got ENOSPC, and so did its neighbour.

**The cause.** A block that is written alone has its own entry in a leaf, an index and that index's twin. Those take more than a block of zeros does. The room for them was a share of the stored bytes, but they grow with the number of blocks.
So does a checkpoint, which must fit into the log before anything is freed.

**The fix.**

- For each block that compression has saved, the cell keeps 6 bytes for the map and 10 for each index, less what those take already. It is a part of the promise for indexes, and no new floor.
- It also keeps room for a checkpoint of the whole map, as far as that is longer than the stored bytes would suggest. Overwrites stop that much sooner, by up to half of their room. The limit is for cells that an earlier release has filled.
- Indexes that have grown no longer count as a sign that a volume compresses worse.

| Attempt | What happened |
|---|---|
| Only the promise | The test on real processes passed. In a simulated cell of 48 MiB, overwrites took the promised room as log, a checkpoint of 180 slots then found 170, and all writes stopped after 101,248 |
| Merges and flushes leave the checkpoint's room too | The checkpoint used that room as intended. The flush that would have given it back was then refused for not leaving it again, after 114,304 |
| Only writers leave it | All 192,016 were taken, but about a hundred times the volume was taken for swollen and held up for 3 s. Its short extents' indexes had counted against its savings |

**The cost** is free space: up to 57 raw bytes for each saved block in 4+2, and 96 with three copies, by calculation. For data that halves, that is at most 0.9% of what it takes.

**The test** is `a_full_cell_takes_scattered_overwrites_of_zeros`, which failed before the fix.
