# Planning and running repair
<!-- Space and redundancy: planning a rebuild so that no piece is stranded -->

Repair must not strand a piece on a full cluster, or lose its room to new writes.
All moves are planned when a node is lost, and their room is reserved at once.
The plan is not recorded, so a new controller simply plans again.

Repair must not strand a piece on a full cluster, must not lose its room to new writes, and must not be wasted on a
node that was only rebooting.

| Option | Why not |
|---|---|
| Choose each target when its job starts | Greedy repair strands pieces on full clusters, and writes take the room meanwhile |
| Record the plan, or drop lost pieces from layouts | Writes a record for each piece at each loss, and forgets pieces that may return |
| **Plan everything at the loss, and move it in the space map only** | Chosen |

The plan is soft state, so a new controller just plans again. Admission always sees extents at full width on their
future homes, and so measures headroom against the nodes that are left without knowing about repair.

- **A job cannot be stopped**, since it shares a connection with others. One whose extent changes, or whose node
  restarts, is abandoned: its pieces are counted until it ends and deleted then. Deleting them at once would race
  with its writes. If it ends without an answer, its nodes are inventoried again 10 s later.
- **A restart abandons the jobs that build on that node.** A piece can be finished, then wiped, and the inventory that
  follows would not judge it, because no layout names it yet.
- **When one piece of an extent comes back, all its moves are dropped.** Another of them may lead into that piece's rack.
- **Piece identifiers were going to be reserved in blocks.** But a rolled-back store would then claim the rest of its
  last block, and delete live pieces as orphans. Recording the exact end costs one small record in each batch.

## Measured

The state machine alone, on synthetic metadata and one thread, with a load of 70 on 32 cores. One 48 TB node is lost.

| Cell | Extents | Pieces lost | Planning | One status | Peak memory |
|---|---|---|---|---|---|
| Harrowgate at 30 MiB a TB, 4+2 | 24,000 | 4,328 | 16 ms | 3 ms | 29 MiB |
| Harrowgate, 3 copies | 346,000 | 31,091 | 0.15 s | 9 ms | 259 MiB |
| Harrowgate, 4+2 | 692,000 | 124,787 | 0.71 s | 9 ms | 726 MiB |
| Twice Harrowgate, 4+2 | 3,000,000 | 269,832 | 2.1 s | 17 ms | 2.9 GiB |

An idle tick takes 1 µs. 4,000 random histories of kills, wipes, drains, failovers, encodings and deletions all came
to rest with the store, the space map and the disks in agreement. The tests run 100 of them.

## Pacing by the processors

This has since been [replaced](repair-pace.md).

With one job for every two spindles, half of the main job on one machine had 92,000 slow reads in the two seconds of the rebuild, and about 600 a second
otherwise. The pieces there are small, so 1.3 s was enough to rebuild them all, on cores that clients needed.

Fewer jobs at once had been tried, and broke the bound when the spindles were saturated. Spacing each node's jobs would break it when one empty node
is the target of most. So starts are spaced over the whole cell, as if each job took 0.2 s. That binds only when jobs are quick, and the most that it can
add is a term of [the bound](../docs/design/repair.md#the-bound). It adds 6 to 9 s to the bounds of the scaled-down clusters.

## Nothing else may hold up a repair

The bound counts only degraded extents, and [three audits in a row](audit.md) each found one more thing that a repair shared with a drain.
The cause was that a move *was* a repair, to the controller and to the node. Counting moves in the bound would have made it hours for one rotten piece.
So a move is now a kind of job of its own, and the path was read from the plan to the spindle for all that a repair can wait for:

| Shared | With | Now |
|---|---|---|
| The first 32,768 places in a plan | Moves with as little to spare | By rank, like the queue |
| The last home for an extent | Its own good piece, planned earlier | The lost piece takes it |
| A node's lanes, until a running job ended | Moves | A repair counts only repairs |
| Repair's 30% of a spindle | Moves | They use cleaning's class. One whose piece goes bad is begun again as a repair |
| An extent's backoff | The failures of its move | It starts afresh |
| The timer that reminds owners to seal | The review of stranded moves, which slows as they grow | Its own. Found by reading, and not tested |
| The bound's sample of 8,192 wounds | Moves, which hid the few degraded ones | Only those are sampled |
| A node's 32 running jobs | Scrubs, parity checks, encodings | A queue of its own |
| A node's limit on pending reads and puts | Clients and upkeep | A limit of its own |
| The wait for a promotion to flash | A client's read, at the back of its queue. This was seed 6251605 | Only clients wait |

The tests are in `controller/src/state/tests/precedence.rs` and `node/tests/node/overload.rs`. The price is that a drain gets 15% of a saturated spindle, not 30%, and
shares that with cleaning.

**Still shared:** the links between nodes, and a node's processor. A repair that is abandoned because its node came back keeps its lane until it ends.
A gateway's rewarming and slow recoveries read in repair's class, on purpose.

## The rules in full

This is the detail behind [the manual's page](../docs/design/repair.md), as it stood at release 0.4.0.

1. After 1.5 s of silence the node is **suspect**. It gets no new extents, and its extents count as degraded. Time in which
   the controller itself was too busy to listen is not counted. A node that sends heartbeats is suspect too if the controller's calls to it keep
   failing, even through other nodes, while those to most nodes succeed.
2. After `rebuild_after` it is **lost**. The downtime of a node that keeps coming and going adds up, and each second of it is
   forgiven after four seconds of running. A suspect node's downtime is recorded, so a failover adds only a few seconds to the wait.
3. The controller chooses a **target** node for each lost piece.
4. Each target rebuilds its pieces, starting with the extents that have the least redundancy left. It runs up to two jobs for
   each spindle (4 to 32 a node). A job reads and writes 4 MiB at a time, and holds that much memory for each piece that it
   touches.

| Case | What happens |
|---|---|
| A piece is missing or damaged on a live node | It is rebuilt at once, on that node |
| A disk dies, or a large node returns empty | Its pieces are rebuilt across the cell |
| The link between two nodes is dead | A job goes through a third node. If a target has no path at all to a source that it needs, the piece gets another target |
| The extent is still open | Its volume's owner seals it first. If the owner is dead, another gateway adopts the volume |

`weir node drain` and rebalancing use the same jobs while the old pieces are still good, so they degrade nothing. Their moves
are planned and started after repairs, and never take a repair's place at a node. They share the 15% of a busy spindle
that cleaning is guaranteed, or the larger part that it gets in a crowded cell.

Status works the bound out as if no absent node were coming back. It then counts down, and falls faster if repair gets far ahead. A controller that has just taken over
counts a node as absent, and its data as degraded, until it has checked the node's inventory. It starts no repair for that
reason alone. In a cell of over 16,384 extents, `degraded_bytes` is an estimate from a sample until then, and for the seconds
in which the pieces of a node that has just gone or come are being visited. It is never zero while a piece is in doubt.

| Case | What happens |
|---|---|
| All of them fit as copies | Writes go on, and free space is what the copies will leave. The stripes count as degraded until they have been narrowed, at the pace of repair and within its bound |
| They do not fit, and there is still a domain for each piece | They are repaired as stripes. Writes are refused, and status says how much room is lacking |
| They do not fit, and there are fewer domains than pieces | Those with the least redundancy are narrowed until the cell is full. The others stay degraded, and writes are refused |

To end the last two cases, bring back a node, add one, delete data, or give volumes a stripe that fits, as with `weir volume policy NAME --stripe 3+2` on six domains.

Narrowing stops as soon as enough domains are back. The copies become stripes again after four times `rebuild_after`, or sooner if room is tight.
While a node is silent, no new stripe is made that its loss would leave too wide, unless room is tight.

### When not everything fits

If the nodes that are left are too small for all the pieces, repair rebuilds what it can, and leaves each node room for two to six of the largest extents, by the number of volumes.
Trims, their checkpoints and cleaning go on in that room, though an extent that lacks pieces is cleaned only if that frees more than it takes. What they free goes to repair, and once everything fits, repair takes that room too.
After one loss within the headroom, everything fits from the start. But the room of a node that is away does not count, even in maintenance, so the last pieces may wait for its return.
If repair has filled some nodes while others have room, pieces are then moved to those until trims have theirs. A node in maintenance that is running then takes one piece of each extent that trims and cleaning need.

With no failure domain to spare for a volume's stripes, cleaning writes copies. So a stripe is cleaned only if those take less room than it does, which for 4+2 is once half of it is dead.

### Open extents

An open extent is normally sealed by its volume's owner, and then repaired like any other. If that has not happened after
9.4 s, the controller fences its copies, and looks for its end by the same rule as a new owner.

| What it finds | What happens |
|---|---|
| The end, and no gateway owns the volume | It rebuilds the copies that are short or lost, and seals the extent. No gateway is needed |
| That the end cannot be told without a node that is away | Nothing is decided, and status names the node. After `rebuild_after` the longest copy is copied to a **spare**, so that another loss destroys nothing. The extent counts as degraded until the node returns, or an operator runs `weir go-on` |

The second is what a volume meets after a blackout from which one of its nodes does not return. A spare is never
intact, so if both original copies are given up, the volume goes on with the spare only after `weir volume accept-loss`.

A new owner writes the last writes again if some copy lacks them. If there are too few nodes for that, requests wait until the
nodes that lack them are back or lost. Reads then go on, and those writes are repaired like any others.
