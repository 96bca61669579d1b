# When a node is slow
<!-- Volumes: what clients' requests do when a node is slow -->

A write must not wait for a frozen node, but leaving a node that is merely busy wastes extents.
Reads and appends are probed apart, and a node says when its journal is nearly full.
Second reads are limited to a small budget.

**The problem.** A write must not wait 200 ms for a frozen node. But a node that is merely busy looks the same for a while,
and leaving it costs an extent and sends the same records again.

| Rule | What happened |
|---|---|
| Leave any copy that is 50 ms late, and read around its node too | Filling 6 GB opened 40,000 extents where 4,000 would do. Reading around a node with a full journal would also turn one read into four |
| Probe reads and appends apart. Leave a node that fails reads, or acknowledges nothing for 150 ms; wait for one that makes progress | Still 31,000 extents. And a hot volume now crawled on a one-spindle node: write p99 of 3.6 s |
| **Also let a node say that its journal is crowded**, before it is full. A writer with 64 slots in its extent moves on, unless a third of the nodes are crowded | 8,000 to 12,000 extents, with the next item |

**The wrong guess:** most of those extents were not left by impatient writers at all. The controller was shrinking extents to
19 slots as the cluster filled. An extent is now never smaller than what is already waiting for it.

## Reads

A read that is 30 ms late has its node probed. If the node fails the probe, the read goes to another copy or is decoded.

Otherwise it is hedged only within a budget. The budget began at 2% of reads. During a rebuild that allows 1,000 more
requests a second, nearly a tenth of all spindle time, for answers that have missed 10 ms already. It is now 0.2%.

**Tied reads** go to two copies at once, but only where a miss is likely. Five misses in six are of granules that have been read at most
twice, so heat predicts them, and the races may add 1% to the reads. On ten nodes with three copies and no stripes, at 20,000 op/s, side by side,
reads over 10 ms fell from 0.56, 0.63 and 0.76% to 0.37, 0.44 and 0.39%, for two points more of spindle time. In the main job most
misses are in stripes, and the gain cannot be told from noise. Stripes are not raced: a second way to the data costs four seeks, which by
calculation would cut a miss's chance of being slow from 50% to 41%, and make the spindles busier by enough to give that back.

## When every disk is slow

With the shared disk hogged for 4 s, the cluster carried half its load for as long as the run lasted, and opened 2,500 extents a second.
Counting why logs moved showed up to 33 failures in a row for one write, far too fast for time-outs. Nodes with 64 MiB of appends waiting said `Busy`,
each refusal had the whole window sent again to three other nodes, and the abandoned extents' room made the cluster look full.

Now a gateway that is owed 256 slots by a node that is behind lets each volume have only 8 in flight there, so the queue is in the gateway,
where a quiet volume does not stand in it. And nobody leaves a stalled disk while over a third of the nodes are behind. The same test then opened 170 to 240
extents a second. It recovered only once the journal [stopped clogging](real-disk.md#the-wipe) too.

## After a node has died

An eighth of the hot set must be decoded, at four seeks for each granule, and its readers ask for twice what the spindles can do. Slow reads in the first
four seconds, at a quarter of the main job, where about 1,000 is normal. One run each, on a shared machine:

| | Slow reads | Longest stall |
|---|---|---|
| Read hot granules back at once, hottest first (real disk) | 5,181 | 467 ms |
| The same after half a second (real disk) | 6,531 | 384 ms |
| Read them back a piece at a time, sharing seeks (tmpfs) | 4,547 | 475 ms |
| **Have every decode, a client's too, take in its stretch's other hot granules** (tmpfs) | 3,530 | 301 ms |

The wrong guess was that reading back sooner would help. Readers get to the hottest granules first whatever we do, and then waited
behind a background decode that was waiting behind them.

Five seconds later came a second spike, of up to 17,000 slow reads, which we took for the repair's. It was the cleaners: a lost node takes
its room away at a stroke, the garbage allowance fell with it, and so many volumes cleaned at once that a gateway ran out of CPU. The allowance now falls over 20 s unless room is short.

Repair at full speed then did more harm than the death: see [many machines](many-machines.md). It is now paced while there are
clients, except for extents with no redundancy left.

### Where the slow reads are

Logging every miss by its kind, in one run of a quarter of the main job:

| Slow reads | 10 s before the kill | Its first second | The next four |
|---|---|---|---|
| A granule of a stripe, read for the first time | 993 | 92 | 367 |
| Read before, and evicted or never promoted | 1,279 | 154 | 777 |
| In copies | 32 | 566 | 99 |
| Decoded, or waiting for a decode | 0 | 833 | 637 |
| The longest | 34 ms | 947 ms | 627 ms |

So the stall was not the decodes'. Hot blocks that had been rewritten lay scattered over a few recent extents, and each missed by itself at the
next copy: hundreds of seeks on one spindle. **Now a read that waits for a spindle joins a waiting neighbour,** and the two are one longer access, charged
for the gap too (`node/store/passes.rs`). The longest read of the next run was 182 ms. It needs no knowledge of deaths, and does the same for any crowd.

Then, two clusters side by side on tmpfs on a VM of their own, one run each. Some runs lost cores to the host, so compare within a pair:

| Pair | Longest read | Longest stall | Decodes by clients in 5 s |
|---|---|---|---|
| Without shared passes | 1,727 ms | 739 ms | 1,446 |
| With them | 596 ms | 301 ms | 1,297 |
| Hot blocks read back one by one, as a repair | 262 ms | 179 ms | 1,391 |
| A stretch at a time (8f59622, removed in 3b9e13f) | 223 ms | 185 ms | 1,306 |
| One by one, as a repair, after 450 ms | 488 ms | 109 ms | 1,237 |
| **One by one, after 100 ms, behind all other work** | 171 ms | 151 ms | 1,269 |

By stretches, three other runs on a quiet host stalled for 201 to 275 ms. What was left of the stall was the read-back's own doing: as a repair it was
guaranteed 30% of spindles that its readers were queueing at. It has a class of its own now, and a client waits at most 40 ms for a granule that it is fetching.
**No order or pace changed the number of decodes by much.** Readers reach the hot granules within a second, and the spindles cannot be quicker.

Shorter naps were tried too. At 120 µs in place of 300, slow reads before and after the rebuild were 0.43 and 0.56%, where earlier runs had 0.42 to 0.76 and 0.57 to 0.66%,
for 11.4 cores against 9.3 to 10.2. We kept 300.

## A spare that kept a rebuild from finishing

One run took 49 s to be whole, against a stated 38 s, and was whole just when its volumes came to rest. Reading the code showed a
way: a spare extent on the dead node was sealed only if it was first or last in its log's queue. A nearly full cluster hands out small
extents, so the fill had left slow volumes with several spares. Spoilt spares are now sealed wherever they are. The run's
state was not kept, so that this was its cause is inferred, not observed.
