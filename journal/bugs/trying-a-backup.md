# Trying an older backup deleted what a later one needed (P49)

**How it showed.** Two independent testers, one of the operator's commands and one of the fixes to restores, found it on real processes. They restored an older backup, ran the cell for
ten seconds without a write, and then restored a backup of the stopped cell. Its volumes gave errors for good, although nobody had run `weir metadata finish-restore`.

**Cause.** Only the pieces that the restored store had never issued were spared. Those that both backups named went as usual: by cleaning, encoding, moves and deletions, as a cleaner's open extent,
or as the pieces of a job that was under way in the older backup. A takeover could also seal a copy shorter than the later backup knew it.

**Fix.** A restore already raises the floor of piece identifiers. Until it is finished, the controller sends no deletion and no seal for a piece below that floor (`space/pending_frees`).
All of them pass through that one place, so it does not matter what has asked. Nothing new is stored, so this holds at version 8 too.

- The room counts as taken, and status warns of it. After the operator's word, the next inventories find those pieces as they would find orphans and unsealed copies.
- A seal's reply would have shown a short copy, so an inventory is taken instead.
- Where room is tight, such extents are not encoded, since their stripes would only take more.
- Admission does not wait for garbage to be cleaned, since that may free nothing. Without this, overwrites on a full cell of version 8 waited for ever.

**Tests.** `trying_an_older_backup_deletes_nothing_that_it_cleans` and the six after it, in [`finished_restores.rs`](../../crates/testing/sim/tests/scenarios/metadata/finished_restores.rs).

**What it cost.** Every restore must now be finished. Until then the restored data gives no room back, cleaning and encoding it take more, and a full cell refuses overwrites.
A cell of version 8 must finish its upgrade first. The record does not say which release made a restore, so all this also holds for a cell that the last release restored long ago.

**A gap in that fix.** An independent tester of it found on real processes that a [stripe which was found](restore-hangs-the-volume.md#finding-the-stripe) could still be deleted.
If it was made after some other restore, its identifiers lie above the floor, so a trial that overwrote, moved or deleted it destroyed the latest backup.
Every piece that the store has not issued itself is now kept too, at no further cost. `trying_an_older_backup_deletes_no_found_stripe_that_was_made_after_another_restore` shows it.

**Cleaning took the headroom.** The same tester found that a lost node of a full cell was then not rebuilt. Cleaners were still given the last reserve and, after a fault, the headroom, although their victims stayed.
They now get neither while the restore keeps any piece (`cleaning_that_frees_nothing_leaves_the_room_for_a_rebuild`). The controller does not know the victims, so on a full cell this also holds up the cleaning of newer data.
A tester saw in the code that status did not say why if those pieces were on nodes that are down. Both now go by one rule (`status_says_that_a_restore_is_unfinished_while_the_nodes_that_keep_its_pieces_are_down`).

**A node never vouched again.** An independent tester of the operator's work found it on real processes. A spindle with open pieces from after the backup was replaced while the restore was unfinished.
Its node lists such pieces as empty and damaged, and vouches for nothing that it takes until they are deleted, which the restore forbade. So a power cut stopped new volumes that had lost nothing (P16).
Those empty entries are now deleted, as they already were for pieces that the store had issued. A later backup cannot take such a copy for unwritten, since the node no longer says that it has deleted nothing since that backup.
The tests are `a_new_volume_outlasts_a_blackout_although_spindles_were_replaced_during_an_unfinished_restore` and the one after it. It cost nothing.
To let the node pass over the pieces of its earlier incarnations was rejected, since nodes need not restart at a restore.

**What is left.** The last release's controller keeps nothing. And a trial is a term like any other, after which nodes may no longer [vouch for an empty extent](restore-serves-old-bytes.md#what-is-left-of-p49).
The later backup then needs `accept-loss`, which loses nothing.
