# A node that nobody could call stayed up (R3)

**How it showed.** An independent review dropped all traffic to one node's port. Its heartbeats still arrived, so it stayed `up`, nothing counted as degraded, and its pieces were never rebuilt.

**The cause.** Only silence made a node suspect.

**The fix.** The leader pings each node every 5 s, through other nodes if need be (`controller/membership/calls`). A node whose calls have failed for 4 s is suspect, so it is up again only
after an inventory, and is lost after `rebuild_after`. If calls to half of the nodes fail, the leader blames none and only warns, since gateways may well reach them all.

**The tests.** `a_node_that_nobody_can_call_is_lost_although_its_heartbeats_arrive`, and the one after it.

**What it cost.** There is a new call, so until version 9 is on only a failed inventory shows the fault, which may take an hour.

**An independent review** found that `weir node forget` gave up such a node without `--lose-data` although it had the last copy. Any node whose heartbeats arrived vouched for its pieces, even for
itself. Now only other nodes do, and only if they can be called (`a_node_that_cannot_be_called_is_not_forgotten_with_a_last_copy_and_vouches_for_no_other`).

## What is left

A node that gateways cannot call stays `up`. That is right while other nodes can call it: gateways go through those, and status warns. No request waits for a second, and its copies
are read when they are the last (`a_node_that_no_gateway_can_call_holds_up_no_request`, and the test after it).

It is wrong if only the controller can. Requests go on, but nothing counts as degraded and status has no warning. When one more node dies, data with 2 copies can be neither read nor rebuilt until the network is mended.
An expected failure shows that. No fix has been tried. The leader could also ping each node through other nodes alone, and keep it suspect while that fails.
