# A move gave up its original for a copy on nodes that had just died

**Who found it.** An independent test of the fixes to moves, as a lead from one run on real processes.

**How it showed.** Two nodes of the target were killed 0.5 s before a volume with 2 copies departed. The move ended well, and a snapshot had lost 4 MiB that the old cell had had until then. With 2 s between the two, the volume stayed.

**The cause.** Every check of the copy went by the nodes that count as up, and a dead node does so for 1.5 s. So silence was taken for proof.

**The fix.** The target lets a volume arrive only once each node that counts as up has sent a heartbeat since it learnt of the departure, and no extent waits to be looked at again.
A node that had died by then becomes suspect first. The volume then waits for it, or goes back to its old cell if the copy has lost blocks. A new leader begins that wait anew.

| Option | Verdict |
|---|---|
| Ask for fresh heartbeats before the departure | A departure can wait for a snapshot's reader for long, and the proof would be old by then |
| Keep the old cell's snapshots until some time after the arrival | The volume takes writes from its arrival on, so only an operator could use them |
| Ask only the nodes that have the copy's pieces | It walks all the copy's extents, to save 1.5 s when another node dies at that moment |
| **Ask every node between the departure and the arrival** | Chosen |

**The cost** is about one heartbeat, or 0.4 s, and one more turn of the directory for each move. A node that dies after its heartbeat is a failure of the volume's new cell like any later one.

**The test** is `a_volume_stays_if_its_copy_s_nodes_are_destroyed_too_shortly_before_the_departure_to_be_missed`.
