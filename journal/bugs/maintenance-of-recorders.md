# Maintenance was accepted for nodes without which nothing could be saved

A reading of the code at 4c34823a found this. Three of five nodes could be put into maintenance and stopped. No change could be saved then, so writes stopped although two nodes were left for 2 copies.

**Cause.** The check counted failure domains and pieces, and not the recorders.

**Fix.** Maintenance is refused for a node if the present recorders could save with it, and not without it. It can be asked for again once the recorders have been changed.

**Cost.** Such a command may have to be repeated after a few seconds.

**What is left.** Two deaths in the seconds before returned nodes have become recorders still stop all writes, and five nodes still wait for an operator after a blackout that destroys two. In both, those that are left cannot show that they have every saved change.

**Test.** `nodes_whose_maintenance_has_been_accepted_can_all_be_stopped_at_once` in [`changing_recorders.rs`](../../crates/testing/sim/tests/scenarios/metadata/changing_recorders.rs).
