# A move deleted a schedule's oldest snapshot early

An independent test of moves at 7384e329 found this. A monthly schedule that keeps one snapshot replaced it in the second after a move. Schedules of backups did the same, and their age began again at zero.

**Cause.** A schedule's times are readings of its cell's clock, which mean nothing in another. So the arrival made every schedule due.

**Fix.** The [handover](../copies-as-good.md#what-goes-along) has the old cell's reading, and each time is shifted by the difference. Without a handover, as from release 0.4.0, a schedule begins a new interval, since late deletes less than early.
To go by the time of day of the newest snapshot would have needed no message, but no deletion relies on that clock.

**Cost.** None.

**Test.** `moves::handover::schedules_keep_their_times_and_backups_their_age`, at both versions.
