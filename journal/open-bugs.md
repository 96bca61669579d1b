# The bugs that are still open

An independent review found these at 6ad5a2e, and they are not fixed, or only in part. The README says [what a user would see](../README.md#known-issues).
Each test asserts the right behaviour, and is marked `should_panic` under a comment with its label. A fix takes off the mark, the README's row and the row here.

| | Cause | Tests |
|---|---|---|
| L3 | What is left of it: a start learns of [added disks](bug-late-disks.md) only from those that its flags name. | [`an_added_disk_that_the_next_start_would_not_find_is_not_active_again_once_the_others_have_been_removed`](../crates/roles/node/tests/node/late_disks.rs) |
| M9 | What is left of it: whoever comes late with a version that nothing relied on looks like the last witness of a real loss. See [the rest](bug-right-store-refused.md#what-is-left). | [`the_right_store_is_accepted_though_only_one_late_node_knew_better_than_the_old_one`](../crates/testing/sim/tests/scenarios/metadata/wrong_store.rs) |
| M12 | What is left of it: a checkpoint that has been cleaned is on no disk, and a map that is rebuilt from the extents' tags gives older bytes. See [the rest](bug-restore-hangs-the-volume.md#what-is-left). | `the_older_blocks_of_a_volume_whose_checkpoint_is_gone_are_read_once_the_loss_is_accepted` |
| P65 | Only a summary says where the pages of the map are, and only a bitmap says which slots a squeezed extent has. See [the rest](lost-slots.md#what-is-left). | [`a_lost_summary_of_a_closed_volume_costs_no_block`](../crates/testing/sim/tests/scenarios/redundancy/lost_slots.rs), [`a_lost_bitmap_does_not_stop_the_repair_of_a_squeezed_extent`](../crates/testing/sim/tests/scenarios/redundancy/lost_slots.rs) |
| P49 | What is left of it: an empty extent looks like one that has been deleted, unless nodes vouch for it. They cannot after any deletion of a piece that they had, and speak only for the last restore. See [the rest](bug-restore-serves-old-bytes.md#what-is-left-of-p49). | and 4 more there |
| P49 | After a restore, restarted nodes [are believed only all together](bug-restore-serves-old-bytes.md#the-same-for-a-log-that-is-not-empty), since the others may have been rolled back. | [`trying_an_older_backup_does_not_wait_for_a_missing_copy_of_a_log_after_a_blackout`](../crates/testing/sim/tests/scenarios/metadata/finished_restores.rs) |
| P49 | The cleaner deletes extents that a backup names, and nodes know of no backups. See [the rest](bug-restore-serves-old-bytes.md#what-is-left-of-p49). | [`a_volume_of_small_extents_that_was_last_written_just_before_the_backup_is_read_after_the_restore`](../crates/testing/sim/tests/scenarios/metadata/restores.rs) |
| P49 | A deletion [leaves extents open](bug-restore-serves-old-bytes.md#a-volume-that-was-deleted-just-before-an-orderly-stop) that an orderly stop does not seal. | [`restores_need_no_acceptance_for_a_volume_that_was_deleted_just_before_an_orderly_stop`](../crates/testing/sim/tests/scenarios/metadata/restores.rs) |
| P25 | The fix for L3 lets one failure domain at a time use a new file system unasked. [Its entry](bug-late-disks.md#nodes-on-other-file-systems) shows why the data and this cannot both be kept. | `a_second_node_on_a_new_file_system_takes_data_unasked` |
| P14 | What is left of it: appends that are in flight when a link turns slow [are abandoned once](bug-repeated-appends.md). | [`a_gateway_with_a_slow_link_does_not_waste_its_first_appends`](../crates/testing/sim/tests/scenarios/slowness/overload.rs) |
| P20 | What is left of it: a loss can take the room that is kept for trims of shared blocks, and they could then have only that of overwrites, or the headroom. See [the rest](bug-trims-of-shared-blocks.md#what-is-left). | [`a_full_cell_takes_trims_of_shared_blocks_after_a_loss_that_leaves_it_little_but_its_headroom`](../crates/testing/sim/tests/scenarios/space/full_cells.rs) |
| P20 | The fix for L3 writes nothing to a disk that the next start would not find, so [it is no room](bug-last-spindle.md#writes-were-refused-while-paths-were-away-for-seconds). | [`writes_wait_for_the_headroom_of_spindles_whose_paths_are_away_for_minutes`](../crates/testing/sim/tests/scenarios/disks/single_disks.rs) |
| P20 | Cleaning moves data off a node in maintenance, and [fills the others](bug-repair-takes-all-room.md). | [`trims_after_a_loss_during_maintenance_do_not_stop_once_they_have_made_the_cleaner_work`](../crates/testing/sim/tests/scenarios/space/full_cells.rs) |
| R3 | What is left of it: two hidden failure domains [pass the check through each other](bug-uncallable-node.md#a-node-that-only-the-controller-could-call). | [`two_failure_domains_behind_one_firewall_have_their_pieces_rebuilt`](../crates/testing/sim/tests/scenarios/slowness/dead_links.rs) |
| P29 | Only a node's heartbeats say that [its last spindle is draining](bug-last-spindle.md). | [`a_node_whose_last_spindle_is_draining_counts_as_no_room_if_it_is_off_during_a_failover`](../crates/testing/sim/tests/scenarios/disks/single_disks.rs) |
| P20 | Why the room for trims still runs out in one random run [is not known](bug-no-room-for-a-checkpoint.md#what-is-left). | None. Seed 93001352 with `--full` shows it at 21f389c9 |
| P20 | Random seed 95000211 found a flattening that waits for room. It has not been traced. | None. That seed with `--snapshots` shows it at 21f389c9 |
| P15 | One node of three [is a third of them](bug-wrong-mtu.md). | [`a_wrong_mtu_between_the_leader_and_a_single_node_costs_no_failover_in_a_cell_of_three_nodes`](../crates/testing/sim/tests/scenarios/slowness/dead_links.rs) |
| P20 | Cleaning the pages of a sparse map [makes as much garbage as it frees](bug-sparse-volume-on-a-full-cell.md). | [`a_full_cell_takes_overwrites_of_a_volume_that_has_one_block_in_each_leaf`](../crates/testing/sim/tests/scenarios/space/full_cells.rs) |
| P16 | For a few seconds after a disk is given up, a node's disks do not say whether a copy was written before or after a loss. See [why no fix is safe](bug-guessed-log-end.md#a-power-cut-during-an-upgrade). | [`a_copy_that_was_written_after_a_spindle_was_given_up_is_intact_although_the_node_had_not_recorded_that`](../crates/roles/node/tests/node/disks.rs) |
| H1 | What is left of it: the start of a term, a grant, and some checks before commands still take one step. See [the rest](bug-long-steps.md). | [`a_large_volume_is_granted_in_slices`](../crates/roles/controller/src/state/tests/long_steps.rs) |
| P20 | [Another backup may need any piece](bug-trying-a-backup.md), and keeping the data comes first. | [`a_full_cell_takes_every_overwrite_before_the_word_is_given`](../crates/testing/sim/tests/scenarios/metadata/finished_restores.rs) |

**What the tests do not show.** That of H1 counts the work in one step at a small size.
The missed 10 ms has no test, since tests never assert speed.

Nor has the wait after [a drain whose call has failed](bug-late-disks.md) (P29), or the refusal with [tiny extents](bug-sparse-volume-on-a-full-cell.md) (P20).
