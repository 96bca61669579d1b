# After a blackout, status asked for a node that was running to be brought back

**How it showed.** A check of the documents against real processes found it. While a cell of three waited for one node, status said that extents had too few good pieces left, and named a running node among those to bring back.

**The cause.** No inventory is taken before the store is validated, so a node that had been late stayed suspect although it answered.

**The fix.** That warning is left out until the store is validated. The one before it names the nodes that the cell waits for.

**The test** is `status_blames_no_node_that_runs_for_that_wait`.

**The cost.** None. The table of nodes still shows such a node as not up, which the runbook says.

## More wrong advice

An independent tester of operations found these on real processes. Only messages have changed.

| What was said | Now | Test |
|---|---|---|
| Beside the warning of a rollback, status advised starting or forgetting the nodes that had refused the store | It does not | `status_does_not_advise_forgetting_the_nodes_that_refuse_an_old_store` |
| Nothing, while a conversion waited for a gateway to seal an extent | Status asks for a gateway | `status_asks_for_a_gateway_if_a_conversion_waits_for_one` |
| `weir disk add` called a drained disk "in service" | It says that the disk is draining | `a_drained_disk_that_is_added_again_is_not_said_to_be_in_service` |
| A node that had just started was "not node n5" | The message says to try again | None |
| Status advised `accept-loss` for a deleted volume, which has no name | It says to undelete it first | None |
