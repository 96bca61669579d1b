# One dead link kept a store from being recovered

Seed 72 with `--commands` found this at 7c309790. The store had gone back, most nodes had restarted, and the leader had a dead link to one of four recorders. It waited for that node's copy without end, and nothing was served.

**Cause.** A leader relayed only through nodes whose heartbeats it had accepted, and an old store accepts none.

**Fix.** If it has no such node, it relays through those that call it. That costs nothing.

**Test.** The one about a store in [`dead_links.rs`](../../crates/testing/sim/tests/scenarios/slowness/dead_links.rs).
