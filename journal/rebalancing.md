# Rebalancing
<!-- Space and redundancy: moving only what frees stranded space -->

When nodes join a full cluster, a part of their space is stranded.
Weir moves only the pieces whose move raises the free bytes, and does not even out the nodes.
On 50 random clusters that regained all of the space, where up to 31% had been stranded.

**Problem.** Placement is as good as it can be for the nodes that exist when an extent is placed. When several nodes
join a full cluster, new extents still need homes on the old ones, and the new space is partly stranded.

How much, on 50 random clusters of 7 to 12 nodes, filled to 95% and given 1 to 4 more
(`cargo test -p weir-placement rebalance -- --nocapture`):

| Scheme | Clusters over 1% short of the bound | Worst, with no moves | Worst, rebalanced |
|---|---|---|---|
| 2 copies | 0 | 100.0% | 100.0% |
| 3 copies | 8 | 92.0% | 100.0% |
| 4+1 | 24 | 69.2% | 100.0% |
| 4+2 | 31 | 72.6% | 100.0% |

**Options.**

1. *Never move.* The third column.
2. *Even out the nodes*, as hashing stores do. Not built: in 137 of these 200 cases there is under 1% to gain, and it
   would move data in all of them. One more node like the rest needs no move at all, because its room is the headroom.
3. *Move only what raises free bytes.* Chosen.

**How.** Free bytes are set by the set Z of domains with the least slack for its size. Moving a piece from outside Z
into it adds one piece of slack, unless the extent then covers Z, when it adds nothing. So:

- The slack of a single domain never changes, and gives a ceiling. If free bytes are at the ceiling, there is nothing to
  do. That is the usual case, and the look took 3 µs on the 64-node fleet with 98,000 extents.
- Otherwise only extents that lack two domains of Z are candidates. A round rehearses up to 64 moves on the space map, and
  keeps those that break no headroom while under way, and lower no scheme in use. It took 2 to 5 ms on that fleet.
- Where two sets tie, no single move gains, so a round is judged as a whole and cut after its last gain. Every round
  raises one scheme and lowers none, so rounds come to an end.
- It starts at a gain of 1% of the bound and stops at a quarter of that. Copies that will be encoded are not moved.

A move is a wound whose piece is still good, so the job, the accounting and the switch are those of a drain. The relief
of a stuck cell shares that, and stays apart because it must also act when headroom is broken and no move gains.

**On real processes.** Eight throttled nodes of 256 MiB held 800 MiB in 4+2, and four of 1 GiB were added. Nothing had
moved before that. 607 MiB moved in about 37 s with nothing degraded, and then it stopped. A load of 1,000 op/s had no
error; its read p99 was 16 ms before and 37 ms during. The machine's load average was about 90 on 32 cores, so those
latencies settle nothing.

**A surprise.** In that run `free_bytes` did not rise at all: copies already fitted, and the gain was all room for
stripes. Status therefore reports the gain by itself.

**Left open.** Rounds are 1.5 s apart, which set the pace above; at true size the moves will. Moves used repair's share of
the spindles then, as a drain's did. They [no longer do](repair.md#nothing-else-may-hold-up-a-repair), and this run was not repeated.

## New nodes share the load too

Option 2 was judged by room alone. A study then added six nodes to a cell, and they served no old data, so their spindles and flash were idle.
Now a node that holds under three quarters of its share is given pieces of the fullest nodes, 16 at a time, whenever no move would gain room. The same rehearsal keeps these moves from costing any.

- The node must lack 64 of the largest extents, so that the noise of random placement moves nothing.
- Rounds are spaced so that they write for a tenth of the time of the targets' spindles. By computation, a node of 48 TB then takes about two days in a cell that is 80% full.
- It evens out bytes, and knows nothing of heat. It has been tested on the controller's state alone, and not measured on real processes.

## Finer rules of moves and drains

This is the detail behind [the manual's page](../docs/guide/operations.md), as it stood at release 0.4.0.

- It starts when moves could gain 1% of what the cluster can hold, and makes only moves that gain.
- With nothing to gain, it slowly gives a node old data until that has three quarters of its share, so that its disks share
  the load. This takes a tenth of the time of the node's spindles, and so a few days for a large one.
- A move is a drain's: the new piece is built, the layout switches, and only then is the old piece deleted. Nothing
  is degraded, and any one node can still be lost and rebuilt throughout.
- It waits while anything needs repair, or a node is away, being drained or in maintenance.
- Copies that will become a stripe are left alone, since a flush places them afresh.

Status has `rebalance.moved_bytes`, and in `rebalance.gain_bytes` the most that is still to be gained. When the gain
is room for stripes, `free_bytes` does not show it: that counts new data as copies.

A drain is refused at once if the other nodes could not hold everything with headroom, and with the room for overwrites, reservations, conversions and [trims](../docs/guide/snapshots.md) of shared blocks; add a node first. It is also refused if too few failure domains would be left to take writes, as beside nodes in maintenance.
`weir node resume` calls a drain or a replacement off. A drained node that [rejoins](../docs/guide/operations.md#late-disks-and-blank-ones) with new disks is back in service,
with whatever size it now has.

A node in maintenance takes no new data, except what repair, trims and cleaning have no room for elsewhere after a loss. It may be stopped without being lost, for up to 24 hours. Running the

- It is refused if some extent could not be read, or too few failure domains could be written, without this node and
  the others that are in maintenance. That goes for a renewal too. Just after a failover it waits until the nodes have been heard.

for rebuilding the largest failure domain of a full cluster. With `--add` or `--retire` (a name or a size) it also
shows the plan afterwards, and the difference. For a live cluster it runs the real extents through the controller's
own accounting, and adds what would be free before any rebalancing, and whether the drain would be refused. That leaves out the room for overwrites, reservations, conversions and trims of shared blocks.
What nodes can hold is what `weir status` would offer on them while they are empty.
