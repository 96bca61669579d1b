# A backup of a lost store replaced the last good one (M8)

**How it showed.** An independent review deleted a store between two backups to one file. The controller made a new store, and the second backup replaced the first with an empty cell.

**Cause.** The command refused only a store that no controller had touched.

**Fix.** It does not replace a backup of another store, or of a later state of this one. Nor does it replace any if the store has been found to be rolled back, since such a store's revision can catch up.

**Test.** `a_backup_does_not_replace_one_of_a_store_that_has_been_lost_or_has_gone_back`.

**Cost.** A backup reads the file that it replaces. A backup of such a store to a new file still succeeds, because that is how a rollback is accepted.

**An independent review** replaced a backup that the last release had made, after a failover to this one. That is allowed, as it should be.
