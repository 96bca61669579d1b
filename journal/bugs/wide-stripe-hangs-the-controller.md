# A very wide stripe hung the controller

**Found.** An independent test of repair and space at 4c34823a found it. With 16+4 on 22 nearly full nodes, the controller computed for 114 to 193 s, and neither commands nor writes were answered.

**Cause.** The search for the least slack bounded all extensions of a set by that set's own demand. Twenty domains leave the room of only two outside, so this pruned nothing above a depth of about 15.
Every search used up its 2,048 rows, the rows did not fit their cache, and one placement makes dozens of searches.

**Fix.** A second bound lets the demand fall too. An extent leaves out at most m domains, so each of those gets an m-th of its piece as a share. When domains join a set, its demand falls by at least the sum of their shares.
That is linear, so sorting by room less share bounds every depth at once. It is applied to each single domain, whose rows are always kept, and to at most 64 deeper rows.
Searches less than nine domains deep are as they were.

These are fills of the space map alone, with pieces of one size, in a test build on a busy machine.

| Stripe | Nodes | Extents placed, of those reported at the start | The whole fill |
|---|---|---|---|
| 16+4 | 22 equal | 417 of 418 | 48 ms |
| 16+2 | 20 equal | 419 of 421 | 61 ms |
| 10+2 | 17 unequal | 418 of 420 | 27 ms |
| 16+4 | 26 unequal | 380 of 387 | 100 ms |

In the scene that showed the bug, a test build of the controller now computes for 14 s in all, and status always answers.

**Options not taken.** A smaller budget alone would fall back on the old bound, and report shortages that are not there. Refusing such stripes would not help a cell that has them.

**Cost.** The bound is safe but not exact, so the last 2% of the ceiling may not be reached. That lies within the reserves.

**Left.** A deep row that is not cached is still counted from all the sets of domains.

**Tests.** `wide_stripes.rs` among placement's properties fills such cells, and compares the bound with brute force.

## 10+2 with 100,000 extents

The controller's state was filled with 10+2 stripes until it offered nothing, against nodes that are only lists of pieces. No real processes ran. These are the longest steps in ms of processor time, from one run each of a test build on a busy machine.
They include the work of those nodes and of the store.

| Nodes | Extents | Opening | Tick when full | Start of a term | Tick after a loss | Status after a loss |
|---|---|---|---|---|---|---|
| 13 equal | 101,302 | 3 | 8 | 604 | 217 | 24 |
| 16 unequal | 98,598 | 4 | 6 | 850 | 227 | 27 |
| 20 equal | 101,296 | 19 | 6 | 887 | 782 | 19 |

The 782 ms are near the second after which a leader is deposed. The controller's `wide_stripes.rs` keeps the equal cells as tests, which count the repairs that each step plans.

A profile showed that most of that tick counted rows that were not cached. Each deep search read up to 64, and each of those visits every set of nodes that has extents, of which 20 nodes have up to 125,970.
A deep search now reads only as many rows as make 500,000 sets, which is about 7 here. Cells of up to 7,800 sets are as before. These are single runs of the 20 nodes with a fixed number of rows:

| Rows | Extents that fit | Longest tick after the loss | Free once all is planned |
|---|---|---|---|
| 64 | 102,258 | 954 ms | 51,543 MiB |
| 7 | 102,258 | 339 ms | 51,543 MiB |
| 0 | 102,258 | 192 ms | 51,543 MiB |

Fewer rows make the bound less exact, which may show on unequal nodes. Searches for narrower stripes may still read 2,048 rows. The test is `a_search_for_wide_stripes_counts_half_a_million_sets_of_nodes_at_most`, which counts 1.55 million without the bound.
