# A tenant's admin passed its quota by rolling back

An independent test of roles and tenants left this as a lead at 4c34823a. A tenant's admin rolls a volume back to a small snapshot, gives the freed quota to a new volume, and rolls back to a large snapshot. It can repeat that without end.

**Cause.** A rollback was never refused for a quota. That was decided when only operators could give one.

**Fix.** A rollback by a tenant's admin is checked against the quota in the step that makes it. Among several cells only the directory knows the sum, so there such a tenant must first grow the volume, which the directory checks.

**Cost.** That is one more request, in the rare case that a volume is smaller than one of its snapshots.

**Test.** `real::api::roles::a_tenant_s_admin_does_not_pass_its_quota_by_rolling_back`.
