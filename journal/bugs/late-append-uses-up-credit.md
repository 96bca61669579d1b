# One late append used up the credit

Seed 410001644 of `--outages` found this at 68c21253. A node died during an outage of the controllers, and 5 s later a guest that wrote a few blocks a second had to wait for them.

**Cause.** A log with a late append opens an extent without the late node, unless it has one. But a node is avoided only where that is possible, and every group of this credit had either the dead node or the late one.
The new extent was thus no way round, and the log asked again each time that it looked at the append. It drew 13 extents in 130 ms, which emptied the five groups that could still be used.
When the log later left another of their nodes, it closed them all. A controller gives up the nodes to avoid in the same way, so by the code the loop did not need an outage.

**Fix.** The log does not ask while it has an unused extent whose late nodes were all to be avoided when it was opened. This changes only whether an extent is opened ahead. A log that leaves a node opens one as before.

**Rejected.** A limit of three open extents would have ended the loop too. But a busy log can have that many while the store is slow, and would then not prepare to leave at all.

**Cost.** If a way round has appeared since the attempt, the log opens it only when it leaves the node.

**Test.** `a_late_append_does_not_use_up_the_credit_in_search_of_a_way_round_its_node` in [`credit.rs`](../../crates/testing/sim/tests/scenarios/takeovers/credit.rs) opened 8 extents without the fix, and opens 5. The seed passes.

**What is left.** Each move of a log still gives up the room in the extents that it leaves.

## A read that was sent back

Seed 410002556 of `--outages` failed at the same commit, and shows no bug in Weir. An NVMe host connected 0.2 s before an outage of 25 s, so its first read waited, within the limit `OwnerIsUnknown`.
After 25 s the gateway sent it back, [as it should](../../docs/guide/nvme.md), since Linux would drop the path at 30 s. The clients of these seeds repeat only writes, and take such a read for a failure.
They have been left as strict as they were, so that seed still fails. `a_read_that_waits_for_a_controller_is_sent_back_in_time_and_then_answered` shows that a host which repeats the read gets the right bytes.
