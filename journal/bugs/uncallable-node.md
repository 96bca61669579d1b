# A node that nobody could call stayed up (R3)

**How it showed.** An independent review dropped all traffic to one node's port. Its heartbeats still arrived, so it stayed `up`, nothing counted as degraded, and its pieces were never rebuilt.

**The cause.** Only silence made a node suspect.

**The fix.** The leader pings each node every 5 s, through other nodes if need be (`controller/membership/calls`). A node whose calls have failed for 4 s is suspect, so it is up again only
after an inventory, and is lost after `rebuild_after`. If calls to half of the nodes fail, the leader blames none and only warns, since gateways may well reach them all.

**The tests.** `a_node_that_nobody_can_call_is_lost_although_its_heartbeats_arrive`, and the one after it.

**What it cost.** There is a new call, so until version 9 is on only a failed inventory shows the fault, which may take an hour.

**An independent review** found that `weir node forget` gave up such a node without `--lose-data` although it had the last copy. Any node whose heartbeats arrived vouched for its pieces, even for
itself. Now only other nodes do, and only if they can be called (`a_node_that_cannot_be_called_is_not_forgotten_with_a_last_copy_and_vouches_for_no_other`).

## A node that only the controller could call

A node that gateways cannot call stays `up`. That is right while other nodes can call it: gateways go through those, and status warns. No request waits for a second, and its copies
are read when they are the last (`a_node_that_no_gateway_can_call_holds_up_no_request`, and the test after it).

It was wrong if only the controller could. Requests went on, but nothing counted as degraded and status had no warning. When one more node died, data with 2 copies could be neither read nor rebuilt.

**The cause.** Only the leader's own calls showed whether a node could be called.

**The fix.** The leader calls each node through other nodes every 3 minutes, and every 5 s while a gateway complains of it or the last check has failed (`controller/server/isolation`).
A check fails only if none of up to 16 nodes gets through, two of them do get through to others, and the node takes a new connection from the leader. The leader then asks the gateways to try that node.
After three such checks status warns. If a gateway cannot call it either, it is suspect for as long as both hold, and is lost in the end. Half of the nodes are never blamed in this way (`controller/membership/isolation`).

So no one machine's word takes a node down, and nor does a node's firewall that lets gateways through.

**The tests.** `a_node_that_only_the_controller_can_call_has_its_pieces_rebuilt`, and the three after it.

**What it cost.** A renewal has a field more, and there is a new notification, both from `weir upgrade finish` on. Each node is called over one new connection every 3 minutes.
A new leader takes such a node for up until it has checked it again, and its time as a suspect then begins anew. If no other node can call a node, one gateway that cannot is enough, though other gateways may.

**What the next tester found.** The two nodes of a rack that only the controller could call passed the check through each other. A relay now has to be in another failure domain (`a_hidden_failure_domain_whose_nodes_can_call_each_other_has_its_pieces_rebuilt`).

**Two hidden failure domains** still vouched for each other, as another tester found (K43). A relay that gets through now counts only if others can call it, or if such relays are half of the nodes.
Once a check has failed, the next asks all relays, or a lucky first one would reset the node's time as a suspect.
A cell whose nodes are merely split, beside one gateway with a dead network, would then have had its smaller part blamed. So a gateway that complains of half of the nodes is not believed, and status names such a part only once it is blamed.
The test is `two_failure_domains_behind_one_firewall_have_their_pieces_rebuilt`. It costs up to 21 more calls in a check that fails.

**An attempt that failed** checked only the nodes of which a gateway had complained. A gateway that reads the other copy never calls the node, so it stayed up.
