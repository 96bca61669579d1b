# When a node is slow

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

Tied reads were not built. Most misses are in stripes, where a second way to the data costs four seeks. At half-busy spindles
that would cut a miss's chance of being slow from 45% to about 33%, and make the spindles busier by a fifth of their time.

## After a node has died

Its hot blocks are read back in half a second or less, hottest first, in the repair class. The readers of one granule share
one decode.

Repair at full speed then did more harm than the death: see [many machines](many-machines.md). It is now paced while there are
clients, except for extents with no redundancy left.

## A spare that kept a rebuild from finishing

One run took 49 s to be whole, against a stated 38 s, and was whole just when its volumes came to rest. Reading the code showed a
way: a spare extent on the dead node was sealed only if it was first or last in its log's queue. A nearly full cluster hands out small
extents, so the fill had left slow volumes with several spares. Spoilt spares are now sealed wherever they are. The run's
state was not kept, so that this was its cause is inferred, not observed.
