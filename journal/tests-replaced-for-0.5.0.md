# The tests that were changed or replaced for 0.5.0
<!-- Finding out whether it is right: whether the tests that changed after 0.4.0 are as strict as they were -->

Somebody who wrote none of the changes compared 7384e329 with d9d4a1a6. **This was done by reading, and nothing was built or run.**
The comparison covered what changed in the existing tests, the simulator, the models and the test scripts. Tests that are wholly new were read only where they succeed an old one.

Up to d9d4a1a6, no numeric limit was loosened, no seed was changed, and no existing test was ignored or newly marked as expected to fail. One variant of a test was deleted.
Two tests had their timing or their cell changed after they had failed, and the first of those hid a cost of its fix, which an expected failure now shows.

A second reader, who also wrote none of the changes, checked [those from d9d4a1a6 to 6ec1fc2d](#changed-after-the-first-comparison), again only by reading. No numeric limit was loosened there either.
**But four more tests became weaker after they had failed, and none of the four now demands what failed.** Two were right, and the failing demand has moved to a test that is expected to fail. Two now judge speed or cost at the median of several seeds.
Three other changes mended tests that were wrong or out of date, and those are as strict as before.

## Weaker than before

| Test | What changed | Why | Verdict |
|---|---|---|---|
| `writes_go_on_while_the_paths_of_spindles_are_away_or_wait_if_too_few_are_left` | It waits 5 s before it hides the disks | An idle volume's checkpoint was due, and [is no longer acknowledged on a hidden disk](bugs/write-on-a-disk-just-hidden.md) | **Weaker, and the old test was not wrong.** It asked only that a guest's write waits. In its scene the checkpoint now uses up the time for waiting, so the write is refused. The fix is right, and the refusal is [an open bug](bugs/write-on-a-disk-just-hidden.md#a-checkpoint-used-up-the-wait). The old timing of the two cases that wait is now kept in `a_first_write_waits_for_the_paths_of_spindles_although_a_checkpoint_has_waited_before_it`, which is expected to fail. The second reader has checked that it demands the wait, the write and the data |
| `a_guest_that_has_left_no_longer_holds_a_backup_back` | Its nodes have 2 spindles and not 4. The limit is still 1.2 | [The ratio fell to 1.196](bugs/rollback-overtook-a-backup.md) | **Slightly weaker.** The cell was changed to meet the limit. It tests speed and no fault, and a pace that never ended would still give a ratio near 1 |
| The seeds that lose the store together with nodes | An operator gives the word that status advises, if it names only harmed nodes | [A node that has not found its disks no longer counts as heard](bugs/unmounted-node-was-heard.md) | Weaker for a good reason: the old rule served older bytes. The checks of data are the same. But a needless wait for a harmed node now passes, except in the half of the seeds that have the word in advance |
| `a_store_that_goes_back_just_after_the_recorders_began_to_shrink_to_three_is_recovered` | It is no longer unaided. It demands advice for just the destroyed node, and follows it | The same | Weaker for that good reason. Its variant with the word in advance is as it was |
| `at_a_word::recovery_waits_for_enough_recorders_and_names_them` | It is deleted | [The word now ends that wait](bugs/small-cell-without-its-store.md) | Sound, since it demanded the bug. The original stays, and the model's flaw `AWordExcusesAQuorum` has the new bound |
| The model of the vault | It is rewritten, with twelve flaws that include the former six, and a stronger property | [The protocol has changed](proof-in-a-bucket.md) | Stricter for this release's movers. The scene for movers of 0.4.0 has one writer where the old model had two, so two rivals of that release during an upgrade are not modelled |

## As strict as before

| Test | What changed | Why | Verdict |
|---|---|---|---|
| `a_blank_node_has_been_heard_before_anybody_lets_it_rejoin_and_one_without_disks_has_not` | Its successor demands the wait, the advice and then the data, in the same four cases | It demanded the bug | As strict |
| `a_hidden_disk_is_reported_until_its_path_leads_to_it_again_and_is_not_replaced` | It appends before it hides the disk | It demanded that appends to a hidden disk succeed | As strict. `no_write_is_acknowledged_on_a_disk_that_has_just_been_hidden` has the other order |
| `an_image_that_is_replaced_or_removed_gives_errors_and_so_does_a_volume_that_was_deleted_meanwhile` | It is two tests. One has four harms and not two, and the other demands an undeleted volume's data | It demanded errors after an undeletion | Stricter, though the image now changes while the mover is down, and the deleted volume is a restore and not an import. `a_server_without_tags_cannot_slip_another_image_in_at_any_moment` is there for other moments |
| `rounds_of_any_length_compare_all_of_a_volume_in_a_month_and_little_more` | Its successor has two more cases, and bounds each round | One round could compare the whole volume | Stricter |
| `snapshots_settings_and_changed_blocks_go_with_a_volume_and_come_back` | It leaves out blocks that are zeros in both snapshots | A copy stores no zeros that fill a hole | The old test passed by luck. Every block that differs must still be listed alike |
| `a_shared_volume_is_demoted_only_without_clients` | It waits for the first copy | It raced with the first letter | The assertions are the same |
| `any_harm_to_any_object_of_a_backup_gives_an_error` | It harms what is under `backups/` and `families/`. Its count of 5 was 6 with the label | A bucket now has objects that are no backup's | As strict. Another test damages the roll |
| `another_key_or_a_bucket_that_has_lost_its_label_is_refused` | The wrong key comes with another address | A known address is no longer prepared | It demands the same errors. A wrong key at a known address has left this test |
| `a_missing_folder_is_named`, `a_folder_keeps_the_contract_and_is_not_made_where_it_is_missing` | The error comes at the first request | Opening a folder could hang the mover | As strict |
| `a_pin_that_is_paused_anywhere_during_a_deletion_keeps_every_pack_or_fails` | It tries 160 moments and not 100 | A pin takes more requests | Stricter |
| `a_store_or_a_backup_that_is_two_versions_behind_is_refused_with_the_step_to_take` | It is three versions behind | Version 10 still opens | As strict. It is version 9 in both |
| The two tests of `metadata::upgrades` | One begins at 10 and at 11, and the other at 11 | The version is 12 | As strict |
| `real::upgrades`, `real::old_gateways` | The last release is 0.4.0, and an eviction is gone | Only gateways of 0.3.1 needed it | Stricter. `real::old_clusters` still runs 0.3.1 |
| Proxmox: "while its gateways have stopped in order" | A client really vanishes, where a list was mocked | It demanded [the plugin's own rule](bugs/proxmox-rolls-back-half-a-vm.md) | As strict |
| Proxmox: "a reader may be waiting for it" | The client may write | The controller does not count an absent reader | It follows the controller, which always decided. The plugin's check no longer refuses for a reader at a silent gateway. A connected reader is still checked |
| The simulator, the leader's rig, the audit, and the tests that build a cell by hand | They give `weir metadata begin` | [A creation no longer begins a cell](bugs/creation-began-an-erased-cell.md) | As strict. `no_creation_begins_a_cell_on_an_erased_store` is new |
| The simulator's renames | They pass `force` | The check has moved from the callers into the rename | As strict. They never had that check |
| The real test of a qcow2 image, and `rot_slot` | A message's words, and the width of a volume's number | Both have changed in the product | As strict |

## Changes that their authors had not listed

| Test | What changed | Why | Verdict |
|---|---|---|---|
| Everything that calls `Cluster::before_upgrade` | Its text is the same, and it still begins at version 10. So it now goes from 10 to 12 | The last release has 11, for which `at_last_version` is new | **A gap.** Nothing is lost from the old cases. But no random seed, and only a few scenarios, make the upgrade from 11 that users of 0.4.0 make |
| The simulator's `begin_cell` | It lets the refusal `needs_upgrade` pass | A single cell is now begun too, and one of version 10 cannot be | Harmless |
| The seeds' schedules of snapshots | They pass `may_delete` | A new plan now asks before it deletes | As strict |
| `real::api::preconditions` | It has no body for imports | [That route is gone](bugs/api-import-never-worked.md) | Sound |
| The two tests of `gc::estimates` | They use the new calls, with the same numbers | Garbage is counted in stored bytes | Stricter, since they check both bounds too |
| The model of recorders | It calls `Roster::lets_begin`, and has two more flaws | The rule has one home | Stricter |
| `a_node_that_comes_back_blank_has_been_heard` | It is now `a_node_that_is_let_rejoin_blank_has_been_heard` | The name claimed too much | Its body is the same |

The drivers' tests of late deletions were changed and changed back, and are as they were.

## Changed after the first comparison

These are the second reader's verdicts. The measurements are the authors', and were not repeated.

| Test | What changed | Was the old test wrong? | Verdict |
|---|---|---|---|
| `full_cells_of_unequally_compressed_data_keep_their_offers_and_take_overwrites`, which is new in this release | It no longer demands an offer that overwrites have followed, which about half of the seeds have in their first round. Its eight seeds, workload and other demands stay | No. Seed 4 found [an open bug](bugs/offer-shrinks-after-overwrites.md) | **Weaker.** The shortfall has no bound, so refusing all of such an offer would pass, although the most seen was about 5%. `an_offer_is_kept_just_after_overwrites_of_compressed_data` is expected to fail, and does so at a shortfall of any size |
| `a_hot_block_keeps_its_heat_when_a_gateway_that_never_saw_it_read_rewrites_it` | Seed 30 is left out. The other 31 keep their limit and workload | No. That seed found [an open bug](bugs/shrinking-cache-drops-hot-blocks.md) | **Weaker by the seed that failed.** It now runs in `a_cache_that_shrinks_for_the_metadata_keeps_its_hottest_blocks`, which is expected to fail. That the bug is old was argued from the code, and not shown on 0.4.0 |
| `a_hundred_clones_on_sixteen_gateways_read_their_template_about_once_even_if_it_is_in_copies` | The reads of a template in copies must meet the limit at three of five seeds, and not at seed 1. Promotions must meet theirs at all five, and stripes are as before | It was fragile, but not wrong. [About one seed in nine really exceeds the limit](bugs/one-seed-judged-a-boot-storm.md), for an unknown reason | **Weaker for reads, and stricter for promotions.** Seed 1 still reads 3.11 against 3.0, and two seeds may exceed the limit by any amount. The comparison of 54 seeds shows no regression. No expected failure was added for the excess |
| `quiet_volumes_stay_quick_beside_random_floods` | The floods of 64 KiB must reach their rates at two of three seeds, and not at seed 1. The quiet volumes must meet their limit at all three | In part. It judged [a figure that varies tenfold](bugs/one-seed-judged-the-reads-of-a-flood.md) by one seed | **Weaker for the floods, and stricter for the quiet volumes.** Seed 1 still reads 38 MB/s against 40, and one seed may starve entirely. The floods' writes are judged at the median too, although they had not failed. The other floods are judged as before |
| `signing_outlasts_a_crash_of_any_role_and_leaves_no_piece_behind`, and the other callers of `assert_every_liar_is_read_around` | Undoing a forgery changes only the bytes that are still false | Yes. [It forged true pieces](bugs/a-test-forged-what-it-meant-to-mend.md), so that two nodes lied about two copies | As strict. The forgeries, restarts, waits, seed and checks are the same |
| The two tests of `real::usage` that fill a cell | They write noise, and not constant bytes | Yes. Constant bytes compress, so they filled the cell only if they outran its flushes | As strict. The assertions and sizes are the same |
| `a_cluster_admits_its_own_version_and_the_next` | It runs at version 11 and not 10. A new test tries 12 and 13 in clusters of 9 and 10 | It was out of date. It demanded that a cluster of 10 refuses 12, which this release admits on purpose | As strict for the new rule. It no longer asserts what a cluster of 10 says to versions 9 to 11 |

The audit's start and the fuzzers of calls were also mended to fit the product, and lost no check.

## After the second reading

Nobody independent has checked these changes.

- The shortfall of the unequal seeds is now bounded, at a tenth of the offer.
- Seed 1 of the boot storm and of the random floods is kept with its old limit, in `no_boot_storm_reads_a_template_in_copies_three_times` and `a_random_flood_is_never_slow_while_the_cache_warms`. Both are expected to fail, and will need another seed when schedules shift.
- `hosts_whose_attachment_has_ended_pin_little_with_half_writes` failed once, since the gateway's peak of memory was lower afterwards than before. A fall now counts as no growth, and the limit is the same.
