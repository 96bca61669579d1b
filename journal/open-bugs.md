# The bugs that are still open

An independent review found these at 6ad5a2e, and they are not fixed, or only in part. The manual says [what a user would see](../docs/reference/known-issues.md).
Each test asserts the right behaviour, and is marked `should_panic` under a comment with its label. A fix takes off the mark, the known issue and the row here.

| | Cause | Tests |
|---|---|---|
| C1 | Found later, in 0.3.0. A session has one credit at a time, so [it has none for a moment](bug-gap-in-credit.md#what-is-left) when that cannot be revised. | [`a_guest_goes_on_if_the_controllers_are_lost_again_while_its_used_credit_is_being_replaced`](../crates/testing/sim/tests/scenarios/takeovers/early_outages.rs) |
| K9 | One liar can change the end of a log that was open when the cluster got its credentials. With 3 copies [a vote could decide](bug-unsigned-data.md#what-is-left). | [`one_node_of_three_does_not_cut_off_the_end_of_an_unsigned_extent`](../crates/logic/core/src/log_end/tests.rs) |
| P14 | What is left of it: appends that are in flight when a link turns slow [are abandoned once](bug-repeated-appends.md). | [`a_gateway_with_a_slow_link_does_not_waste_its_first_appends`](../crates/testing/sim/tests/scenarios/slowness/overload.rs) |
| P16 | For a few seconds after a spindle with an open piece is given up, a node's disks do not say whether a copy was written before or after a loss. See [why no fix is safe](bug-guessed-log-end.md#a-power-cut-during-an-upgrade). | [`giving_up_a_spindle_with_an_open_piece_casts_no_doubt_on_a_copy_that_is_written_just_afterwards`](../crates/roles/node/tests/node/disks.rs) |
| Look-alikes | Four runs beyond the tolerance [are not told from others](bug-look-alikes.md#wrong-answers) in which the cell serves. Each fix that is left would break a promise in the other run. | [`look_alikes.rs`](../crates/testing/sim/tests/scenarios/metadata/look_alikes.rs) |
| Few recorders | A new leader [needs both sets of recorders](bug-up-before-recording.md#the-long-window) while they are being changed, and [four of five](bug-look-alikes.md#the-same-choice-made-the-other-way) after a blackout. | [`five_nodes_serve_three_copies_unaided_after_a_blackout_that_destroys_two`](../crates/testing/sim/tests/scenarios/metadata/look_alikes.rs), [`a_new_leader_finishes_a_change_of_recorders_although_the_former_ones_can_no_longer_save`](../crates/testing/sim/tests/scenarios/metadata/changing_recorders.rs) |

What is left of the bugs that were found at 4c34823a and later is in their own files. These tests are expected to fail for them:

- [`a_volume_whose_growth_is_not_saved_takes_a_new_reader`](../crates/testing/sim/tests/scenarios/metadata/unsaved_answers.rs)
- [`the_status_of_an_upgrade_shows_which_release_has_started_etcd`](../crates/weir/tests/real/security/revocation.rs)
- [`no_piece_is_acknowledged_that_went_to_another_spindle`](../crates/roles/node/tests/node/returning_disks.rs)
- [`the_journal_keeps_what_was_destaged_to_another_spindle`](../crates/roles/node/tests/node/returning_disks.rs)
- [`no_append_is_acknowledged_that_went_to_other_flash`](../crates/roles/node/tests/node/returning_disks.rs)
- [`a_disk_that_is_exchanged_in_an_instant_is_not_written_to`](../crates/roles/node/tests/node/returning_disks.rs)
- [`a_drain_ends_even_if_every_node_that_stays_has_an_old_piece`](../crates/testing/sim/tests/scenarios/redundancy/old_pieces.rs)
- [`the_word_on_the_very_spindle_that_had_the_absent_piece_ends_a_drain_s_wait`](../crates/testing/sim/tests/scenarios/redundancy/old_pieces.rs)
- [`a_late_disk_is_found_at_a_path_that_an_added_one_has_left_even_after_a_restart`](../crates/roles/node/tests/node/late_disks.rs)
- [`writes_do_not_land_if_their_host_has_repeated_them_elsewhere_and_kept_the_path`](../crates/testing/sim/tests/scenarios/writers/nvme.rs)
- [`a_writer_keeps_its_connection_when_the_owner_is_stopped_in_good_order`](../crates/testing/sim/tests/scenarios/writers/sharing.rs)
- [`a_guest_s_first_write_goes_on_beside_another_connection`](../crates/testing/sim/tests/scenarios/takeovers/outage_waits.rs)
- [`status_names_a_volume_whose_first_write_would_wait`](../crates/testing/sim/tests/scenarios/takeovers/outage_waits.rs)
- [`an_attachment_s_client_connects_again_to_read`](../crates/testing/sim/tests/scenarios/takeovers/outage_waits.rs)
- [`many_volumes_are_offered_nine_tenths_of_what_they_can_take`](../crates/testing/sim/tests/scenarios/space/many_volumes.rs)
- [`overwrites_of_useless_stripes_take_no_room_that_was_offered`](../crates/testing/sim/tests/scenarios/space/promised_room.rs)
- [`a_summary_of_version_9_that_ends_a_full_extent_gets_repeats`](../crates/roles/controller/src/background/fragility.rs)
- [`an_nvme_host_that_is_away_keeps_its_attachment_from_another_with_its_address`](../crates/testing/sim/tests/scenarios/writers/rival_hosts.rs)
- [`two_hosts_with_one_nqn_and_one_identifier_do_not_both_write`](../crates/testing/sim/tests/scenarios/writers/rival_hosts.rs)
- [`two_hosts_with_one_nqn_and_no_gateway_in_common_do_not_both_write`](../crates/testing/sim/tests/scenarios/writers/rival_hosts.rs)
- [`an_nbd_client_whose_connection_was_reset_as_it_was_cut_off_keeps_its_attachment`](../crates/testing/sim/tests/scenarios/writers/uses.rs)
- [`a_host_that_has_rested_since_its_gateway_restarted_writes_without_controllers`](../crates/testing/sim/tests/scenarios/gateways/linux_hosts.rs)
- [`a_host_that_has_rested_since_its_shared_volume_changed_owners_writes_without_controllers`](../crates/testing/sim/tests/scenarios/gateways/linux_hosts.rs)
- [`a_read_that_its_host_repeats_late_gets_its_turn_at_a_cap`](../crates/testing/sim/tests/scenarios/gateways/linux_hosts.rs)
- [`thirty_slow_hosts_without_multipath_connect_again_together_to_a_shared_volume`](../crates/testing/sim/tests/scenarios/gateways/linux_hosts.rs)
- [`hosts_of_a_shared_volume_overwrite_each_others_blocks_without_controllers`](../crates/testing/sim/tests/scenarios/gateways/linux_hosts.rs)
- [`a_volume_is_held_until_both_paths_of_an_attachment_have_left_it`](../crates/roles/gateway/src/volume/held_places.rs)
- [`a_waiting_write_does_not_cost_a_host_without_multipath_its_path`](../crates/testing/sim/tests/scenarios/gateways/linux_hosts.rs)
- [`reads_go_on_if_the_controllers_are_lost_in_the_middle_of_a_move_between_threads`](../crates/testing/sim/tests/scenarios/takeovers/early_outages.rs)
- [`a_guest_goes_on_if_the_controllers_are_lost_seconds_after_a_blackout`](../crates/testing/sim/tests/scenarios/takeovers/early_outages.rs)
- [`the_target_of_a_pending_migration_goes_on_once_its_source_has_left`](../crates/testing/sim/tests/scenarios/takeovers/ready_writers.rs)
- [`test_nor_does_one_that_a_false_reset_has_made_the_driver_give_up_at_once`](../drivers/cinder/tests/test_races.py)

**What the tests do not show.** The missed 10 ms has no test, since tests never assert speed.
