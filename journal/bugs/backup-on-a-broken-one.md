# The guide's incremental backup built on a broken one

At 1f80aa91, a gateway was restarted in good order during the guide's full backup. That job failed, and left its file and its snapshot.
The next incremental backup succeeded, and deleted the snapshot. `qemu-img check` and the restore succeeded too, with 36 to 38 of 64 MiB wrong.

**Cause.** The recipes took a file's name for proof that the file was whole, and that it showed the snapshot of the same name.

**The kind** had three more cases: an incremental backup that is cut short, last week's file beside this week's snapshot, and a power cut, since `qemu-img convert` does not sync.

**Fix.** Each job writes under another name, syncs, and renames. It takes no snapshot while a file has the name that it would give, and it opens the whole chain before it builds on it.
Recording the snapshot's identifier beside each file would also catch a snapshot that somebody takes again by hand. That needs a second file for each backup, and is left to a backup command.

**Test.** `real::recipes::images::no_backup_builds_on_one_that_was_cut_short` cuts each job short with a limit on the size of files.
