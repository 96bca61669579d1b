# A drain said that a node could be erased while it was still a recorder

Seeds 3005, 3011 and 3025 with `--commands` found this once the seeds' operator no longer gave `metadata dismiss` freely. A drained node was erased, and a blackout destroyed two more. A cell of seven nodes then waited for its operator.

**Cause.** Recorders that have just started take up to 7 s to change, and a small node is empty sooner.

**Fix.** `weir node drain --wait` also waits while the node is a recorder that is about to be replaced. That can cost those seconds.

**Test.** The last in [`interrupted_commands.rs`](../../crates/testing/sim/tests/scenarios/metadata/interrupted_commands.rs).
