# A trim got ENOSPC while nodes came and went

**How it showed.** Random seed 82240138 with `--checked` found it. The nodes of a nearly empty cell of four were away in turn, for a few seconds each, and a trim got ENOSPC.

**The cause.** A log's clients are [refused](full-cell-hangs.md) once it has found no place for 10 s with too few failure domains. That wait was meant to begin again while a node is suspect,
but did so only if an extent was asked for at such a moment, and for the same purpose. So several short outages added up to one.

**The fix.** The controller ends all such waits at every tick at which a node is suspect, many have failed at once, or its store is in doubt.

**The test.** `the_wait_for_a_place_begins_again_if_nodes_come_and_go_while_nobody_asks`. The seed passes with the fix alone.

**The cost.** While nodes keep coming and going, a request that finds no place waits instead of failing, as it already did if its log asked without a pause. No format or protocol changed.

## Writes got ENOSPC as a partition healed

**How it showed.** An independent audit of clients' requests cut off the leader of a nearly empty cell of five nodes for longer than `rebuild_after`. When the network healed, writes were refused between the heartbeats of the first three nodes and those of the last two.

**The cause.** A mass failure ends once fewer than three nodes are away. The rest still counted as lost, and the 3 s for which writes wait had run out during the failure.

**The fix.** Both timeouts for a lack of failure domains or headroom now last until a minute after a mass failure. To begin the 3 s again would not do for nodes that boot at different speeds.

**The test.** `a_write_waits_for_the_last_nodes_of_a_mass_failure_but_not_for_ever`.

**The cost.** If the rest stay away or are forgotten, the refusal comes a minute later.

**After a failover.** Only the leader remembered that minute, so a failover ended it early, as an independent test of 16e52f7f showed on real processes. A new leader now begins the minute anew, and ends it once it has heard every node.
To wait only for nodes with pieces was tried, and failed: repair had already moved theirs, and the cell still lacked their failure domains. To store the time would need a record, and a clock that controllers share.
Where a node is dead for good, writes that were being refused wait for a minute after each failover. The test is `a_write_waits_for_the_last_nodes_of_a_mass_failure_after_a_failover_too`, which now also demands the refusal in the end.
