# Open bugs that have no file of their own

[The known issues](../docs/reference/known-issues.md) list every kind that is open. What remains of a bug that was partly fixed is in that bug's file.

## Leads

- `a_quiet_volume_does_not_wait_for_a_slow_store_when_a_flood_drives_it_off_its_nodes` saw one write of 107 ms, where 100 are allowed, on one intermediate build. It passed on later ones unchanged, so it depends on the schedule.

## An attempt that failed

- **Credit under a very slow store.** With 3.2 to 4 s for each request, the leader answers renewals with no lease and opens no extent, so gateways leave their credit unused. Counting only answers with a lease made it worse: the longest waits in the last test of [`outage_writes.rs`](../crates/testing/sim/tests/scenarios/takeovers/outage_writes.rs) went from 4.9, 6.0 and 6.7 s to 7.0, 8.3 and 10.0 s. That was not traced. A used credit is replaced, which takes several such commits, so a fix probably needs two credits at a time.
