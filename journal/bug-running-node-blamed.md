# After a blackout, status asked for a node that was running to be brought back

**How it showed.** A check of the documents against real processes found it. While a cell of three waited for one node, status said that extents had too few good pieces left, and named a running node among those to bring back.

**The cause.** No inventory is taken before the store is validated, so a node that had been late stayed suspect although it answered.

**The fix.** That warning is left out until the store is validated. The one before it names the nodes that the cell waits for.

**The test** is `status_blames_no_node_that_runs_for_that_wait`.

**The cost.** None. The table of nodes still shows such a node as not up, which the runbook says.
