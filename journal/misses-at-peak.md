# Which reads miss flash in the main job
<!-- Nodes: every miss of `real-peak` by its cause, the floor, and what brought the misses nearer to it -->

`real-peak` allows 1% of slow reads, and its misses were twice the floor. **The loss itself was a small part of that.** Granules of 128 KiB were not recognised, and a twentieth of
flash held blocks that nobody had read.

## The floor

This is calculation, for the scenario's own load at half its rate. The cache is 9,030 MiB, and 7,950 without a largest node. Misses are in % of the reads.

| What the cache goes by | Before the loss | After it |
|---|---|---|
| Each granule's true popularity | 0.20 | 0.31 |
| **Exact counts of all reads so far** | **0.35** | **0.48** |
| Those, and each volume's rate | 0.33 | 0.44 |
| LRU | 0.38 | 0.56 |

A granule at the margin has been read once or twice in all, so no policy knows much. First reads are 0.25 of each figure but the first. **Room matters more than policy:** each 1% of it is 2.5% of the misses.
If nothing were rewarmed, and each granule were decoded once until a repair of 25 s had ended, that would add 0.24 over the 50 s from the loss.

## The measurement

`cargo run --release -p weir-sim --example flash_at_peak` runs a fourteenth of the scenario, with its sixteen unequal nodes, in four minutes. Its volumes are half as large, so its floor is higher: 0.45 and 0.63.
For these figures each slot's last event on its node was recorded, and handed on when its block moved. A census of flash then gave the chance that the next block misses, without the noise of counting misses. That code is not kept.

| Misses by cause, % of reads | Before the loss | The 50 s from it |
|---|---|---|
| The first read of these 128 KiB | 0.30 | 0.30 |
| Another part of them had been read, and this one never promoted | 0.16 | 0.21 |
| Evicted by a block that a flush, merge or repair had moved | 0.31 | 0.59 |
| Evicted by a miss, or by rewarming | 0.10 | 0.09 |
| Moved, and its heat was not carried, or was refused | 0.01 | 0.06 |
| Hot, and its rebuilt piece was not on flash yet | 0 | 0.06 |
| On the dead node, and decoded | 0 | 0.06 |
| An overwritten block, an index or a page of the map | Under 0.01 | Under 0.01 |

A node's counter also has the reads from which a substitute decodes, which were another 1.0 after the loss. Most are rewarming's, and no client waits for them. So that counter overstates what clients see.
The sum of the causes is a fifth above the census, since a read may need several pieces. The largest and the smallest nodes evicted at about the same heat, so flash is used evenly.

## What was changed

Each row has the changes above it, and one seed. The census varies by about 0.02.

| | Census, before and after the loss | Flash with blocks of the working set | Slow reads, before and after |
|---|---|---|---|
| At first | 0.78, 0.98 | 89% | 0.42, 0.68 |
| Counts that never age, not kept | 0.77, 0.99 | 89% | 0.43, 0.65 |
| Groups are recognised, and rewarming needs a margin | 0.69, 0.88 | 90% | 0.46, 0.57 |
| Moved blocks need a margin too | 0.69, 0.86 | 90% | 0.43, 0.60 |
| **A read warms only its own part of a written run** | **0.60, 0.82** | **95%** | **0.36, 0.57** |
| A merge frees the flash of a source that it has passed in part, not kept | The same | | |

**Groups.** The gateway asked at each first read whether the neighbour had been read more often than a distant granule. Once a third of the volume has been read, chance alone says yes as often.
It now also asks at the second to fifth read. A read counts once for its group, where one of 128 KiB had counted four times. A group's counts share one line of memory.

**Written runs.** Eight slots that leave the journal together are one run, whatever blocks they are. A read of one made all hot, and every merge carried that on, since heat never falls below one read on the way.

**Merges offer every block whose granule has been read, and that stays.** It is the only free way to bring back what was evicted, and to join the parts of a group. Moves write 5 slots to the cache for each read, and
a fifth of that evicts something. We had guessed that a gateway forgets too soon, which was wrong.

**Rewarming** fetched blocks that had been read once in order to evict others that had been read once. Each pass also looked up every block of a volume, once a second during a repair, which took 90 µs
for each operation. It now looks only at the births and addresses that a wanted extent answers for. A first copy that is rebuilt takes the heat of the second, which was read meanwhile.

## Other loads

These are misses in % from `weir-cache`'s example `model`. `vm` is the mean of 24 sizes of flash, since one run varies by a tenth.

| | `wide@1.5` | `wide@1.1` | `main-job` | `mixed` | `flat` | `drift` | `vm` | Workstation | Build server |
|---|---|---|---|---|---|---|---|---|---|
| Before | 0.91 | 4.78 | 0.79 | 1.30 | 36.3 | 28.8 | 6.9 | 4.5 | 7.4 |
| Now | 0.73 | 4.40 | 0.79 | 1.31 | 35.9 | 28.5 | **7.5** | 4.6 | 7.4 |
| With only the new question | 0.73 | 4.39 | 0.79 | 1.31 | 36.2 | 28.4 | 7.8 | 4.6 | 7.4 |
| If a read counted for each granule | 0.74 | 4.77 | 0.79 | 1.33 | 36.2 | 28.4 | 7.2 | | |

**`vm` misses 8% more.** No fixed size of group does as well on it as the old rule's changing one, and we did not find out why. Admitting misses more readily gained 1% on skewed loads, and a flat one promoted four to fourteen times as much.

## A miss behind other work

This is calculation. On an idle spindle 45% of misses are slow, which the simulator confirms. A client goes ahead of all but two slices, so a spindle that is 60% busy makes that about 65%.
Only the second slice could be spared, for about 6 points, and the spindle would idle between slices. We left it.
