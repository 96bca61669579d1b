# `recover --without` failed although it had worked

An independent test of the operator's tools at ab93cc0d found this. For a backup from before the upgrade, `weir metadata recover` advised giving up the copies of running nodes. That command replaced the store, and then failed with the advice to forget one of them.

**Cause.** The command repeats its call in the next term. A store of version 9 is validated by its witnesses, and a node counted as one only once it had answered about its copy. But a node that is left out is not asked. So the command itself kept the store from being validated. It first seemed that the nodes had merely not called yet, but in the simulator the wait lasted for as long as the command did.

**Fix.** Once the store has given up the copies, a node that is left out is a witness at once. The advice to forget a node is given only for one that does not call.

**Cost.** None is known.

**Test.** `giving_up_the_copies_of_running_nodes_comes_to_an_end` in [`histories.rs`](../../crates/testing/sim/tests/scenarios/metadata/histories.rs).
