# A purged volume's schedule kept its target (J30)

**How it showed.** An independent test of backups at 7384e329 purged a volume with a yearly schedule. No command showed that schedule, and its target could not be removed.

**The cause.** Such a schedule was removed only when it was next due.

**The fix.** Every visit removes it. A deleted volume still keeps its schedule for as long as it can be brought back.

**Cost.** While a scheduled volume that has been rolled back is among the deleted ones, its visit goes through all volumes.

**Test.** `a_purged_volume_s_yearly_schedule_does_not_keep_its_target`, which fails without the fix.
