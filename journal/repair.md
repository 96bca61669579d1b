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
