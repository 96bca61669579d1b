# Thousands of readers that left together deposed every leader

**Who found it.** Independent tests of clients and of the limits at 7384e329.

**How it showed.** One tenant had 1,000 readers of one snapshot at each of two gateways, which is within its bound. They ended together. Each leader then resigned within a second with "the store cannot keep up", until the gateways were killed.
Below that size the cost was still quadratic: 4,000 readers of four volumes took a controller to 340 to 470 MiB.

**The cause.** All uses of a volume were one record, which was cloned and queued again for each arrival and departure. A report has up to 512 of those, and is one step. So one step queued over 256 MiB, at which a leader resigns and commits nothing. The gateway repeated the report to its successor.

**The fix.**

- From version 12 on, each use has a record of its own. In memory they are grouped by session, so the few that are not being served are found without a look at the others. Which absent uses are needless is decided once for each report.
- Records are written at the end of a step, once. That alone ends the outage at version 11, where a volume's uses must still share a record. They change their form in the batch that raises the version.
- While 32 MiB wait for the store, the leader turns away all calls but heartbeats, renewals and the like. So callers of any kind can delay one another, but no longer pile up what ends a term.

## The options

| Option | Verdict |
|---|---|
| Only write the one record once in a step | No new format. But a report still costs as much as all the volume's uses, and readers that come one by one still write the square of their number |
| Keep only the last change of each key in every step | It would cover other records too. Followers apply changes in order, and some depend on it, so we did not reorder them |
| Let a gateway report alike readers as one use | Fewer records. But evictions and takeovers go by each connection's token |
| **A record for each use** | Chosen |

**The cost** is a key of about 25 bytes more for each use, and a new kind of record.

**What is left.** A tenant's connections still take room in the metadata, up to about 1 KiB each, and nothing bounds them across gateways.

**The tests** are `the_leader_outlasts_thousands_of_readers_that_leave_together`, at both versions, and `a_use_has_a_record_of_its_own_from_the_finish_on_and_outlasts_a_failover`.
