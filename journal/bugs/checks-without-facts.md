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

## Drains that are given at once

**How it showed.** The check of the promises found on real processes that R4 was not quite fixed. Of six drains of disks, three were accepted where two fit, in 3 runs of 31, and writes were then refused. No data was lost.

**The causes.** The dry run left out what nodes that had shrunk already had yet to move. And it booked the moved bytes as transient, which take room but need no rebuild if their new node is lost.

**The fix.** The dry run now moves pieces, with the planner that repair uses, off every member that holds more than fits on it. Where it has moved any, it holds back four largest pieces on each node, as that of a node's drain does.

**The test.** `a_drain_of_a_disk_counts_what_earlier_ones_have_yet_to_move`.

**What it cost.** A drain that would only just keep the headroom is refused. The check plans the move of each piece that no longer fits, at up to 13 µs each.

**An attempt that failed.** Only sharing out what other nodes had yet to move, still as transient bytes, left the test failing as before.
