# A cell that was gone could not be replaced under a running gateway

**How it showed.** An independent tester of operations found it on real processes. A controller on an empty store, as the documents advised, never answered the directory, so no volume could be created anywhere.
Only a restart of every gateway that knew the cell helped.

**Cause.** A caller that knows another store stops a cell whose own store no node has vouched for, and nothing could overrule it.

**Fix.** Status names that store, and `weir metadata dismiss` takes the name. All who know that store are then only turned away.

**Test.** `a_cell_that_is_gone_is_replaced_under_a_running_gateway_once_its_store_has_been_dismissed` in [`directory_stores.rs`](../../crates/testing/sim/tests/scenarios/cells/directory_stores.rs).

**Cost.** One more step for the operator.

**Rejected.** Ignoring gateways on an empty store. If the store is empty by mistake and the nodes are down, only their word keeps the directory from denying the cell's volumes and giving their names away.
