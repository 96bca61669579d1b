# Restored clones did not fit

**How it showed.** An independent test of an operator's chores at 7384e329 backed up twenty clones that took 7% of their cell. Only eleven could be restored into an empty cell of the same size, which was then full.

**The cause.** Each restore fills an unrelated new volume. A move keeps the sharing through a copy of the template, and a restore has nothing like that.

**The fix.** The first restore of a family is a plain one. When the backup of another volume of that family follows, a mover first fills a template with the blocks that are the same in both. That volume and each later one begin as the template, and are compared with their backups as far as it reaches. So a volume's contents never depend on what the template holds.

None but the last of these was built.

| Option | Verdict |
|---|---|
| The first restored clone is the template | All its own data would stay for as long as any sibling, also after its purge, and its overwrites would take new room |
| The packs that a backup has inherited are the template | A section of 16 MiB is inherited only if no block of it differs, and the table would have to say which packs those are |
| The entry names the template's snapshot, and a backup stores that too | It changes the bucket's format, and does nothing for the backups that exist |
| **What two backups have in common** | Chosen. It needs nothing new in the bucket, and a single restore costs nothing more |

**What it costs.** The cell holds the template twice, since the first clone has its own copy. The second restore waits until two backups have been read, and each that shares also reads its volume. A volume that was only renamed between two backups counts as two, and its second restore becomes a clone.
Blocks that the first two clones have both overwritten are not in the template. Blocks that both have written alike are, and stay until its last clone has gone or been flattened.

**What is left.** Instant restores share nothing. A cell forgets a restore after an hour, and if no template has been made by then, the next counts as a first.

**The tests** are `the_backups_of_a_cell_s_clones_fit_into_an_equal_cell`, which failed before, and `restored_clones_that_share_a_template_each_hold_their_own_backup_and_the_template_goes_after_them`.
