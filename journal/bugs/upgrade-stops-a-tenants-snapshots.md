# An upgrade stops a tenant's snapshots without a word

**How it showed.** An independent test of upgrades at 7384e329 had a tenant of 0.3.1 that stored over twice its quota, which that release allowed. From the first restart of a controller its snapshots were refused. The changelog had no step for that, and status warned of nothing.

**The cause.** Since 0.4.0 a quota bounds snapshots and deleted volumes too. That is meant, but the changelog listed it only as a fix, and the bound is looked at only when a command asks for more.

**What was done.** The steps for 0.4.0 now say to raise such quotas first.

**What is open.** Status names no tenant that is over the bound, so an operator learns of it from a refusal, or from a schedule that is late. It should have a warning for that, with a code of its own.

**The test.** `status_names_a_tenant_that_keeps_too_much_to_get_a_snapshot` in `scenarios::commands::kept_data` is expected to fail.
