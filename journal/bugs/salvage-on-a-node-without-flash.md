# Lost blocks did not come back while a node lacked its flash

**Found by** seed 60 at e888aaf1, which stood still while its operator tried to let a node with blank flash rejoin.

**How it showed.** All nodes lost power, and the first three to return were alone for long enough that an extent was salvaged without a slot that had rotted on n2. Then n2 lost its flash, and the nodes with the slot returned.
The slot stayed lost, the leader logged that every repair fails, and `weir node rejoin n2` was refused because n2 might have the last copy of lost blocks. Nothing was deleted, but none of this ended by itself.

**Cause.** A salvage replaces every piece of its extent, and put the successor of each good piece on that piece's node. A node without its journal stores no piece. So the salvage failed for as long as the flash was away, and blank flash was refused until the salvage had succeeded.

**Fix.** While a salvage is due, a good piece on such a node counts as one that must move, and the planner of repairs finds it another node.

**Options that we rejected.** Status also asked for `weir go-on`, rightly, since n2 had a copy of an open log in a cold start. So we first suspected the seeds' operator, who gives that word only after a blackout of the whole site. Changing the operator would have left the salvage failing.
A salvage could leave that node's piece out, as it does for a node that is down. That would give up a good piece before its successor exists.

**Cost.** One more piece changes its node. In a cell with no other node for it, the salvage still waits for the flash.

**Test.** `a_lost_slot_comes_back_although_a_node_with_the_rest_of_its_extent_lacks_its_flash` in [`lost_slots.rs`](../../crates/testing/sim/tests/scenarios/redundancy/lost_slots.rs), which fails without the fix.
