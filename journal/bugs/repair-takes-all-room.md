# After two losses, a full cell refused trims, and withdrew its bound (P20, P5)

**How it showed.** The check of the promises destroyed the two largest nodes of a full cell (`full-twice-3`). Status stated a bound of 26 s and withdrew it. Then every trim got ENOSPC, so no guest could make room.

**The causes.** Repair took every byte, although it could not finish. Where the headroom was broken, trims and cleaning could also take the room that their own checkpoint needed.
And the bound was worked out before the pieces of suspect nodes had been given any room.

**The fix.** One sum says whether all pieces could fit on the nodes that are left, however they were arranged (`placement/repair/fit`). It goes by sizes and not by a plan, so it is the same
however the loss is planned, and it always holds after one loss within the headroom.

- If they cannot fit, repair leaves each node two largest extents, and up to four more for the volumes' checkpoints. Gateways then clean an extent that lacks pieces only if what is left of it is more than its live slots will take.
- Wherever the headroom is broken, the last extent's worth of room goes to one volume at a time, and its last quarter only to checkpoints.
- Status states no bound if they would not fit without the suspect nodes, or if too few failure domains would be left.

The sum leaves out one largest piece on each node. Otherwise a cell that trims its way out would come to a point at which repair just fits, and takes everything after all.

A first version only gave cleaning a floor. It cleaned extents that had one copy left until it reached that, and then stood still for good in a cell that was half garbage.

**The tests.** `trims_go_on_when_the_repair_of_two_nodes_has_taken_all_the_room`, `trims_make_the_room_that_the_repair_of_two_nodes_lacks` and `no_bound_is_stated_that_two_losses_leave_a_full_cell_no_room_to_keep`.
The property `no_piece_is_stranded_by_the_loss_of_any_domain` checks that one loss never makes repair leave anything.

**The cost.** A repair that cannot finish leaves that much more data degraded: at most 6 GiB for each node, or 5% of the smallest if that is less. One that would have fitted with less than a piece to spare on each node now waits for a trim.
Status has no bound while such nodes are suspect, though they may come back. `Space` has a new field, so gateways choose their victims in that way only from `weir upgrade finish` on.

**An independent tester found on real processes** that trims were still refused if the second node died 2 s after the first, or was away for maintenance. There were three causes.

- The sum counted a node that was only suspect, so repair left nothing, and filled the others. It now leaves out every node that repair cannot use, and so does the gateways' choice of victims.
- The floors for trims and cleaning counted that node's room too, so they took the room of their own checkpoint. They now count only nodes that accept pieces.
- When the node came back, everything fitted, and repair filled the small nodes. No piece was moved to the large one, since that would deepen the deficit of a headroom that was broken already.
  While trims lack room, such moves now go by the bare room alone.

The tests are `trims_go_on_when_two_nodes_are_lost_a_moment_apart` and `trims_go_on_when_a_node_is_lost_while_another_is_away_for_maintenance`. The cost is that on a full cell, the last pieces of a lost node
may stay degraded for as long as another node is away.

**Trims were still refused while that node was back and not yet resumed.** It has been told that it may stop, so good pieces must not be moved to it. But it was repair that had filled the others, since it used that node last of all.
While the headroom is broken, repair now gives lost pieces to a node that takes only repairs before it takes the room that trims need on the others. That is only an order of preference, so no piece goes without a target for it.
The test is `trims_go_on_when_a_node_is_lost_while_another_is_back_from_maintenance_and_not_yet_resumed`, and 40 more runs on four shapes passed too. The cost is that a few more pieces are rebuilt on a node that may stop again.
Pieces that have a sibling on that node can still take the others' room, as can those that are planned together with a drain's. `weir node resume` would end that.
An independent tester of this fix still had trims refused, later than before: they make the cleaner copy what survives, and its output cannot go to the node in maintenance. A victim with a copy on that node gave half of its room back there, and its output took all of its room from the others.
So in the last of the bare room, one running node in maintenance may now take a piece of an extent for trims, checkpoints or cleaning. It is never two of them, since both may stop.
`trims_after_a_loss_during_maintenance_do_not_stop_once_they_have_made_the_cleaner_work` passes with that alone. The other option was not to clean such victims, which would have left their garbage until the node was resumed.
The cost is that such an extent lacks a copy when the node stops, as its older ones do.

**What is not promised.** Progress is argued and not proved. Cleaning can stop if its victims give their room back on other nodes than those that have run out, and then only extents that die whole make room.
Each volume that trims keeps up to 24 slots, so very many of them in a small cell can still use up the room, and are then refused.

**What cannot be done.** With fewer failure domains than copies, or with disks that take no writes, a trim's record cannot be made durable. It is refused, as the audit's `small-3` and `outage` show.
To acknowledge it on fewer copies would let the trimmed bytes come back after a loss that the policy survives.
`a_trim_is_taken_with_fewer_failure_domains_than_copies` and the test after it are expected to fail.
