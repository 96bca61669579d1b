# After one loss, pieces found no room although the headroom held (R1)

**How it showed.** An independent review filled a cell with two large failure domains and some small ones, and lost one of the large. Thousands of extents kept one copy for good, while the other large one had room.

**The cause.** The headroom proves that all lost pieces fit if they are planned together. But a large node is planned in batches, and a rack node by node. The first plans filled the small nodes with
pieces that could have gone to the large one, and the last pieces could go nowhere else.

**The fix.** When a plan leaves extents without targets, the controller searches from the full nodes that could take them towards nodes with room (`background/making_way.rs`).
It first changes plans that have not begun. If none helps, it moves pieces that are in place already.

**The tests.** Those in `state/tests/piecemeal_plans.rs`. One tries 120 shapes whose spindles are not in proportion to their capacity, with nodes that are missed up to 8 s apart.

**The cost.** Some pieces are copied twice. Until way has been made, status says that extents have no node with room, and states no bound.

**What was rejected.** Planning everything again in one step, since that step grows with the node, and does not help once the first pieces have been rebuilt.

**An independent review** found that a changed plan could be dropped for good: it seemed to await a recheck of its new target, which was over. It is now looked at when it is changed
(`plans_that_have_been_changed_are_carried_out_while_the_pieces_of_another_node_are_visited`). In 150 cells with mixed pieces and several losses, drains or a maintenance, the moves always came to an end.
