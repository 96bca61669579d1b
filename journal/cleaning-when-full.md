# Cleaning in a full cell

One volume had one cleaner, which read and wrote 1 MiB of a spindle at a time, and writers ran at full speed until all of them had to stop.
The cleaner now fills up to six extents at once, in runs of 4 MiB, and a volume that outruns it is slowed by itself.

All runs on real processes are on tmpfs and eight cores of a very busy machine, one run each.

## Many extents at once

In `one-large-volume` the old cleaner moved 60 MB/s at best, and 33 once room was short, while the spindles were 5 to 10% busy. It waited for one row after another.

A round now takes groups of victims until they cover the excess garbage, up to six, and cleans the groups at the same time. So the depth follows from how far the cleaner is behind.
Each group has its own output and no victim is in two, which leaves all the rules for short room as they were. Under pressure there is only one group.
The alternative was to pool all survivors and cut them into full extents. By computation that saves 13% of the spindles' time in these scenarios and nothing at true size, so we did not build it.

## Long runs, and ages

A round used to stop at 3 MiB of survivors, which is under 1 MiB for each piece. A group is now topped up to 16 MiB, but only with victims that are at least half as good as its first, and within a factor of four of its age.
Sixteen slices are read together, and each piece gets four rows with one call.

We compared rules in a model of one volume of 258 MiB, with extents of 10 MiB, garbage of a fifth, and the writes of `full-cell`. It gives the bytes moved for each byte written, in the fifth to eighth turnover.

| | Uniform | Zipf 0.9 | Zipf 1.2 | Slots in an output, at 0.9 |
|---|---|---|---|---|
| The old rule | 2.23 | 1.88 | 1.15 | 1,171 |
| Topped up with any age | 2.23 | 1.99 | 1.46 | 2,133 |
| **Topped up within a factor of four** | 2.27 | 1.93 | 1.19 | 2,006 |
| The same within a factor of two | 2.29 | 1.92 | 1.15 | 1,904 |
| A factor of four, with victims chosen by garbage alone | | 2.22 | 1.64 | 1,907 |
| A factor of four, with victims weighted by age and not its root | | 2.65 | 1.50 | 1,899 |

We had expected keeping ages apart to lower the cost. It does not: the old small rounds seldom mixed two victims, and so kept them apart already. It only keeps long runs from costing more.
Splitting the log itself by expected lifetime would need two open logs, and was not tried.

## Pacing the writers

The controller tells gateways how *crowded* the cell is, from 0 where room begins to be tight to 1 where all writes wait. A volume knows its *overrun*, from 0 at its share of the garbage to 1 at a quarter above it.
Writing a slot then costs twice the square of the lesser of the two, times the time that this volume's cleaner has lately taken to free one.

- The overrun alone would slow bursts in a cell that has plenty of room, since the allowance is planned for a loss.
- The crowding alone would slow volumes that have done nothing.
- A fixed rate would suit only one kind of hardware.

In the simulator, one volume wrote as fast as it could for 20 s in a full cell of five nodes, beside one that wrote ten times a second.

| | Writes of the fast one | Its waits over 100 ms, after the first quarter | Writes of its neighbour | The neighbour's longest wait |
|---|---|---|---|---|
| No pace | 2,479 | 41 | 137 | 2.7 s |
| **Paced** | 3,562 | 0 | 198 | 41 ms |
