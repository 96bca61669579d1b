# A backup of a lost store replaced the last good one (M8)

**How it showed.** An independent review deleted a store between two backups to one file. The controller made a new store, and the second backup replaced the first with an empty cell.

**Cause.** The command refused only a store that no controller had touched.

**Fix.** It does not replace a backup of another store, or of a later state of this one. Nor does it replace any if the store has been found to be rolled back, since such a store's revision can catch up.

**Test.** `a_backup_does_not_replace_one_of_a_store_that_has_been_lost_or_has_gone_back`.

**Cost.** A backup reads the file that it replaces. A backup of such a store to a new file still succeeds, because that is how a rollback is accepted.

**An independent review** replaced a backup that the last release had made, after a failover to this one. That is allowed, as it should be.

## While an older backup was being tried

An independent tester of the operator's tools found this on real processes. An older backup had been restored, and the restore was not finished, so the pieces of the latest backup were all kept.
The regular backup then replaced the latest one, since a restore moves the revision past that of every backup. A volume that only it knew was lost.

Until a restore has been finished, a backup now replaces only the very backup that was restored, or one that has been taken since. The test is `a_backup_does_not_replace_a_later_one_while_an_older_one_is_being_tried`.
The cost is that backups to other, older files fail for that long. A restore that 0.1.0 made has left no record, and is not covered.
