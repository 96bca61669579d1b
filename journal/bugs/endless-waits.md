# Reads and repair waited for ever after losses that the policy survives (H5, R11)

An independent review found that only an operator, or a gateway that was not running, could end these waits.

| How it showed | Cause | Fix |
|---|---|---|
| With 3 copies on four nodes, no read was answered after two nodes and the gateway had died. So it was on five, if one had no flash | The new owner served nothing until it had written the log's tail again with three copies | If no extent can be opened and the nodes that lack the tail are lost, it seals the extents at their full length and serves. Repair does the rest (`gateway/volume/recover`) |
| With no gateway running, the last writes stayed degraded | Only an owner could seal an extent, and only a sealed one was repaired | The controller fences the copies, finds the end by the owner's rule, rebuilds the short copies and seals, in that order (`controller/background/rescue`) |
| With 2 copies, after a blackout that one node did not survive, the last writes stayed on one disk | The same | The controller copies the survivor's piece to a spare. The extent stays open, and keeps the absent node's piece |
| An open extent that had lost a copy with a disk did not count as degraded (R11) | Inventories skipped open extents, whose length the controller does not know | The node lists such a piece as damaged, and the controller believes that |

**One wait remains, and is right.** The survivor of a blackout may have gone back unnoticed, so it alone [cannot show](guessed-log-end.md) where the log ends.
Status names the node, and the volume goes on when that returns or is forgotten. A spare is never intact, so it adds no way to guess.

**The hang-up.** [The check of the promises](../promise-check.md) saw a gateway hang up on a waiting read in `small-3`. That check names a connection's last request, and a connection is
closed when any of its writes is interrupted. An owner that was waiting for room closed the volume as soon as the short copies were complete, to recover it afresh. It now goes on instead.
The trial did not hang up again in four runs, but `a_client_keeps_its_connection_when_the_nodes_that_its_requests_have_waited_for_return` does without the fix.

## The tests

`scenarios/endless_waits.rs`, and `acknowledged_writes_that_have_lost_a_copy_with_a_disk_count_as_degraded`. Two expected failures asserted what the fix rightly does not do, and were changed.
That for 2 copies expected a read, and now expects the wait, the warning, the spare, and a read after `node forget`. That for R11 expected the extent to be still degraded after ten minutes, and now
expects it to be degraded or repaired at every second, and repaired in the end. Three tests of what status says while a takeover lacks room now have a `rebuild_after` of ten minutes, since that ends the wait.

## What it cost

- Reads of a volume with too few nodes left still wait for `rebuild_after`. Going on sooner would leave a tail that was never acknowledged on one copy, without which the volume cannot be attached.
- The controller ends the session of a gateway whose lease has run out before it seals that gateway's extent, as another gateway's claim would. Its clients must then connect again.
- A spare's node is waited for like any other, and an extent that keeps its spare is converted back to its policy afterwards.
- **Protocol.** Nodes take `Fence` from a controller, and an open extent may list more copies than its policy. Both begin at `weir upgrade finish`.

## What was rejected

Sealing first and repairing afterwards is simpler. But the longest copy may have slots that no other has, and its loss in between would call for an operator.

## An independent review

It let claims, failovers, restarts and a frozen owner fall between the controller's steps in 160 seeds, and found no loss. It saw this entry's tests fail with the fixes taken out. It found three faults, which are mended.

| Fault | Mended by | Test |
|---|---|---|
| The controller panicked if a large volume was deleted while it was ending that volume's extent | It leaves alone an extent that has outlasted its volume's record | `a_large_volume_is_deleted_while_its_open_extent_is_being_ended` |
| With a node in maintenance, the log refused the recovery's own append as if it were a client's. The volume was recovered afresh each time, so no read was ever answered | The recovery appends again | `a_volume_is_read_after_its_gateway_has_died_while_a_node_that_it_needs_is_in_maintenance` |
| One lying node could have the controller delete an open extent, with whatever a checkpoint had in it | [Its word is held against the others'](rogue-node.md#one-node-was-believed-about-the-end-of-a-log) | `one_node_s_word_does_not_cut_off_what_others_know_to_be_acknowledged` |
