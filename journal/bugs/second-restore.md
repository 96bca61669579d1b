# A second restore was refused as a rollback (M13)

**How it showed.** An independent review restored a backup of a store that had been restored before. For twelve days the nodes refused every further restore.

**Cause.** A restore took the greater of the clock and the backup's revision plus 2^40. After one restore the revision is itself a time, so the leap put the store ahead of the clock, and the same for each try.

**Fix.** The revision and the term go to the clock, and leap only if that is unset or behind. They also pass those of the store that is overwritten. So where an earlier release has left the nodes ahead of the clock,
repeating the restore gets past them.

**Test.** `peers_accept_any_restore_after_that_of_a_backup_of_a_restored_store`.

**Cost.** None.

**An independent review** restored one backup three times at version 8, with this release and the last in turn, under nodes of the last. Each restore was accepted.
