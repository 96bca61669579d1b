# The last room of a full cell
<!-- Volumes: where the last room goes, and hot volumes behind a slow store -->

[A later entry](logs-into-stripes.md) goes on from here, and carries the whole rate.

`full-cell` offers 1,800 writes a second to eight spindles that are 95% full, and [1,291 were carried](cleaning-when-full.md). It now carries 1,638, with a longest stall of 0.74 s, in one run on a quiet 32-core VM. **So it still fails.**
The simulator gives about 1,660 for the same build. Without the last two rules below, for overloads and for the outputs' room, it carried all 1,800, so one of those costs the rest.

Simulated figures are one seed of `aged_cell --nodes 8 --full-percent 95 --volumes 16 --reads 0 --writes 1800`, over 60 to 100 s, with no backup and no loss.

## The floor

A model of one volume, with instant cleaning and the stand-in's seeks, agreed with the simulator: 5.9 bytes moved for each that is written, and 7.6 spindles.
We tried 486 combinations of the size of the log's extents, the weight of age, and the rules for grouping victims. **The best needs 6.6 of the 8 spindles,** and dozens lie within 3% of it.
So the goal is within the hardware, but by a sixth at most, and only while garbage has nearly all of the spare room. Two thirds of the time goes on seeks, because pieces here are under 2 MiB.
Extents of twice the size would need 6.0, but every reserve is measured in largest extents. At true size pieces are a hundred times as large.

## What each change gained

| Change | Evidence |
|---|---|
| A log in a crowded cell keeps open a fifth of its volume's room for garbage, and no escape | Copies took 430 to 490 MiB, and now 170 to 200 |
| A node with busy spindles destages only from half a journal on | Without it, about 1,630 writes a second. Syncs for destaging fell from 66 to 21 a second |
| Copies rank as victims by what a stripe would save too, so they are never encoded | Without it, about 1,690. Encoding them at once gave 1,550 |
| The pace begins only in the last room, unless the cell is overloaded | With the old pace, about 1,680, and a write p99 of 23 s. With the new one 1,800 and 0.9 s. With none, 1,800 and 4 ms |
| Garbage leaves room for six extents, and near the floor a round fills fewer | Six of six seeds of the test of a fast writer have no long wait. Without the limit on a round, two of six had none |

The second and third rows were measured while overwrites could borrow from the reserve, which is described below. The fourth was measured before the rule for overloads and the last row.

| Tried, and not kept | Result |
|---|---|
| Topping groups up with worse victims, also under pressure | 6% less moved, in smaller outputs, and the spindles as busy |
| Volumes that are little behind give way to those that are far behind | The pace still held the hottest |
| Garbage may fill 86% of the spare room, and not 80% | The same |
| A shorter burst for the pace | No fewer long waits for the fast writer |
| Busy logs open ahead under pressure too | Five times the refusals, and no gain |

## Borrowing from the reserve

The GC reserve is there for the cleaners' outputs, and yet those counted against it. The commit "Give garbage more of a full cell's room, and slow writers only when they need it" let overwrites use as much of it as outputs held.
**The simulator then passed,** with a write p99 of 3.4 ms. But real processes on a machine with a load of 70 fell behind, reached the floor, and stayed there at 880 writes a second.
Cleaners read their victims and were then refused an output, so they read twice as much as they moved. In three runs side by side at a load of 150 to 200, only the one that borrowed did so from the start.
"Keep overwrites out of the GC reserve again" took it out. It might be safe if a cleaner opened its output before it read.

For the same reason the pace's band widens to nearly all of the tight room once writers have waited for 3 s, and narrows again over 30 s.

## Hot volumes behind a slow store

On sixteen machines, volumes with 3,600 writes a second fell to a third of that once a loss had crowded the cell, and stayed there. We suspected the pace, or that pressure stops a log from opening ahead.
**It was neither.** In the simulator, with a store that takes 35 ms, it happened with no pressure at all. Among many volumes the controller grants extents of 64 slots, so such a log needs 56 a second, and must ask for several at once.

- Only a busy log did that, and a group of writes counted as one. After a stall the groups were full, so the log no longer seemed busy, and opened one extent at a time.
- A log expected each opening to bring what it had asked for, which was four times what it got.

| Longest wait in each 5 s of load after the loss | |
|---|---|
| Groups count as one write | 12 to 17 s |
| Openings are expected whole | Up to 20 s |
| **Both mended** | 0.14 to 0.67 s |

A later build had one wait of 2.2 s there, so the test has an eighth less data. With an eighth more, waits were 4 s, because the hot volumes' garbage of one round trip to the cleaner and back was more than all its spare room.

## `one-large-volume`

It passes on the quiet VM, with a write p99 of 11.9 ms, in one run. On eight cores of a busy machine that was 37 ms, with the load generator 5 ms late.

## A second attempt, which also failed

One real run, which carried 1,698, kept 7.3 of the 8 spindles busy: 2.25 with the cleaners' reads, 3.0 with their writes, 0.7 with their syncs, and 1.4 with destaging.
Garbage had 435 MiB, and outputs averaged 5.7 MiB. Young survivors were mixed with old ones in about half of them, which we took for the cause. A new model of all sixteen volumes said otherwise:

| In the model | Spindles |
|---|---|
| As built | 7.85 |
| Young and old kept strictly apart, at best | 7.5 |
| No topping up of groups, as under pressure | 8.3 |
| 80 MiB more for garbage | 7.0 |
| Extents half as large again | 6.9 |
| The log's extents cleaned before they are destaged | 6.6 |

We then ran eight real cells at once on a 32-core VM, of which they took 25, with half of the warm-up. Each row is one run, and none was kept.

| | Carried |
|---|---|
| As built | 1,520 |
| Copies cleaned first, destaging from two thirds of a journal on, and more outputs at once | 1,554 |
| That without the rule for overloads | 1,621 |
| And with topping up under pressure | 1,644 |
| That with extents half as large again | 1,574 |
| That with 24 outputs at once instead | 1,407 |
| That with half the room for open extents instead | 1,654 |
| Only more outputs, topping up, and no rule for overloads | 1,647 |

Cleaning copies first saved next to no destaging. A volume's round takes half a second, so we think that they still outlived the journal. Letting syncs wait 200 ms for more writes left the spindles a fifth idle, in runs on a busy machine.

**One change was kept.** In two runs a node seemed late, and got hardly any new pieces. In one of them a piece took 1.8 seeks to write, presumably because the other nodes had no long free run left, and the cell carried 926.
Cleaners now use late nodes while room is tight. Its gain by itself is not measured.

The main job at 80% full has [its own entry](aged-main-job.md).
