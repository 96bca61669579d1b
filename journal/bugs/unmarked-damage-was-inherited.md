# Damage that could not be marked was inherited, and the warning ended

**Who found it.** An independent test of backups at f55d3587, against [the first fix](../proof-in-a-bucket.md#damage).

**How it showed.** A clone's backup was verified while its folder was full, and failed. The backup that status then asked for built on the template's, inherited the rot, and ended the warning. A second cluster that verified with read-only credentials also dropped its warning at the first one's next backup, which had the same rot.

**The cause.** A reader dropped a mark that it could not write, and the cell took every later backup for sound, as if the mark were there.

**The fix.** The reader's error says whether the roll has the mark. If not, the cell builds on no backup of that family any more, and only a backup of another family, or one that has been read whole, ends the warning.
The record of the damage also keeps its own target. Before, `restore --again` from a sound copy made status blame that copy. That part has only the tester's script.

**Other options.** To give up the whole family's bases after any damage needs no word from the reader, but clones would stop sharing what is sound. A debt alone does not help a reader that may never write.

**What it costs.** After unmarked damage, a family's next backups store their data again.

**The second fix.** Another cell or cluster still built on the damage for good, even once the bucket had room again. So the cell now keeps the mark as a debt too, and has a mover try it every 20 s. It no longer knows the pack, and need not: any mark makes later backups read all that they inherit. Only a backup from after the mark ends the warning.

**A gap.** Another independent test found that a backup which was waiting at the full bucket went on afterwards, with the rot, and became a base. Such backups now fail when unmarked damage is found in their family. The test is `a_backup_that_waits_at_a_full_bucket_does_not_pass_on_damage_that_could_not_be_marked`.

**What no fix can do.** A cluster with read-only credentials has no way to tell the writer, since the bucket is all that they share. It goes on warning, and says so. The writer finds the damage by its own comparison of a 32nd in each backup.

**The tests** are `damage_in_a_bucket_that_takes_no_mark_is_not_inherited_from_a_template`, `damage_is_marked_once_the_bucket_takes_writes_again_and_another_cell_then_does_not_inherit_it` and `status_warns_for_as_long_as_another_cell_may_build_on_damage_without_a_mark`.
