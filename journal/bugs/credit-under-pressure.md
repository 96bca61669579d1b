# A gateway did not use the credit that status showed

An independent test of the control plane at 4c34823a found this. A cell of four had lost a node, and had an empty volume with 3 copies. A guest with 2 copies then waited out an outage, with 428 MiB of credit.

**Cause.** The leader gives credit by the policies that can be written. The gateway drew none while the cell was under pressure, which goes by all policies.

**Fix.** The gateway no longer asks about pressure. The leader has checked the credit's room, and recalls it when that is short.

**Cost.** None is known.

**Test.** `credit_is_used_although_another_volume_has_no_failure_domain_to_spare` in [`outage_writes.rs`](../../crates/testing/sim/tests/scenarios/takeovers/outage_writes.rs).
