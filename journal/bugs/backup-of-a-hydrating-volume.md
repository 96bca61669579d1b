# A hydrating volume's backup held writes from minutes after its time (F19)

**How it showed.** An independent test of leads at 7384e329 backed up an instant restore. The command succeeded, and the backup, which bore the command's time, had a write from eight minutes later.

**The cause.** A backup was named when it was asked for, and its snapshot was then tried for ten minutes.

**The fix.** [The command now takes the snapshot](rollback-overtook-a-backup.md), so whatever refuses a snapshot refuses the backup at once. A backup is named and dated in the step that lists its snapshot, which is never before the cut. A schedule tries again every 5 s, and has no backup until then.

**Cost.** A script must repeat a backup that is refused while its volume hydrates or is flattened.

**Test.** `the_backup_of_a_hydrating_volume_is_refused_at_once`. I did not run it on the old code. The tester's script passes.
