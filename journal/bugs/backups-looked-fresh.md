# The newest backup was said to be fresher than it was (F10)

**How it showed.** An independent test of backups at 7384e329 stopped the controller for 100 s. The newest backup was then "1s ago". It also read that a deleted backup went on counting, and that status was silent when a backup without a schedule failed.

**The cause.** The age came from the cell's clock, which stands still without a leader, and from a reading that was tied to no backup. A deletion went to the cell that had a volume of the backup's name, which after a rename was any cell.

**The fix.** The age is the longer of that by the cell's clock and that by the time in the name of the newest backup that the schedule still has. The name needs no new field, so this holds for old records, and after a move.
A backup is also due when that age exceeds the interval, so an outage does not put it off. A deletion asks every cell whether it counts on the backup.
The warning `backup_failed` names a volume whose last backup has failed. Without a schedule, the record stays for that until a later backup has ended.

**Cost.** A time of day that jumps forward, or the deletion of the newest backup, can bring one backup forward. While a cell is down, a backup that no other cell counts on cannot be deleted.

**Tests.** `the_age_of_the_newest_backup_includes_an_outage_and_the_next_is_not_put_off_by_it`, `a_deleted_backup_is_not_the_newest_even_if_its_volume_has_been_renamed_in_another_cell` and `status_warns_of_a_failed_backup_without_a_schedule_until_another_has_been_made`. Each fails with its part of the fix taken out.

## Another cluster's deletions

At first a schedule did not learn that another cluster had deleted one of its backups. The leader now asks the bucket every five minutes about each schedule's newest backup, and about one of its others in turn. Only a tombstone counts, so a stray 404 or an unmounted share changes nothing.
To ask about all of them each time would be 56,000 look-ups for 4,000 schedules that keep 14. A list would be cheaper, but proves no absence.

It costs about six small reads for each schedule in a pass. A pass asks about at most 256 names in 30 s, so with thousands of schedules a deletion is noticed only after a quarter of an hour.
The test is `a_schedule_does_not_count_a_backup_that_another_cluster_has_deleted`, which failed before.
