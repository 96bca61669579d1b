# Cleaning in a full cell
<!-- Volumes: many extents at once, long runs, and pacing the writers -->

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

The controller tells gateways how *crowded* the cell is, from 0 where room begins to be tight to 1 where all writes wait. A volume knows its *overrun*, from 0 at its share of the garbage to 1 at an eighth above it.
Writing a slot then costs three times the square of the lesser of the two, times the time that this volume's cleaner has lately taken to free one, with its checkpoints.

- The overrun alone would slow bursts in a cell that has plenty of room, since the allowance is planned for a loss.
- The crowding alone would slow volumes that have done nothing.
- A fixed rate would suit only one kind of hardware.

In the simulator, one volume wrote as fast as it could for 20 s in a full cell of five nodes, beside one that wrote ten times a second.

| | Writes of the fast one | Its waits over 100 ms, after the first quarter | Writes of its neighbour | The neighbour's longest wait |
|---|---|---|---|---|
| No pace | 2,306 | 59 | 134 | 1.4 s |
| Up to twice the cleaner's time, without its checkpoints | 2,306 | 59 | 134 | 1.4 s |
| Up to twice, with them | 3,568 | 4 | 196 | 167 ms |
| **Up to three times, with them** | 3,208 | 0 | 199 | 2.5 ms |
| Up to four times, with them | 3,321 | 1 | 199 | 8 ms |

Our first rule was the second row, with an overrun that was full at a quarter. It passed this test, but only while the allowance collapsed whenever writers waited. Once that was mended, it slowed nothing at all:
in a full cell a checkpoint waits for room, and takes longer than the round before it.
Extents that die whole count as freed too, or a hot volume would be slowed far more than it needs to be. The table is from before that.

## The allowance collapsed in an overload

With the pace and long runs, `full-cell` at first carried less than before. The allowance fell to nothing whenever writers waited, so all sixteen volumes cleaned whatever they had, down to 1.5% of an extent.
Every cleaner was then slow, and every writer was held to the least pace. The allowance now backs off only if no busy writer has got an extent for a second.

| `full-cell`, cut to 30 s of warming up and 20 s measured, with 1,800 writes offered a second | Carried | Longest stall | Cleaned, MB/s | Garbage, MiB |
|---|---|---|---|---|
| The old cleaner, from status's counters | about 1,200 | not recorded, and 23 s in a full run of 21f389c9 | 95 | |
| Groups, long runs and the pace | 923 | 3.0 s | 105 | 360 |
| **And no backing off in an overload** | 1,199 | 0.75 s | 155 | 325 |
| That without the pace | 954 | 18.8 s | 85 | 530 |
| That with the pace, and one group to a round | 1,099 | 1.2 s | 120 | 360 |
| The same, with log extents of half the size | 1,180 | 1.5 s | 110 | 440 |

These runs had the first rule for the pace. The bold row cleans fastest, but has the least room for garbage. We think that groups which waited for their turn held up the checkpoint that frees the others' victims.
A round now has no more groups than can start at once. With that and the later pace, the scenario as written carried 1,291, with a longest stall of 1.3 s, and cleaned 160 MB/s.

## Why `full-cell` still failed

[A later entry](nearly-full-cells.md) goes on from here, and changes when the pace begins.

The long stalls are gone, but it carries only 72% of its rate, against 66% before. Beside its live data and headroom the cell has 880 MiB, of which 140 are the reserve.
The other 740 must hold the garbage, the open extents of sixteen logs in three copies, and the cleaners' outputs. So garbage is 5 to 8% of the live data, and the cleaner moves 5 to 7 bytes for each that is written.
The spindles are 85 to 95% busy, and the busiest always.

The scenario reckons with runs of 4 MiB. But this cell's largest extent is 8 MiB, so a piece is at most 2 MiB, which a spindle reads at 105 MB/s and writes, with its sync, at 75.
By those figures, the 31 MB/s that clients write take 0.7 spindles to destage and 0.9 to encode, and reading their dead slots takes 0.3. Each byte moved for each byte written takes 0.9 more.
Eight spindles are then full at 6.7, if every extent has the full size and the load is even. At the costs that we measured they are full at about 4.
The model gives 3.5 for garbage of a tenth, which would be 620 of the 740 MiB. So the goal is not beyond the hardware, but it needs logs and outputs that take a third of their present room, with pieces as large as now.

At true size, open extents take a far smaller share, and pieces are up to 256 MiB. We have not measured a full cell of that size.

## `one-large-volume`

As written it now carries all of its 1,600 writes a second, where it carried 560, with a longest stall of 85 ms. The cleaner moves about 110 MB/s, on spindles that are 16% busy.

Its write p99 was 37 ms against a limit of 20, but the load generator itself ran 4.5 ms late. In a control on a still busier machine, p99 was 33 ms before any cleaning had begun, and 65 ms with it.
So cleaning may well add to the tail, and only a quiet machine can tell whether the limit is met. Half of the slow writes' time was spent queued in the gateway.

That run had the first rule for the pace. With three times the cleaner's time and its checkpoints, the rate was the same, and p99 was 197 ms. This cell runs at a crowding of about 0.7, so the pace may bind there at times, which we have not confirmed.
We tried steeper curves, which are gentler at 0.7. With the fourth power the simulator's fast writer had two long waits again, and with the sixth its neighbour had one too. So the square stays.

## The last room, and the nodes' tables

This is the detail behind [the manual's page](../docs/design/volumes.md), as it stood at release 0.4.0.

A **checkpoint** writes the map's changed pages into the log, so that the next owner replays only what follows. The commit of it
at the controller also deletes the extents of the log in which the map counts nothing live. If a count is found wrong, the gateway closes the
volume and raises `broken_invariants`, and nothing is deleted by that map.

All three need some space before they free any. So a cell keeps a reserve that clients cannot use, and grants the last of it to one
volume at a time. If a log can get no extent for a minute, the clients that wait for it are refused.

Each piece also takes an entry in its node's table, however short it is, and a volume seals an extent whenever it comes to rest. So a fourth
dead extent makes a checkpoint due. While entries are scarce, a resting volume keeps only two short extents. The controller keeps three
more entries for each volume that holds something, and refuses new blocks before it would lack them.
