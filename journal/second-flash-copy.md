# A second copy on flash
<!-- Nodes: a standing second flash copy of the hottest slots was built, spared hardly a slow read after a loss, and was taken out -->

When a node dies, each read of its stripes is decoded from four or eight spindles until the block is on a [substitute's flash](rewarming.md). In one run of version 10 a loss took
slow reads from 0.65% to 9.8%. A calculation said that a standing second copy of the hottest 1% would leave only 0.22% of reads to be decoded, instead of 3%.

**We built it, and rewarming alone was as good.** Commit 567bac81 has it, and 9c8349bd its tests.

## How it worked

- A gateway offered a granule to its substitute when its count of reads reached 16, 32, 64 or 128, and when a flush or a merge moved it. Counts go by address and halve in each
  half-life, so this needed no list of what had been offered, and renewed itself.
- The substitute copied the slots from the flash of their own node, with the call that rewarming has.
- It counted them for a sixteenth of their reads, so they evicted only what is hardly ever read. That needs no budget, and under a flat load nothing is doubled.
- Only stripes were doubled, since a copy's miss is one seek. Templates were left out: forty clones that boot reach the count at once, and took 1.55 times the flash.

## The comparison

These are runs of the simulator, with sorted runs, 2,100 reads and 450 writes a second of 33 KiB, and one spindle on each node. Reads follow Zipf 1.5 over 45% of each volume,
which is more than all flash, and a fifth of the writes are aimed like them. A node with an eighth of the data dies at 45 s. Each cell has seeds 1 and 2 where there are two figures.

    cargo run --release -p weir-sim --example aged_cell -- --wide --nodes 8 --node-mib 448 --flash-mib 40 --full-percent 45 \
        --volumes 3 --reads 2100 --writes 450 --skew 1.0 --seconds 66 --loss-at 45 --backup-from 999

The variants were switched by changes of a line each, which are not kept. Those in 8+2 had twelve nodes with the same flash in all.

| Slow reads, % | The 20 s before | First second | 1 to 5 s | The 20 s after | Promoted before, MB/s |
|---|---|---|---|---|---|
| **Rewarming alone** | 0.66, 0.63 | 2.8, 3.7 | 1.04, 0.86 | **1.13, 1.20** | 2.3, 2.2 |
| With second copies | 0.66, 0.66 | 4.8, 2.6 | 1.06, 1.11 | 1.26, 1.19 | 3.6, 3.6 |
| The same, and rewarming is never urgent | 0.66, 0.66 | 5.4, 3.0 | 1.11, 0.97 | 1.36, 1.21 | 3.6, 3.6 |
| With second copies from 4 reads on | 0.68 | 2.4 | 0.98 | 1.18 | 5.1 |
| Second copies and no rewarming | 0.66 | 5.6 | 1.77 | 1.62 | 3.6 |
| **8+2, rewarming alone** | 0.55, 0.69 | 2.3, 2.5 | 0.79, 0.69 | **0.88, 0.89** | 2.2, 2.6 |
| 8+2, second copies, and rewarming is never urgent | 0.60, 0.74 | 2.3, 1.7 | 0.80, 0.74 | 0.88, 0.85 | 3.3, 4.0 |

The copies did their work. In the first second the nodes had 300 to 570 misses instead of 575 to 710, and in 8+2 about 230 instead of 695. They cost up to two more misses a second before the loss, of 26.
Between 13 and 18 stretches a second were decoded in the 20 s after it, either way, if rewarming was on.

## Why it gains nothing

**The calculation charged every read of a hot block, but a block is decoded only once.** The hottest have most of the reads and are few: here about 15 groups of 128 KiB on the dead node,
which the others decode in a tenth of a second, by calculation. What goes on missing is the long tail, which is too large to double, and which rewarming brings back in seconds.

From 5 s on hardly anything is decoded, and slow reads still stay above 1.1%. Misses have nearly doubled by then. We take that to be the eighth of the flash that has died, and did not trace it. A second copy can only add to it.

The 9.8% came from a cell of version 10 whose spindles and room were exhausted. With sorted runs these spindles had time.

## At true size

This is calculation, for 3,000 volumes at Zipf 1.4, a node with 3% of the data, and rewarming at 400 MB/s. Within a second rewarming has each volume's hottest 130 granules, and 0.33% of all reads are still decoded.
After 10 s that is 0.13%, and after a minute it has all that would have been doubled, which leaves 0.06%. So the second copy would gain about a quarter of a point for some seconds of a rebuild that takes hours.

It would cost flash's wear and calls all the time: here three fifths more was promoted. It also did not outlast a restart of the substitute, which keeps only the slots of its own pieces.

## What was kept

A substitute now frees the slots of another node's piece when its own piece of that stripe is deleted. Merges delete extents during an outage too, and nobody else would say so.

A volume that must never wait for a spindle needs all of its blocks on two nodes' flash, and not its hottest. The commit is a good start for that.
