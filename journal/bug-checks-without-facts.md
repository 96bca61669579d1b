# Maintenance and drains were approved unchecked (R4)

**How it showed.** Just after a failover, an independent review was told that the node with the last copy could be stopped, and that a disk which existed did not. Six disk drains that
were given together were all accepted, and the cell then refused every write.

**The cause.** A new leader takes every node to be up and knows of no disks until it hears otherwise, and it learns of a drain only from a later heartbeat. The checks took that for the truth.

**The fix.** While a node is unchecked, or an ordered drain is unreported, `maintain` and both drains get no answer, so the command asks again. After 6 s they are checked against the
worst case: an unchecked node counts as down, and a disk that has not been reported is not drained. A renewal of maintenance is checked like the first call. The commands for disks wait up
to 10 s for the node's report, and then say that there is none.

**The tests.** `drains_that_are_given_together_are_checked_together` and the one after it, `the_node_with_the_last_copy_is_refused_maintenance_just_after_a_failover` and the one after it,
and `a_disk_is_not_denied_just_after_a_failover`.

**What it cost.** Those commands take up to 6 s longer after a failover, and a drain waits for a heartbeat after another.
