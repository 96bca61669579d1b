# An upgrade stopped a tenant's snapshots without a word

**How it showed.** An independent test of upgrades at 7384e329 had a tenant of 0.3.1 that stored over twice its quota, which that release allowed. From the first restart of a controller its snapshots were refused. The changelog had no step for that, and status warned of nothing.

**The cause.** Since 0.4.0 a quota bounds snapshots and deleted volumes too. That is meant, but the changelog listed it only as a fix, and the bound is looked at only when a command asks for more.

**The fix.** The steps for 0.4.0 say to raise such quotas first, and status has the warning `tenant_keeps_too_much`. It asks the very check that refuses a snapshot.
The script that showed the bug demands that the snapshots go on, so it still fails.

**The test.** It is `status_names_a_tenant_that_keeps_too_much_to_get_a_snapshot` in `scenarios::commands::kept_data`.

## With several cells

No directory hears of a snapshot, so each cell counted only what a tenant stored in it, and a tenant could keep twice its quota in every cell. That was an admitted limit of 0.4.0.

From version 12 on, the directory tells each cell every five seconds what the tenants with a quota store in the others. A cell believes that for a minute, and then counts only its own part again.
To ask the directory before each snapshot would be exact, but schedules must go on while that or another cell is down. So a tenant can exceed the bound by what it writes elsewhere in five seconds, or during such an outage.

The arriving copy of a moving volume, and the old copy that it leaves, no longer count. They would have stopped a tenant's snapshots after a drain.
It costs each cell one pass over its volumes every five seconds, if any tenant has a quota. The test is `a_tenant_s_snapshots_in_all_cells_count_together`.
