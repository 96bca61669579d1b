# The tests that were changed after f40d404d
<!-- Finding out whether it is right: an independent reading of each test that was changed with the fixes for room, shipments and the limits -->

Somebody who wrote none of the changes compared f40d404d with 34657c9a. The comparison covered the existing tests, the simulator, the models, and four copies of the independent tests' scripts.
**The Rust tests were only read, and none was built or run.** The original script for a gateway's files and the copy of the one for Cinder's image were run, and pass at e888aaf1. Tests that are wholly new were read only where they succeed an old one.

One test in the repository lost a demand that it had failed, and one copy of a script had its limits loosened. No test was ignored, or deleted without a successor. Of 88 marks of an expected failure, 65 went and 8 came, all of those on new tests.
Most of the 65 went from tests that are otherwise unchanged. Every one whose scene or assertion changed too is below.

## Weaker than before

| Test | Change | Verdict |
|---|---|---|
| The script `new-thread-lacks-files` | After it had failed on a busy machine, a copy waits 150 s for the answers and not 30, and gives each request 200 s and not 100. | **Weaker, and the old script was not wrong.** The copy did not reach the trigger either, so its pass shows nothing. The original must stay. Run once with each build, it passes at e888aaf1 with a million requests answered, and fails at f40d404d. So the copy is not needed. |
| `the_repair_of_a_rack_on_very_narrow_links_silences_no_sound_node` | It no longer demands that steady guests are back at their latency once the backlog has ended. The scenes on such links had failed that with two of six seeds. | **Weaker, and the old test was not wrong.** The bug is among the known issues, but no test shows this part of it. The demand has moved into `no_steady_guest_stalls_beside_a_flood_however_slow_links_or_disks_are`, which fails at an earlier assertion and so never reaches it, and which lacks the scene with a rack. It needs an expected failure of its own. |
| `a_flood_on_slow_disks_does_not_hold_up_repair` and `a_flooded_cell_heals_on_very_slow_disks` | Their author dropped the demand that no steady guest stalls, before these new tests were added. | **Weaker than first written, and that demand was not wrong.** The expected failure lacks the scene with 20 ms, and ends in its first scene, so it never runs the one with 100 ms. No test shows the stall on slow disks. |
| The seeds of `--outages` | They no longer make an owner overlook the news of a flush. | Weaker for a good reason. The planted loss was confirmed to the leader and left no gap, while a real one leaves a gap, which makes the gateway doubt its layouts. But nothing plants a loss with a gap in its place. |
| `reads_go_on_in_an_outage_although_their_extent_has_just_been_moved` | Its mark went, and it runs three seeds and not one. | **It passes because its fault was taken away, and no code of Weir was fixed for it.** The old test was wrong, for the reason above. It is now three ordinary seeds, and nothing in it makes an extent move just before an outage, as its name says. It should get such a scene, or go. |
| `trims_of_shared_blocks_whose_room_has_been_lost_leave_a_full_cell_its_overwrites` | With runs, it now demands a shortage, on the first of four sizes from 42 MiB that has one. Without runs, any of four sizes from 36 MiB may have the shortage. | Stricter with runs, where the old test no longer reached its scene. It is slightly weaker in two ways. The cell of 36 MiB with runs is no longer checked, and without runs the shortage need no longer come at 36 MiB. Overwrites and the headroom are checked at every size that is tried. |
| `reads_go_on_while_writes_that_wait_have_filled_the_gateway` | A write of 32 MiB that waits for 5 s proves that the gateway is full, where one of 128 KiB waited for 1 s. | The old proof demanded the bug, and the reads have the same limit. The new proof is looser, since so large a write waits long before the gateway is full, and the reads may no longer need the spare room. The new `a_read_that_waits_behind_another_queue_takes_spare_room_once_the_gateway_is_full` covers that room. |

## Changed because the old test was wrong or out of date

| Test | Change | Verdict |
|---|---|---|
| `the_room_of_a_backup_that_a_lost_cluster_has_left_unfinished_can_be_freed`, and the script `lost-cluster-pins-its-backups-for-good` | Its mark went. It also deletes what `weir backup list --unfinished` shows, and the test first demands that the packs stay until then. | As strict in its outcome, which is an empty bucket, but it takes one more command. The old one was too narrow, since the work of a live cluster looks the same. |
| `a_volume_is_whole_once_its_guest_has_trimmed_all_that_the_backup_has_lost` and `a_write_just_past_the_source_s_end_keeps_the_start_of_its_block` | A write of one sector must succeed. The read of the rest of its block must fail in the first, and wait for 10 s in the second. | Stricter. The old ones demanded the bug. |
| `a_migration_whose_target_is_between_connections_is_aborted_only_if_it_is_named` | Its successor follows two refusals and not one. | As strict, with the same last three assertions. The old one demanded the bug. |
| Three other tests of `real::migrations` | The failed target says goodbye before the abort. | As strict for what an abort may still do. They no longer show a connected target being cut off, which was the bug. |
| `a_migration_that_writes_just_before_it_is_aborted_is_not_reported_as_detached` | Its proxy passes on a second connection. | As strict. It still demands the words "too late", so the new refusal cannot pass it. |
| `a_host_that_connects_while_no_controller_answers_waits_and_is_not_refused` | Its successor demands no answer for 11 s and not 30, then a status that may be retried, and then the old ending. | As strict for a changed rule. The old one contradicted `a_connect_is_answered_while_its_cell_is_down`. This is a trade and no mistake of the old test: a first Connect now fails in an outage of over 12 s. |
| `a_change_that_no_node_has_saved_is_neither_confirmed_nor_shown_to_clients` | A client must be let in, and see the former size. | Stricter. The old one demanded the bug. |
| `a_controller_without_the_root_key_says_so_and_does_not_lead` | Its mark went. It demands the same words within the same 5 s, another leader, and the data. | Stricter. The mark had stood for the intended exit. Any exit of a controller that a test has not announced still fails it. |
| `clones_take_all_the_space_that_was_offered_though_each_write_copies_a_leaf` | Every clone must take the offer and 50 slots, and no longer 20 beyond the offer. The upper limit allows 15 unused slots and not 25. | Stricter, since the offer was 11. The old one demanded too low an offer. |
| `the_next_run_gets_a_change_that_was_made_late_in_a_long_stall` | Its mark went. It reads the file in parts, and adds the last line by the call for a full queue. | As strict for the file, with the same lines and assertions. The test itself now chooses that call, so it does not show that the log does. |
| Four tests of `weir-jobs` that count reads | They first make one read that is not counted. | As strict for a worker that is busy. The old ones were not wrong, and the fix costs one more read after each rest. `trying_the_network_costs_one_read` pins that for one of the four scenes. |
| Three tests of `state::tests::deleted` | An undeletion has a request number of its own. | As strict. The one that expects a refusal would otherwise have passed for the wrong reason. |
| The table of `state::tests::actions` | A template's snapshot can no longer be cloned. | As strict. One cell of the table has the opposite rule, on purpose. |
| `a_move_whose_copy_loses_its_map…` and `mirrors::soundness::destroy_the_newest_map` | They destroy the extent that the checkpoint names, and not the last small one. | Stricter. The old ones could miss the map. |
| `backups::with_disk` | It also writes to each of its three sections. | As strict. The old one could leave a section empty. A first form with sectors made three tests fail, because a merged sector counts as a change, so the next backup of an idle disk can store a pack. That is a cost and no wrong byte, and no test shows it now. |
| `vault::tests::delete_in_turn`, and the test of the buckets of earlier releases | The first takes its names from a copy of the bucket. The second looks at the roll before it lists. | As strict. A list now changes the bucket, which would have made both easier. |
| The script `cinder-image-leaves-a-shared-volume-undeletable` | A copy makes the two calls that the driver now makes. | As strict. They match `driver.py`, and the fault and the verdict are the same. |
| The case `k81` of the script `waits-and-refusals` | In a copy the paths come back after 100 s, and the guest waits for 160 s and not 100. | As strict. The old one never brought the paths back, against its own description, so it failed a write that rightly waited. |

## Other changes

| Test | Change | Verdict |
|---|---|---|
| `guests_that_boot_from_many_instant_restores_take_a_bounded_amount_of_memory` | Its mark went. It has 256 guests and 1 GiB, where it had 64 and 1.5 GiB. | Stricter. |
| `it_is_back_on_flash_after_a_node_s_only_flash_has_been_removed` | Its mark went. It runs each policy, and demands that nothing is left to bring to flash. | Stricter. |
| `a_drained_cell_does_not_count_as_free_space` | Its mark went. It takes the larger of two figures. | Stricter. |
| Two tests of warnings in `backups::damage`, `a_backup_to_a_sound_target_goes_on_while_another_target_is_silent`, `status_names_a_disk_whose_host_has_connected_only_one_of_its_paths`, `a_tenant_s_slow_nvme_writes_do_not_stop_a_neighbour`, `a_volume_whose_growth_is_not_saved_takes_a_new_reader`, `a_failback_ends_although_the_old_site_has_lost_its_map`, `a_standby_that_takes_over_half_of_its_cell_is_mended`, `tenants_go_on_once_a_drained_cell_s_nodes_have_been_retired`, `clones_of_a_deleted_snapshot_still_share_it_after_their_moves` and `a_volume_is_held_until_both_paths_of_an_attachment_have_left_it` | Their marks went, and they or their neighbours have more checks after the old ones. | Stricter. The scenes and the old assertions are the same. |
| `a_cache_that_shrinks_for_the_metadata_keeps_its_hottest_blocks` | It is still expected to fail. It grows the metadata itself, over up to 96 seeds, and its sibling runs seed 1 again. | Stricter. Its one seed had stopped showing the bug, and the mark was rightly kept. |
| `a_loaded_cluster_goes_forward_back…` | The finish must be refused for etcd's members, and 13 processes must be listed. | Stricter. |
| The seeds of `--full` | Two in three have mixed data, and all demand each round's offer. The recorded seeds run the old way. | Stricter. Only a third of the drawn seeds are noise alone now, and no overwrite in them is larger than what it replaces. |
| The seeds of `--unequal-blocks` | They tolerate no shortfall, where they allowed a tenth. | Stricter. |
| The seeds of `--upgraded` and `--keys` | Half of those that upgrade begin at the last release's version. | Stricter in the suite, whose old seeds are the same. A sweep of the same length now has half as many upgrades from the oldest version. |
| The model of hydration | It has writes of a part of a block, and two more flaws. | Stricter. |
| The maker of samples | It tries up to four more times if a type refuses the numbers that it has made up. | As strict. Only the samples of version 12, which has not been released, have changed. |

## Changed after that reading

A second reader, who wrote none of them, checked these by reading. Their verdicts follow the list.

- `late_witnesses::lose_the_last_extent` forgets its nodes together, and no longer one a second. A cell that has fallen to two nodes gives no further extent, so the old scene passed only if the write's opening was waiting at the leader in that instant. Since waiting calls share their rounds, it often is not, and the write then gets ENOSPC. The scene no longer checks the answers to `forget`.
- The expected failure for floods is now two, for links and for disks, and they have the scenes with a rack and with 20 ms again. Each still ends in its first scene while the bug is open.
- `a_random_flood_is_never_slow_while_the_cache_warms` is still expected to fail, with seed 82 in place of 8, which no longer showed the bug.

| Test | Verdict |
|---|---|
| `lose_the_last_extent` | The old one was probably wrong, since its write won a race. The checks for old data remain. **It is slightly weaker,** and still seems to depend on timing. |
| `no_wait_in_the_first_outages_is_put_down_to_a_move_between_threads` | It had been replaced by runs with no moves, after seed 4 failed on a listed bug. That was weaker. So the old runs are back beside the new ones, and seed 4 is expected to fail. |
| The seed of the random flood | It is as strict. |
| The two expected failures for floods | They are stricter than the one was, but each shows only its first scene. |
| `only_the_blocks_of_the_last_write_wait_…` | It is expected to fail again, since its fix gave wrong answers and was undone. **Its later checks no longer run.** |
| The mover's older tests of its budget, and the test of a migration's dead target | They are as strict, and stricter. |
