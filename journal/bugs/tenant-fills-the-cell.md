# One tenant filled the cell within its quota

At 1f80aa91, a tenant's admin with a quota of 64 MiB used up 457 MiB, by writing and deleting eight disks, or with snapshots. Another tenant's guest then got ENOSPC.

**Cause.** A quota counted only the sizes of live volumes. That was decided when only operators could take snapshots.

**Fix.** A tenant gets no new volume, growth or snapshot while it stores more than twice its quota's size. Its live volumes can add their sizes after that, so the bound is three times the quota.
The number of its snapshots and deleted volumes is bounded too, since empty ones fill the metadata. No guest's write, deletion or undeletion is refused.

| Option | Verdict |
|---|---|
| Count snapshots and deleted volumes within the same size | A tenant at its quota could take no backup, and could not replace a volume for a day |
| Purge the tenant's oldest deleted volumes early | It would break the promise that they are kept, just when a mistaken script deletes many |
| A second limit for operators to set | Existing quotas would stay unbounded |
| Count live blocks | That count lags by a checkpoint, and a volume can be deleted before its first. The room of its extents is always known |

**What is left.** No directory hears of snapshots, so each cell checks those against what the tenant stores in that cell. A tenant with volumes in several cells can so keep twice its quota in each.
Until `weir upgrade finish`, cells do not tell the directory what is stored, and a cluster of several checks only snapshots.

**Tests.** `commands::kept_data` in the simulator. The real test of quotas in `catalogue` now expects the new field `stored` in the list of tenants.
