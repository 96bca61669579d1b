# The bugs that are still open
<!-- Finding out whether it is right: the bugs that are still open -->

These are the README's known issues, in its order. Each links to its cause, and the manual says [what a user would see](../docs/reference/known-issues.md). Leads that nobody has confirmed are [listed apart](open-at-0.3.1.md).
Each test asserts the right behaviour, and is marked `should_panic` or `expectedFailure`. Every test with such a mark is here. A fix takes off the mark, the known issue and the row.

**Of these 37 bugs, 5 have no test,** and their rows say so. Nor have the issues of speed and memory, since tests never assert those.

## Lost data and wrong answers

| Bug | Tests |
|---|---|
| [A disk that is exchanged with no error](bugs/returning-disks.md#a-disk-that-is-exchanged-with-no-error) can be written to for up to 5 s, and those writes count as a copy. | [`no_piece_is_acknowledged_that_went_to_another_spindle`](../crates/roles/node/tests/node/returning_disks.rs), [`the_journal_keeps_what_was_destaged_to_another_spindle`](../crates/roles/node/tests/node/returning_disks.rs), [`no_append_is_acknowledged_that_went_to_other_flash`](../crates/roles/node/tests/node/returning_disks.rs), [`a_disk_that_is_exchanged_in_an_instant_is_not_written_to`](../crates/roles/node/tests/node/returning_disks.rs) |
| [One lost row](bugs/summaries-in-one-row.md#what-it-cost-and-what-remains) can take a whole volume of an earlier release, until that has been rewritten. | [`a_summary_of_version_9_that_ends_a_full_extent_gets_repeats`](../crates/roles/decisions/src/background/fragility.rs) |
| Lost blocks cannot return with their node if [0.3.0 has signed their extent](bugs/signed-beside-unsigned-formers.md) meanwhile. | **None** |
| [Some cases beyond the tolerance](bugs/look-alikes.md#wrong-answers) give older bytes or deny a volume. | [`no_older_bytes_are_served_if_the_controllers_state_goes_back_with_all_that`](../crates/testing/sim/tests/scenarios/metadata/look_alikes.rs), [`no_older_bytes_are_served_if_two_holders_of_a_dead_gateway_s_notes_go_back_and_the_third_is_late`](../crates/testing/sim/tests/scenarios/metadata/look_alikes.rs), [`no_older_bytes_are_served_if_two_copies_of_a_write_go_back_and_the_third_is_away_until_it_is_lost`](../crates/testing/sim/tests/scenarios/metadata/look_alikes.rs), [`no_older_bytes_are_served_beside_a_quorum_of_recorders_that_is_forgotten_while_it_runs`](../crates/testing/sim/tests/scenarios/metadata/look_alikes.rs), [`three_blank_nodes_on_an_erased_store_deny_no_volume`](../crates/testing/sim/tests/scenarios/metadata/look_alikes.rs) |
| [A lying node](bugs/unsigned-data.md#what-is-left) can falsify the end of a log that was left open when the cell got credentials. | [`one_node_of_three_does_not_cut_off_the_end_of_an_unsigned_extent`](../crates/logic/core/src/log_end/tests.rs) |
| [Two NVMe hosts with one NQN](bugs/nvme-hosts-take-turns.md#open-two-hosts-with-one-nqn) can both write. | [`two_hosts_with_one_nqn_and_one_identifier_do_not_both_write`](../crates/testing/sim/tests/scenarios/writers/rival_hosts.rs), [`two_hosts_with_one_nqn_and_no_gateway_in_common_do_not_both_write`](../crates/testing/sim/tests/scenarios/writers/rival_hosts.rs) |
| A write can land late if [an NVMe host](nvme.md) repeats it on another path and keeps the first, which a recent Linux never does. | [`writes_do_not_land_if_their_host_has_repeated_them_elsewhere_and_kept_the_path`](../crates/testing/sim/tests/scenarios/writers/nvme.rs) |
| An NBD client that is cut off [looks gone](bugs/cinder-ends-a-waiting-guest.md#a-reset-looked-like-a-hang-up) to `if_unused` if its connection was reset. | [`an_nbd_client_whose_connection_was_reset_as_it_was_cut_off_keeps_its_attachment`](../crates/testing/sim/tests/scenarios/writers/uses.rs) |
| An API request that is given up within 18 s [can land late](bugs/late-unguarded-requests.md), if the network loses the hang-up. | [`test_nor_does_one_that_a_false_reset_has_made_the_driver_give_up_at_once`](../drivers/cinder/tests/test_races.py) |
| Of [two NVMe hosts with one address](bugs/nvme-hosts-take-turns.md#absence-was-taken-for-a-crash), one can take an attachment over once the other has been away for 20 s. | [`an_nvme_host_that_is_away_keeps_its_attachment_from_another_with_its_address`](../crates/testing/sim/tests/scenarios/writers/rival_hosts.rs) |
| [A snapshot that was given up](bugs/given-up-snapshot-lands.md) while it waited for its gateway can be taken after a later change. | [`a_snapshot_that_was_given_up_is_not_taken_after_any_other_change`](../crates/testing/sim/tests/scenarios/commands/guards.rs) |
| An old piece [whose bad sector has recovered](bugs/weak-sectors.md#what-it-cost-and-what-is-left) is dropped unread if its last reading cannot begin within 30 s, as in a full cell. | **None** |

## In an outage of the controllers

| Bug | Tests |
|---|---|
| Writes stop if the outage begins [while a credit is being replaced](bugs/gap-in-credit.md#what-is-left). | [`a_guest_goes_on_if_the_controllers_are_lost_again_while_its_used_credit_is_being_replaced`](../crates/testing/sim/tests/scenarios/takeovers/early_outages.rs) |
| Reads and writes stop if it begins [during a move between threads](bugs/moves-before-an-outage.md). | [`reads_go_on_if_the_controllers_are_lost_in_the_middle_of_a_move_between_threads`](../crates/testing/sim/tests/scenarios/takeovers/early_outages.rs) |
| They also stop if it begins [within 7 s after a blackout](bugs/waits-in-an-outage.md#open-the-first-7-s-after-a-blackout). | [`a_guest_goes_on_if_the_controllers_are_lost_seconds_after_a_blackout`](../crates/testing/sim/tests/scenarios/takeovers/early_outages.rs) |
| The first write of [a migration's target](bugs/look-stops-writes.md#the-target-of-a-pending-migration) waits. | [`the_target_of_a_pending_migration_goes_on_once_its_source_has_left`](../crates/testing/sim/tests/scenarios/takeovers/ready_writers.rs) |
| A guest's first write waits [beside another connection](bugs/look-stops-writes.md#a-newer-connection-that-stays-open), and status does not say so beforehand. | [`a_guest_s_first_write_goes_on_beside_another_connection`](../crates/testing/sim/tests/scenarios/takeovers/outage_waits.rs), [`status_names_a_volume_whose_first_write_would_wait`](../crates/testing/sim/tests/scenarios/takeovers/outage_waits.rs) |
| A client that has lost its connection [cannot even read](bugs/waits-in-an-outage.md#no-safe-fix). | [`an_attachment_s_client_connects_again_to_read`](../crates/testing/sim/tests/scenarios/takeovers/outage_waits.rs) |
| A guest cannot write if [its volume has changed owners](bugs/resting-writer-waits.md) since its last write. | [`a_host_that_has_rested_since_its_gateway_restarted_writes_without_controllers`](../crates/testing/sim/tests/scenarios/gateways/linux_hosts.rs), [`a_host_that_has_rested_since_its_shared_volume_changed_owners_writes_without_controllers`](../crates/testing/sim/tests/scenarios/gateways/linux_hosts.rs) |
| A guest of a shared volume stops writing at [its first overwrite of another's block](bugs/shared-hosts-wait.md#in-an-outage). | [`hosts_of_a_shared_volume_overwrite_each_others_blocks_without_controllers`](../crates/testing/sim/tests/scenarios/gateways/linux_hosts.rs) |

## Other waits and refusals

| Bug | Tests |
|---|---|
| [Too few recorders](bugs/look-alikes.md#the-same-choice-made-the-other-way) can stop a small cell. | [`five_nodes_serve_three_copies_unaided_after_a_blackout_that_destroys_two`](../crates/testing/sim/tests/scenarios/metadata/look_alikes.rs), [`a_new_leader_finishes_a_change_of_recorders_although_the_former_ones_can_no_longer_save`](../crates/testing/sim/tests/scenarios/metadata/changing_recorders.rs) |
| Where [stripes have become useless](bugs/promised-room-was-taken.md#overwrites-of-useless-stripes), overwrites take room that was offered. | [`overwrites_of_useless_stripes_take_no_room_that_was_offered`](../crates/testing/sim/tests/scenarios/space/promised_room.rs) |
| A small cell with very many volumes [offers far less](bugs/many-volumes-lose-offered-room.md) than it can take. | [`many_volumes_are_offered_nine_tenths_of_what_they_can_take`](../crates/testing/sim/tests/scenarios/space/many_volumes.rs) |
| Without multipath, [a command that waits for 30 s](bugs/waiting-write-ends-reads.md#why-a-host-without-multipath-has-no-safe-fix) costs an NVMe host its path. | [`a_waiting_write_does_not_cost_a_host_without_multipath_its_path`](../crates/testing/sim/tests/scenarios/gateways/linux_hosts.rs) |
| Without multipath, [a killed gateway](bugs/eio-without-multipath.md#when-the-gateway-stops) can give an NVMe host EIO, and a reconnect can take 30 s longer. | **None** |
| Hosts without multipath that [connect to a shared volume together](bugs/shared-hosts-wait.md#connecting-together) can be dropped at their first write. | [`thirty_slow_hosts_without_multipath_connect_again_together_to_a_shared_volume`](../crates/testing/sim/tests/scenarios/gateways/linux_hosts.rs), [`a_volume_is_held_until_both_paths_of_an_attachment_have_left_it`](../crates/roles/gateway/src/volume/held_places.rs) |
| Stopping the gateway that owns a shared volume can [disconnect its other writers](bugs/owner-dies-under-a-write.md#why-a-new-owner-closes-older-connections). | [`a_writer_keeps_its_connection_when_the_owner_is_stopped_in_good_order`](../crates/testing/sim/tests/scenarios/writers/sharing.rs) |
| Where a stripe has lost blocks, [a drain can wait](bugs/drains-that-never-end.md#no-node-outside-the-stripe) for another node, or for `weir node rejoin --lose-data`. | [`a_drain_ends_even_if_every_node_that_stays_has_an_old_piece`](../crates/testing/sim/tests/scenarios/redundancy/old_pieces.rs), [`the_word_on_the_very_spindle_that_had_the_absent_piece_ends_a_drain_s_wait`](../crates/testing/sim/tests/scenarios/redundancy/old_pieces.rs) |
| [A disk that is both renamed and late](bugs/renamed-disks.md) can need `weir disk add`. | [`a_late_disk_is_found_at_a_path_that_an_added_one_has_left_even_after_a_restart`](../crates/roles/node/tests/node/late_disks.rs) |
| In an upgrade, status cannot tell whether [etcd has been restarted](bugs/revoked-operator-keeps-etcd.md). | [`the_status_of_an_upgrade_shows_which_release_has_started_etcd`](../crates/weir/tests/real/security/revocation.rs) |
| A volume [whose growth cannot be saved](bugs/growth-shown-after-a-failover.md) takes no new client. | [`a_volume_whose_growth_is_not_saved_takes_a_new_reader`](../crates/testing/sim/tests/scenarios/metadata/unsaved_answers.rs) |
| [A link that turns slow](bugs/repeated-appends.md#abandoned-appends-are-withdrawn) can stall a volume. | [`a_gateway_with_a_slow_link_does_not_waste_its_first_appends`](../crates/testing/sim/tests/scenarios/slowness/overload.rs) |
| [A power cut just after a disk's removal](bugs/guessed-log-end.md#a-power-cut-just-after-a-missing-spindle-was-given-up) can make a volume wait for an operator. | [`giving_up_a_spindle_with_an_open_piece_casts_no_doubt_on_a_copy_that_is_written_just_afterwards`](../crates/roles/node/tests/node/disks.rs) |
| Guests can get ENOSPC if the leader changes [while the nodes of a mass failure return](bugs/early-refusal.md#writes-got-enospc-as-a-partition-healed). | [`a_write_waits_for_the_last_nodes_of_a_mass_failure_after_a_failover_too`](../crates/testing/sim/tests/scenarios/redundancy/endless_waits.rs) |
| Where [a cap takes over 25 s](bugs/capped-commands-never-end.md#two-holes-in-those-fixes) for what NVMe hosts keep outstanding, some commands wait until that load eases. That is new since 0.3.0. | [`a_read_that_its_host_repeats_late_gets_its_turn_at_a_cap`](../crates/testing/sim/tests/scenarios/gateways/linux_hosts.rs) |
| One NVMe command that [needs over 25 s of its cap](bugs/capped-commands-never-end.md#two-holes-in-those-fixes) never ends. | **None** |
| If an NVMe host [disconnects beside a dead path or gateway](bugs/nvme-hosts-take-turns.md#absence-was-taken-for-a-crash), the next host waits for an operator. That is new since 0.3.0. | **None** |
