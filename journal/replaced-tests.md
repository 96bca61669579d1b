# Tests that were replaced or changed since 6ad5a2e
<!-- Finding out whether it is right: each test that was replaced or loosened while the review's bugs were fixed, and whether it is as strict -->

An independent review compared every test of 6ad5a2e with what stands in its place, and ran the old scenarios unchanged on the new code.
No check of an answer or of durability was given up to make a test pass. What was given up is availability: connections that used to be kept, and waits that used to end.
Where that breaks a promise, the old test is now an expected failure.

## Tests that are gone

| Gone | In its place | Verdict |
|---|---|---|
| a peer acknowledges what it has not read but nothing once it has closed | Nothing | What it tested is gone: gateways no longer ask TCP whether a client is there |
| a write conflicts only if another connection has written its bytes since its sequence | `the_record_of_last_writers_agrees_with_one_of_every_byte_and_after_joining_errs_only_towards_refusing` | Stricter: the same rule, against a model |
| a sequence from before what is remembered lets nothing through | `what_is_known_outlasts_an_epoch_only_if_no_other_came_between`, and the test above for joined ranges | As strict |
| nodes that were lost before the term began hold up no grant but one must have spoken | `nodes_whose_loss_a_quorum_has_saved_hold_up_no_grant_but_one_must_have_spoken`, `nodes_whose_loss_no_quorum_has_saved_are_waited_for` | It asserted the bug: a grant on the word of one node of four |
| nodes that do not return from a power cut hold up grants for five minutes and no longer | `nodes_that_do_not_return_from_a_power_cut_hold_up_grants_until_one_is_forgotten` | It asserted the bug |
| a volume with three copies serves within fifteen seconds and loses nothing when the node returns | `a_volume_with_three_copies_serves_once_the_absent_node_is_lost_and_loses_nothing_when_it_returns`, `a_volume_with_three_copies_serves_within_fifteen_seconds_once_the_absent_node_is_forgotten` | As strict on data. The 15 s unaided are an expected failure, P16 |
| a volume with three copies serves within fifteen seconds when every node returns but one disk does not | `a_volume_with_three_copies_serves_when_every_node_returns_but_one_disk_stays_away_for_as_long` | **Weaker**: it allows 32 s even if the disk has no copy. That case has its 15 s again, and the old test is back as an expected failure, P16 |
| a new connection does not overtake a write that is still being received on a shared volume | `a_write_that_is_still_being_received_does_not_land_on_that_of_a_new_connection_to_a_shared_volume` | As strict. The earlier write is dropped instead of awaited, and the bytes are compared |
| a shared volume cannot be attached | `an_attachment_of_a_shared_volume_cannot_be_made_to_end_the_others` | Stricter. It has the old assertion, under a true name |
| a migration's first write ends all older attachments whatever its fencing token | `a_migration_s_first_write_ends_all_older_attachments_unless_it_may_be_stale`, for targets that refuse late writes | It had been dropped, though it still holds for a plain `--migrate`. It is back for those attachments, with all its assertions, and passes |
| a leader that wakes waits for the suspect nodes that its lost successor wrote to | `a_leader_that_wakes_waits_for_the_suspect_nodes_that_its_lost_successor_may_have_written_to` | As strict since 24b3a259. For a while before that it put no acknowledged write at risk |
| an owner that restarted long ago costs a shared volume no connection | `an_owner_that_restarted_long_ago_costs_an_attachment_no_connection` | **Weaker**: the plain URI now loses that connection, and so does a usual attachment. The old test is back as an expected failure, P15, beside `an_owner_that_restarted_long_ago_costs_a_usual_attachment_no_connection` |
| an unconfirmed write does not land if its client outlasts the silence and then gives up unheard | `a_write_does_not_land_if_its_client_outlasts_the_silence_and_then_gives_up_unheard` | As strict. The other writer has an attachment |
| unconfirmed writes of a client that is still there are all answered however many silences they follow | `the_writes_of_an_attachment_are_all_answered_however_many_silences_they_follow` | It asserted the bug: the gateway cannot tell those writes from abandoned ones. It holds only for attachments that accept late writes |
| a client that writes seldom is not checked for ever after another has come and gone | `a_client_that_writes_seldom_is_not_held_up_after_another_has_come_and_gone` | The check is gone. The 200 ms are kept, for bytes that the other has not written |
| a full cell takes every trim of blocks that a snapshot holds (an expected failure) | `a_full_cell_takes_every_trim_of_a_part_of_a_block_that_a_snapshot_holds` | The same test under a true name, and still an expected failure. For a while its name was on a test of whole blocks, which passes |

## Tests that kept their names

Of 64 whose text changed, about half only follow a new field or argument, or assert more.

| Change | Verdict |
|---|---|
| A dozen scenarios of shared volumes use attachments that accept late writes, where they used the plain URI | The assertions are the same. Any other connection that overwrites another's bytes is now closed, which is [the fix](bugs/late-write-on-shared-volume.md) and has its own test |
| Six scenarios open their second connection at another moment | The same, for [volumes that are not shared](bugs/older-connection.md). Those that need a particular race assert that it happened |
| `a_write_held_up_on_the_way_does_not_land_on_one_through_an_older_connection_to_the_same_gateway` lets its client connect again | The bytes are checked as before |
| Three scenarios of old stores connect again and again, instead of once | Stricter: no connection may get an answer |
| Three scenarios of takeovers have a `rebuild_after` of 600 s instead of 5, and one looks for other advice in status | Sound. They are about the wait, which now ends when the node is lost. `a_volume_with_three_copies_on_four_nodes_is_read_after_two_of_their_machines_have_died` has the short time |
| `a_store_that_is_rolled_back_by_less_than_a_heartbeat_serves_no_old_data` lets two nodes hear the controller | Sound: without witnesses its write is no longer acknowledged. It needs no restore now, which is stricter |
| The controller's random histories may wait for a node that came back empty, and `a_node_whose_spindles_are_emptied_is_empty_and_works` adds its blank disks | They asserted the bugs |
| A listing offers no multiple connections | It asserted the bug |
| The fuzzer lets a second restore fail if a counter was forged near its limit | Sound: that refusal is [a fix](bugs/fencing-token-overflow.md) |
| `the_pieces_of_nodes_that_go_or_come_together_are_visited_in_slices`, which is newer than 6ad5a2e, allows status 5% since that samples | **Weaker**, and the price of [a leader that is not deposed](bugs/long-steps.md). It now wants the exact figure once the visit is over, and a new test wants it at once in a small cell |
| The simulated guests accept ENOSPC for some trims | **Weaker.** See [trims of shared blocks](bugs/trims-of-shared-blocks.md). The other case is a cell with fewer failure domains left than copies, where a trim used to hang |
| The history checker no longer excuses a late write whose hang-up was held up | Stricter, but for attachments that accept late writes: see [the rules](../docs/design/abandoned-writes.md) |
| `a_dead_nodes_blocks_that_were_read_only_once_come_back_to_flash_too_if_it_has_room` has a heat that does not halve, and three seeds instead of one | It passed by luck. The counts are halved in turn, once a minute, so one of its single reads could be forgotten before the node died. It still fails if only hot blocks are rewarmed |
| The seeds' trial write to a shared volume comes back to its attachment, instead of making a new one for each try | It has the same 15 s. Seeds 82000504 and 82100257 starved it: a turn is [kept for an attachment](../docs/design/abandoned-writes.md#which-uri-to-use-for-a-shared-volume), so each try gave up its turn, and then waited for that to lapse |

## Tests that the later fixes for disks and witnesses changed

An independent tester judged these from the changes and the code.

| Change | Verdict |
|---|---|
| Several expected failures began to pass, and most got more cases | Stricter |
| Two scenarios of stand-ins took the place of seeds 71100011 and 71400116 | Fair, but narrower. The seeds are back as passing tests, though the workload has changed since |
| `a_stand_in_acknowledges_nothing_that_its_mount_and_the_loss_of_one_node_will_hide` chooses its node | The old one relied on chance placement. The assertions are the same |
| `lose_the_last_extent` and `a_store_that_is_rolled_back_by_less_than_a_heartbeat_serves_no_old_data` forget the absent nodes | As strict. They needed a write that two of seven had witnessed, which was the bug |
| `disks_that_went_back_serve_no_old_data_if_all_other_nodes_had_been_declared_lost` no longer needs its write to be taken | **Weaker in form**, since it passed if nothing was ever answered. It now reads the volume back. The old story is an expected failure, `disks_that_went_back_serve_no_old_data_if_all_other_nodes_had_been_forgotten` |
| `writes_wait_while_too_few_nodes_can_save_their_extent_and_status_says_so` forgets the nodes | **Weaker.** The old case is an expected failure, `writes_go_on_unaided_once_the_nodes_that_they_wait_for_are_lost` |
| `nodes_whose_loss_a_quorum_has_saved_hold_up_no_grant_but_one_must_have_spoken` has eight nodes, not six | **Weaker.** The old case is an expected failure, `nodes_whose_loss_a_quorum_has_saved_hold_up_no_grant_in_a_cell_that_has_shrunk_to_three` |

## The fixes to restores

An independent tester read the changes that these fixes made to earlier tests.

| Change | Verdict |
|---|---|
| The two tests of room and of a disk's drain after a restore give `finish-restore` | **Another claim**: nothing is freed unaided, since later backups need the pieces. They first check that nothing goes without it |
| The audit's trial `backup` gives that command too | It was **weaker**, since the command could hide a leak, and pieces could go early or be kept in silence. Status must now warn of just the bytes that have to be kept, on each node. P22 holds with that exception |
| Four tests of a loss clean their extents instead of encoding them | As strict. The old inputs must now read everything. A stripe that is not found is no longer among them, and gave errors on real processes |
| The node's crash histories skipped every piece whose seal might cut it, from when that was sent | It was **weaker** than it needed to be. A piece that the seal did not reach must be intact again, and one that was cut or put must not be. Only a seal that raced with appends or came at version 8 is left open |
| The tests of cluster names and of a cell that is down | As strict |

Since [no piece goes before a restore is finished](bugs/trying-a-backup.md), the audit's trials `new-store`, `killed-store` and `restored-cell` now finish theirs. That is **weaker**,
as it would hide a piece that leaked before the restore. And `nothing_of_a_stripe_that_was_found_stays_once_its_volume_has_gone` finishes the restore before it deletes the volume.

## The fixes for signed slots, forged frames, revocation and tenants' names

An independent tester read these changes, and did not run them.

| Change | Verdict |
|---|---|
| `one_node_s_word_does_not_cut_off_the_last_append` lost its mark, and called the rule for signed extents | It was **weaker**: it accepted no end at all, and unsigned extents lost their expected failure. It now wants the exact end, and the old test is back as `one_node_s_word_does_not_cut_off_the_end_of_an_extent_from_before_version_9` |
| `a_node_that_serves_false_bytes_does_not_spoil_the_piece_that_is_rebuilt_from_them` asks for a witness | Fair, and its outcome is stricter. It said nothing of 4+1, where [a scrub lost data](bugs/false-piece-believed.md) |
| `a_node_cannot_use_up_the_room_of_another` lost its mark | The same, but loose. It now also wants the exact refusal |
| The tests of the table of extents, and the benchmarks of true size, follow the new key | As strict. Sizes are still measured only without keys |
| Three tests of forged frames were moved, and those of an older revocation list and of another tenant's volume lost their marks | As strict |

## The fixes that followed the testers' finds

Four further testers read these changes, none of which they had written. They did not run them.

| Change | Verdict |
|---|---|
| Five tests of blank disks give `--former-disks-gone` | As strict |
| The harsher seeds | Stricter |
| The test of blocks that were read once, and the seeds' trial write, both above | Fair, but slightly narrower |
| `a_gateway_of_another_cluster_at_a_dead_owners_address_is_not_taken_for_the_owner` has an attachment that accepts late writes | As strict on its own subject. The old test was right, and met P15, which `an_owner_that_restarted_long_ago_costs_a_usual_shared_attachment_no_connection` now shows |
| Two scenarios of an owner's death have attachments that accept late writes | **Weaker**, for the same reason. The old cases are back as expected failures, P15: `a_usual_attachment_keeps_its_connection_when_the_owner_dies_under_its_write`, and `a_usual_attachment_s_write_whose_owner_has_died_under_it_is_repeated_if_that_undoes_nothing`, whose clients connect again before they overwrite each other |
| The audit's `apart` had such attachments for a while | It was **weaker**. It has usual ones again, and reports P15 |
| `an_attachment_that_a_migration_s_first_write_has_ended_never_writes_again` connects its target first again, and the writers' unit tests say that they refuse late writes | As strict |
| `a_repair_waits_while_its_sources_disagree…` stops both gateways | As strict, but nothing has taken the place of its old setting, in which a gateway now finds the liar |
| `nothing_of_a_stripe_that_was_found_stays_once_its_volume_has_gone`, and the three trials of the audit that finish their restores | **Weaker**, as said above |
| The node's crash histories, and the audit's `backup` | Stricter. The latter would not notice pieces that go early |

## Two real tests that failed now and then

| Change | Why |
|---|---|
| The two tests of a backup of a running store accept a loss if an extent that the backup names has gone since, and stop the gateway before they look | They met [an open case of P49](bugs/restore-serves-old-bytes.md#what-is-left-of-p49) when a node was slow, which now has an expected failure. **Weaker** in that case, though every byte is still compared. Otherwise no acceptance is allowed, as before. An independent tester judged that the old tests were not wrong, and that the new ones would miss a bug that dropped such extents often |
| The test of a revoked tenant that has said goodbye gives each of its two writers a cluster | The second ended the first's connection, so it passed only if it looked soon enough. Another tester agreed, and found the new test stricter |

That tester also read the last changes to other tests. Two tests of drains after a restore were wrong to expect a plain `finish-restore` to delete stripes that unknown nodes could complete, and are stricter now.
Two that give `--no-more-nodes` are as strict, but no longer try the plain command. The test of a write that is on its way at an eviction has kept its cases, and has gained some.

## The same two tests, made strict again

| Change | Why |
|---|---|
| The two tests of a backup of a running store allow no acceptance again. Their backup has an open extent with a write, and no empty one | An empty extent together with a deletion is [still open](bugs/restore-serves-old-bytes.md#what-is-left-of-p49), and a slow node can bring a deletion about in any write. Two new tests have the empty extent, write nothing after the backup, and allow no acceptance either |
| `a_term_that_has_been_validated_is_not_reported_again_after_many_starts` lost its mark, and switches version 9 on | The fix needs a field. The old test is kept as `nor_is_it_if_the_journal_has_moved_at_version_8` |
| `a_volume_that_was_last_written_just_before_the_backup_is_read_after_the_restore` lost its mark | It had failed for an empty extent, and not for a merge. `a_volume_of_small_extents_that_was_last_written_just_before_the_backup_is_read_after_the_restore` shows the merge |
| `nor_do_the_last_writes_to_such_a_leaf_hang_the_volume…` accepts no loss in its old case, and has a second with a trim, which does | It had waited for an acceptance that only an empty extent asked for |

## A write that had no headroom

| Change | Why |
|---|---|
| `the_data_of_a_node_whose_disks_are_hidden_is_moved_before_its_next_start` expects its write to be refused on four nodes, and has a second case with five, where it must be taken | Two nodes that are left have no headroom for 2 copies. The write was taken only because [the other two still counted as room](bugs/last-spindle.md). Both cases move and read back everything as before |

## The last fix to empty extents

| Change | Why |
|---|---|
| `after_a_restore_one_restarted_node_does_not_prove_that_an_extent_is_empty` no longer lets two nodes outvote a third, or do without it | It asserted [the bug](bugs/restore-serves-old-bytes.md#two-more-ways-to-make-a-written-extent-look-empty) |
| `the_last_writes_to_a_lost_leaf_do_not_hang_the_volume_while_one_of_their_copies_is_away` accepts a loss where status doubts the end of an empty extent | **Weaker**, as an independent tester judged: Weir now does less. The old test is back as the expected failure `the_last_writes_to_a_lost_leaf_need_no_loss_to_be_accepted` |
| `trying_an_older_backup_does_not_cut_off_the_end_of_a_log` keeps the nodes running through its first restore | **Weaker**, as an independent tester judged. It wanted two restarted nodes to end a log without the third, which [can give older bytes](bugs/restore-serves-old-bytes.md#the-same-for-a-log-that-is-not-empty). Its assertions are the same, and the old test is the expected failure after it. `trying_an_older_backup_does_not_cut_off_the_end_of_a_log_if_its_missing_node_is_then_forgotten` checks the bytes after a blackout |

## The end of version 8

This release runs in no cell of version 8, and every rig now starts at the current version.

| Change | Why |
|---|---|
| Deleted from the directory's scenarios: `a_deletion_of_a_volume_that_was_rolled_back_at_version_8…`, and the four whose names end in `at_version_8` | Their subject is gone: every cell now records its directory, so the comparison of names and the giving up of overdue requests have been deleted. Their twins for later versions stay |
| Deleted from the restores' scenarios: `nor_does_a_backup_of_version_8`, `nor_anything_that_it_encodes_at_version_8`, and `a_gateway_of_version_8_that_starts_beside_an_old_store_accepts_the_right_one` | Such a store or gateway is refused now |
| Deleted: `the_end_of_a_use_leaves_no_trace_in_the_store_before_version_9`, `nor_do_former_stand_ins_acknowledge_that_before_an_upgrade_is_finished` and `former_stand_ins_are_used_on_an_operator_s_word_before_an_upgrade_is_finished` | They were about cells without the records of version 9 |
| Deleted expected failures: `nor_do_full_sets_that_an_operator_has_added_before_an_upgrade_is_finished`, `a_restore_that_has_lost_nothing_needs_no_acceptance_at_version_8` and `nor_is_it_if_the_journal_has_moved_at_version_8` | This release cannot run as they need. The last one's flash can still exist, and costs at most a needless `accept-loss` after a restore |
| `a_node_with_blank_flash_rejoins_by_itself_before_an_upgrade_is_finished` lost its mark, and `so_it_is_after_a_failover_before_an_upgrade_is_finished` became a case of the test before it | Stricter: they pass |
| `a_store_of_version_8_reports_that_its_nodes_have_switched_the_next_on` became `a_backup_from_before_an_upgrade_was_finished_does_not_hide_that_there_is_no_going_back`, and other cases "before an upgrade" go from 9 to 10 | As strict |
| `a_drain_and_a_failover_end_no_doubt_before_an_upgrade_is_finished` has seven nodes | Version 9 doubts both nodes, so on four it rightly refuses the drain |
| The tests of forged frames turn a stopped node's journal into one without a secret, and those of unsigned extents write without checked jobs | As strict. No rig writes version 8 any more |
| Three tests of the node count a receipt in an append's time and bytes, and expect the fields of version 9 | They had run only a journal that no new cell uses |
| `neither_of_two_volumes_that_share_a_name_is_served_before_a_directory_has_checked_them` lets each cell stand alone for a while | As strict. That is how names come to be unchecked now |
| `a_full_file_system_stops_writes_until_there_is_room` writes to each spindle | It had passed only because every spindle happened to get a write. A full spindle fails alone, like one that is read-only |
| `a_page_that_is_torn_while_an_overfull_journal_has_no_copy_loses_no_slot` compares a damaged piece with a run that has no tear | With the current journal, the tables that one seed puts back cost the piece its last slot by themselves. The torn page's slots were all there |
| `a_node_that_is_slow_to_take_a_long_tail_is_not_waited_for_at_each_part_of_it` picks a rogue that has no part in the full extent | It had depended on the draw of a placement. A rogue that denies acknowledged slots makes the volume wait for an operator, as the manual says |
## Lost pages of the map

| Change | Why |
|---|---|
| `a_trim_whose_leaf_has_been_cleaned_since_the_backup_costs_only_the_blocks_of_that_leaf` wants zeros from two trimmed blocks, where it wanted errors | A trim now [mends the blocks of a lost leaf](lost-slots.md), and zeros are what the guest left there |
| `later_writes_to_a_lost_leaf_hang_no_takeover_once_the_acceptance_is_used_up` wants zeros from a trimmed block, and the error from one that was not trimmed | The same |
## Restores, in version 10

A backup that the nodes cannot bring up to date now puts every volume in doubt: see [the entry](bugs/restore-in-silence.md).

| Gone or changed | In its place | Verdict |
|---|---|---|
| The scenarios of found stripes, and the node's tests of provenances and of its account of deletions | Nothing | What they tested is gone. The two of drains and the three of a lost checkpoint are in `doubted_restores.rs` |
| writes beyond the size in the backup are kept for their volume and hide in no snapshot | `writes_beyond_the_size_in_the_backup_are_lost_with_the_rest_and_show_in_no_space_that_is_gained` | Those writes are part of the loss that has been accepted. As strict about where they may show |
| trying an older backup does not cut off the end of a log, and its expected failure after a blackout | `trying_an_older_backup_waits_for_a_missing_copy_of_a_log_and_does_not_cut_off_its_end` | As strict on data. **Weaker** on availability: it waits for the node even without a blackout |
| writes whose open extent has been encoded since the backup do not read as older bytes | The same, without the read of those writes after the acceptance | That read needed a found stripe |
| The tests that read from an old backup | The same, after `accept-loss` | They asserted the bug: an answer from a store that might lack writes |
| the last writes to a lost leaf do not hang the volume while one of their copies is away | The same, once that node is back | **Weaker** on availability, for the same wait |

## Limits, and data without signatures

| Change | Why |
|---|---|
| Seven expected failures of P15 became three tests in `sharing.rs`. Two of P16, three of P52 and three of P20 lost their marks and have new names | These are limits now. Each test asserts the wait or the refusal, that nothing is lost, and that all goes on afterwards. All but those of P15 also assert that Weir says why |
| `a_false_copy_from_before_version_9_is_read_around` and `a_degraded_stripe_from_before_version_9_is_repaired…` became tests in `unsigned_data.rs` | The first passes once the data has been rewritten. The second asserts the wait, its reason and its end |
| Deleted the expected failure `one_node_s_word_does_not_cut_off_the_end_of_an_extent_from_before_version_9` | No such extent is open any more. One that was opened without credentials is a limit |

## Recorders

| Change | Why |
|---|---|
| The tests in `rollbacks.rs`, `wrong_store.rs` and `confirmed_changes.rs` that expect an old store to be refused now run in both versions | Version 9 asserts what it did. Version 10 must recover the store, and every answer is checked as before |
| `status_does_not_advise_forgetting…`, `status_says_what_to_do_when_too_few…`, `a_quorum_member_that_is_cordoned…` and `a_volume_that_must_wait_for_dead_nodes…` run only at version 9 | They are about the refusal, the rollback quorum and a wait that version 10 does not have |
| `forgetting_a_node_that_never_returns_ends_the_wait` forgets all four nodes, and `an_acknowledged_write_survives_a_blackout_on_any_one_of_its_copies` dismisses the copies of the two that it destroys | **Weaker** on availability. A silent or blank recorder is no longer excused |
| `a_volume_waits_and_says_for_which_node_unless_two_copies_are_intact` has six nodes for 3 copies | With five, the whole cell now waits, for the same reason |
| `once_those_nodes_are_lost_writes_are_refused_and_reads_go_on…` cuts off three of five and five of seven only at version 9, and has two new cases | **Weaker** on availability. A quorum that is cut off could be serving another store, so reads stop |
| `a_takeover_with_too_few_nodes_to_write_on_goes_on_when_the_copy_that_it_missed_returns` expects the recorders' warning | That names the same node, and comes first |
| `writes_wait_while_too_few_nodes_can_save…` lets a second pass after each node is forgotten | The command used to take that long. The last one leaves too few domains for any write |
| Two helpers of the restore tests wait before the restore | They give up the copies, and so rely on versions that nodes now learn only by heartbeats |
| The expected failures of M9, and of M3's wait after a failover, lost their marks | They pass |
## Twin frames

| Gone or changed | In its place | Verdict |
|---|---|---|
| `a_copy_is_not_intact_whichever_sector_of_its_last_acknowledged_append_has_rotted`, for the very last commit | The same before `upgrade finish`. After it, `the_last_small_append_survives_damage_to_any_sector_of_its_frame_or_its_twin` | Stricter: the slot must come back |
| The tests in `damage.rs` that spoil every copy of a frame | They spoil those in the journal, and leave the twin | As strict: they left the receipt too |
| The same test with a torn receipt | It spoils both receipts and both twins | As strict |
| A lone append costs three pages, and a probe waits twice for flash | Four pages, and once | They state the design |
## Only a command changes a node's disks

| Change | Why |
|---|---|
| The scenarios in `disks/stand_ins.rs` and `disks/unmounted_nodes.rs` are replaced by `blank_disks.rs` and `blank_nodes.rs` | They asserted when a blank disk is taken unasked, and [none is now](disks-by-command.md). Those about late mounts asserted that nothing acknowledged is hidden. The new ones also assert that nothing is written beneath a mount |
| In the simulator, a node that was destroyed or set back gets `node rejoin` when it is started | It is the operator's step now |
| The node's tests of hidden disks assert a report, and that no disk is added over them. They no longer assert a drain | **Weaker:** Weir does less. `disks_that_are_hidden_under_running_nodes_are_reported_and_waited_for_after_a_restart` checks that nothing is lost |
| `writes_go_on_while_the_paths_of_spindles_are_away` replaces two tests in which they waited, and the test of a last spindle has lost its case of one that is astray | Such a spindle stays in service |
| The node's tests of spare flash and of a new disk in the flags assert that nothing is formatted | They asserted that a start formats blank disks |
| `a_mark_that_one_node_has_forged_loses_no_block` has each of the three nodes forge in turn. None may cost a block, and one at least must be noticed | It relied on the draw to have the salvage read the forged copy |
| The test of a blackout that empties one flash device gives `node rejoin` | It asserted that no command is needed |
| `a_store_that_is_rolled_back_by_less_than_a_heartbeat_serves_no_old_data` keeps one home of the first extent and one other node, where it kept `n0` and `n1` | It forgets all the rest, and so relied on the draw not to give up both copies |
| The seven expected failures of P49, and the one of M12 | The same scenes in `caught_up_restores.rs`, which pass | Stricter. M12's now needs no acceptance, and checks the latest write too |
| an emptied, or rolled back, store is refused and deletes nothing | `an_erased_or_older_embedded_store_is_rebuilt_by_weir_up` | Stricter: nothing is served early or rebuilt, as before, and all is back without the right store |
| The four real tests that a backup brings back what it knew | `a_restored_backup_is_brought_up_to_date_from_the_nodes` | Stricter: it also brings back what it did not know |
| `finish-restore` is refused in a cell that was never restored | It succeeds, and does nothing | A backup that has caught up leaves no trace, and the last release's manual says to give that command |
| directories with different stores give no name out twice | It first creates a volume | As strict. It assumed that the first directory had reached the cells, which now waits for their nodes |
| a directory takes an empty store for a cell that is gone | It first dismisses the former cell | Stricter: until then the cell's names must not be given out |
| The audit's checks that a restore ends attachments, and keeps a later volume's pieces unrecorded | Both are back | They asserted the loss |

## With the handling of late nodes

`a_takeover_that_interrupts_another_cuts_off_nothing_that_its_checkpoint_needs` kills the first successor at each millisecond from 100 ms on, where it began at 300. A takeover now gives a silent copy 100 ms,
so it had ended before the first kill. The test still asserts that one kill fell between the checkpoint and the seal.

## When the parts came together

| Test | Change | Verdict |
|---|---|---|
| `a_clone_is_flattened_in_the_end`, `a_small_full_cell_with_clones_takes_every_trim` | They were expected to fail, and must now pass | Neither bug was fixed. New faults made each seed another run, and one of them took 10,000 runs to find. Both stay known issues, with no test that shows them |
| `a_block_device_whose_link_is_changed_is_drained_and_then_replaced` | It waits for the warning, and the operator orders the drain | Weaker, since [only a command changes disks](disks-by-command.md#what-was-given-up) |
| `the_drain_of_a_disk_with_pieces_from_after_the_backup_ends_once_the_restore_is_finished` | The backup waits until the cell has recorders | As strict. One that was taken in the cell's first 0.1 s probably named none, and `--without` then went on waiting for the nodes |
| `nodes_whose_disks_are_blank_in_part_take_those_on_one_command_and_not_before` | After the nodes have rejoined, the operator dismisses their lost copies of the metadata if status asks for that | Weaker on availability, and the same for data. It passed while rejoining gave up those copies, which let a small cell serve older bytes |
## Arranging leaves a snapshot's blocks

These tests came with 8c4ff347, and relied on copying that was [taken out](layout.md#snapshots).

| Test | Change |
|---|---|
| no more is copied out of snapshots than has been overwritten | Gone, with the credit that it tested |
| a few overwrites copy no more than their own size out of a snapshot | Now `scattered_blocks_that_a_snapshot_keeps_are_not_copied`: the same workload must copy nothing |
| a scattered volume is put in order though a snapshot keeps it and so is the next snapshot | **Narrower**: in `a_scattered_volume_is_put_in_order_and_so_is_the_next_snapshot`, the first snapshot precedes the overwrites. The assertions are the same |
| `writes_trims_snapshots_and_crashes_at_any_step_of_arranging_lose_and_revive_nothing` | **Narrower** in the same way, so the snapshot that it deletes no longer holds the blocks that are being moved |

## When M3 became limits

The verdicts on these are [below](#verdicts-on-the-changes-since-42cb0612).

| Expected failure | Its replacement asserts |
|---|---|
| `a_cell_of_five_serves_no_old_data_of_three_copies_if_two_nodes_have_gone_back_and_one_is_late`, `disks_that_went_back_serve_no_old_data_if_all_other_nodes_had_been_forgotten` | After the same faults, no old data is served if the late node is in time. Otherwise the cell serves, and stops when that node returns |
| `a_cell_of_three_serves_unaided_after_a_blackout_that_a_node_without_data_does_not_survive` | It waits, status names the node, and it serves when that returns |
| `nodes_whose_loss_a_quorum_has_saved_hold_up_no_grant_in_a_cell_that_has_shrunk_to_three` | The grant waits |
| `three_copies_are_written_at_once_while_three_of_seven_nodes_are_silent`, `writes_go_on_unaided_once_the_nodes_that_they_wait_for_are_lost` | The write waits, status names the nodes, and it is done when one returns. The nodes now lose power, where they were cut off |
| `blank_nodes_that_joined_an_erased_store_rejoin_the_recovered_one` | The same, and that they come up after `node rejoin`. Its controllers now lose their disks too, or no blank node would join |

The random seeds now excuse an I/O error if rot and lost nodes together exceed the policy, which is **weaker** in just that case. The unit test of the quorums expects reads without one of three domains, and no longer without two.

## With short leases

`a_gateway_that_cannot_prove_its_predecessor_dead_waits_for_the_lease` wants a wait of over 2 s, where it wanted 5. That is the whole lease now.

## Verdicts on the changes since 21f389c9

An independent review read every changed or deleted part of the tests, the models, and the simulator's checkers and nemesis, up to 1fcdbbd0. It ran none of them.
Of the three deleted files of scenarios, and of unit tests inside source files, it compared only the names. **No check of an answer or of durability has been loosened.** What was given up is availability, and the reach of the seeds.

| Section | Verdict |
|---|---|
| The end of version 8 | Fair. The test of a torn page is narrower, since it now excuses a damaged piece in any seed. But it does so only if a run without the tear loses just as much |
| Lost pages of the map | Fair, and stricter: a block that was not trimmed must still give its error |
| Restores, in version 10 | As its table says. The two waits are weaker, and follow from the design |
| Limits, and data without signatures | Stricter than the expected failures, which stopped at their first assertion |
| Recorders | The two rows that say so are **weaker**, and so is the test that went from five nodes to six. In 0.2.0, five nodes with 3 copies came back unaided from a blackout that destroyed two. Now they need an operator. That is known issue M3, but the old cases were not kept as expected failures |
| Twin frames | As strict or stricter |
| Only a command changes a node's disks | Fair, except for the simulator's rejoining, below. The test of a forged mark is stricter on data, and as strict on the warning |
| The two seeds of P20 that now pass | **Weaker.** Two open bugs have no test that shows them |
| The dismissals in the test of nodes that are blank in part | **Weaker** on availability, as its row says, and for a good reason |
| Arranging leaves a snapshot's blocks | Fair. What the tests no longer cover is no longer done |

These changes had not been listed.

| Change | Verdict |
|---|---|
| The simulator gives `node rejoin --overwrite` to every node that it sets back, and adds `--lose-data` for one that it destroys | **Weaker.** No seed shows any longer that older disks rejoin by themselves, or that the plain command suffices within tolerance. The audit had done the former too. It now gives the plain command, and only for blank disks |
| The nemesis lets no erased store overlap with harmed disks, and an older one only with six failure domains, or ten for 3 copies | Narrower than P63. **It steps around a bug,** which [the audit then met](promise-check.md#an-erased-store-and-a-blank-node) |
| Every seed has an operator who gives `metadata dismiss` whenever the cell waits for a recorder | **Weaker.** It acts in cells of any size, so a needless wait for a blank recorder would pass. The audit's `blackout` and `last-copy` give no such command, on ten and eight nodes |
| `a_repair_begins_again_after_the_node_that_was_to_check_it_has_restarted` | It passes without its fix, as [its entry](lost-slots.md) says, and so guards nothing |
| `an_owner_that_is_waiting_for_an_extent_gets_none_from_an_old_store` watches for 3 s, not 10, where the store is then recovered | Fair. Version 9 keeps its 10 s |
| `cold_data_becomes_stripes_that_survive_the_loss_of_two_nodes` has nine nodes, not eight | Fair. On eight, its stripes now become copies before the second loss |
| The real test of tiering reads 64 KiB, not 4 | Fair. Small reads now stop at the gateway's memory |
| `a_takeover_that_interrupts_another_cuts_off_nothing_that_its_checkpoint_needs` begins its sweep at 100 ms, not 300 | As strict. The takeover waits that much less, and the test still asserts that it has hit the window |
| The test of reading ahead of large requests has other paces | It states the new design |
| Refusals are matched by their codes, not by their words | As strict |

## Summaries, bitmaps and the limits of a full cell

| Test | Change | Verdict |
|---|---|---|
| `a_lost_summary_of_a_closed_volume_costs_no_block`, an expected failure | `a_bad_sector_in_the_summary_of_a_closed_volume_or_a_snapshot_costs_no_block`, and a test that the volume returns with the node if every repeat is lost | The old one damaged every slot with a summary, which was then one. The new one damages two neighbours, and adds snapshots and signatures |
| `a_lost_bitmap_does_not_stop_the_repair_of_a_squeezed_extent`, an expected failure | `a_squeezed_extent_is_read_and_repaired_whole_if_either_end_has_lost_the_bitmap`. The old one stays for version 9 | Stricter: it also reads, scrubs and loses another node |
| `a_mark_that_one_node_has_forged_loses_no_block` | It runs four seeds, not one | Stricter on data, and weaker on the warning. In the one seed, no salvage happened to read the forged copy any more |
| `a_full_cell_takes_trims_of_shared_blocks_after_a_loss_that_leaves_it_little_but_its_headroom`, an expected failure | `trims_of_shared_blocks_give_way_to_overwrites_and_other_trims_when_a_loss_has_taken_their_room` | It is a limit now. The test asserts the refusal, and that all else goes on |
| The two tests of overwrites at random places of a full cell | Overwrites get 15 s, not 75 | Stricter. The expected failure had begun to pass by chance |
| The end of a seed with snapshots | A clone need not be flat if status offers no space and warns that the flattening waits | Weaker only where the stated limit applies. Seed 1 of `--signed-late` at fd251637 had 3 copies on four nodes, of which the two of 32 MiB bound the cell. It had 64 KB left for new data, though no node was over half full |
| `a_scrub_has_the_piece_with_a_false_bitmap_rebuilt` | It forges only the bitmaps of extents that had 256 slots | It had come to forge a small extent too, in all its copies in turn. That one is no stripe, and **a scrub did not find its false copies** |

## Recipes

| Test | Change | Verdict |
|---|---|---|
| `every_example_works_and_an_incremental_backup_is_small_and_restores` | Its backups moved with their scripts, to `without_tls_a_sparse_gibibyte_is_backed_up_and_restored_with_the_settings_that_the_page_gives`. The rest is `every_example_works` | The same writes and limit, but the volume has not been rolled back first. A second test has TLS, the backup role and growth |
## Verdicts on the changes since 42cb0612

An independent review read every changed or deleted part of the tests and of the simulator up to ccd50eb1, and 7af49152 too. Of new tests it read only those that replace others.
**It found two tests that asserted less than their names said, and one of them hid a wrong answer.** Most other changes only follow a new field or path.

| Change | What the review found | What it did |
|---|---|---|
| The two M3 tests of older bytes became a limit | Fair as a limit, since each case has one failure more than its policy survives. But they were **weaker** than their words. "The cell stops" was only a warning in status, and the half with a timely node passed if nothing was served at all | Both are asserted now. That showed that since ccd50eb1 a connected client read the older bytes without end, after the rollback had been exposed. b7335da0 mends that |
| The two M3 tests of writes that wait | **Narrower:** the nodes lost power where they had been cut off, and no reason was given | The test does both now, and passes |
| The other M3 tests, and that of blank nodes | Fair, and stricter than the expected failures. What they give up is availability, and the manual lists it | |
| `a_scrub_has_the_piece_with_a_false_bitmap_rebuilt` forges only stripes | As strict as it had been. But its author is right: **a scrub does not find a signed copy that is false and has the right checksum.** The code of 21f389c9 compares only stripes too. No false byte is served, but the loss of the other of 2 copies then costs the blocks. The design says only that a scrub checks checksums and parity, whereas P27 says that it finds damaged data | f5bde3e6 has since had squeezed extents compared, and the test forges all bitmaps again. For other copies it is a known issue, with the expected failure `a_scrub_has_a_false_copy_with_signatures_rebuilt` |
| `wait_until_flat_or_full` | **Weaker,** and it follows a stated limit. The warning of any other clone would do. It believes status that the cell is full, and ends at the first moment at which that says so | The warning must name this volume. The rest stays |
| `nemesis/absences.rs` excuses I/O errors | **Weaker, in more than "just that case".** One lost node and one harmed node excused every I/O error from the first flipped bit until the cell had settled, even an error from before the loss. No wrong byte is excused, and every block must be read again | A node counts only if it was lost before the first error. Still excused are errors of volumes that have nothing on those nodes or have more copies, errors after the node's return, and a loss that Weir declared wrongly |
| The tests of revocation wait for etcd's copy of the list | Fair. The copy is made within 0.2 s, P56 allows a second, and tests do not assert speed. The test of an older list is stricter, since it adds a restart. No test kills the process that keeps the copy, and nothing starts that again before etcd restarts | |
| The forged mark, in four seeds | Fair. One of twelve runs must notice the forgery, where it was one of three | |
| Summaries and bitmaps | Stricter. The case of the old test, in which every repeat is lost, now has the volume wait for the node | |
| Trims of shared blocks after a loss became a limit | The test is strict, but **the promise is narrower:** P20 had excepted only overwrites | |
| Overwrites of a full cell get 15 s | Stricter | |
| The wait for a lease is over 2 s | Fair. It wants the whole lease, where it had allowed a second less | |
| 7af49152 | As its rows say. The test of the backup also gives `metadata recover` first, which only waits | |
| The unit test of the quorums, with three domains | **Weaker** on availability, and needed, since two of three could serve a second store | |
| A write that is too long gets EINVAL, and a cap is lifted by `--ops none` | Not listed before. Both follow changes of the product, and are as strict | |

## A cap is no longer latency

`slow_writes_tell_a_cap_from_slow_flash_and_from_a_slow_network` wanted the wait for a cap among the cell's slow writes, which now leave it out on purpose.
`slow_writes_tell_a_queue_from_slow_flash_and_from_a_slow_network_and_leave_out_a_cap` asserts that it is left out, and gets the stage `queue` from a wait for a new extent.

`a_cluster_on_block_devices_has_a_disk_fail_and_replaced_under_load` gave `disk remove` once. That is rightly refused while only the disk's writes have failed and it still has pieces, which happened in one of four runs. The test now repeats the command on that refusal alone.

The same review then read the changes from ccd50eb1 to befb284a, and ran none of them. No check of an answer has been loosened.

| Change | Verdict |
|---|---|
| The test of slow writes leaves out a cap | As strict. It follows a change that the manual states, and still wants the stage `queue`. This test does not check that `weir top` includes the cap |
| `disk remove` of a dying disk is repeated | Fair for the data: only one refusal is let pass, and the removal must still succeed. **Weaker** in time, since a disk that Weir was slow to find dead would now pass |
| The backup moved to the recipes | As strict in its writes, its limit and its comparison. A backup just after a rollback is no longer made there, and the test no longer asserts that no snapshot is left |
| `a_gateway_that_cannot_prove_its_predecessor_dead_waits_for_the_lease` | Fair, as above, but it times only one seed. That a successor waits out the recorders' lease is shown by `a_successor_waits_out_what_the_recorders_have_given_to_an_owner_that_is_cut_off_from_the_controllers` |
| The nemesis gives no node a wrong name and late disks at once (6a846ac8) | **Narrower,** for a good reason: such a node is a new one to Weir, as the manual says. But no seed now shows that nothing is lost when its own disks then appear, and no scenario was added for that |
| The unit tests of the cleaner's pace and of the write buffer have other numbers | Not listed before. They state the new constants. A writer is now slowed only from a greater crowding |

## A hedge is not a block that has missed flash

`hot_blocks_reach_flash_although_repair_overtakes_their_rewarming` wanted no miss on any node, and began to get one. A trace showed 201 reads: all 200 blocks came from flash, and the miss was an immediate hedge.
The gateway counted only two reads of one block, so it asked the second copy too, which is on a spindle by design. That block's extent had no piece on the dead node.
We first suspected the replacement of a shard when the metadata's copy grows, which lost no slot in that run, and then a background read, which is not counted.

| In its place | |
|---|---|
| `hot_blocks_take_one_read_of_flash_each_although_repair_overtakes_their_rewarming` | It has four more rounds of reads beforehand, after which nothing is hedged. It wants no miss, as before, and also exactly 200 hits |
| `warm_blocks_reach_flash_although_repair_overtakes_their_rewarming` | It has the old workload, and wants at least 200 hits, nothing promoted and nothing decoded. It allows misses that promote nothing, as those of hedges do |

Both keep the seed and the faults, and both fail with 168 hits if rewarming does not follow repairs.

An independent review found, by reading alone, that the old test was wrong to count a hedge as a miss, and that the first new test is stricter, though on hotter blocks.
The second is **slightly weaker** on the old workload: a real miss passes if it promotes nothing and a hedge or a read of the map makes up the 200 hits.

| Seeds 1 to 12, one run each | |
|---|---|
| The old workload | Every seed hedges. Eight miss only by their hedges, three do not miss, and seed 6 has two real misses |
| Four more rounds | No seed hedges. Eleven have 200 hits and no miss, and seed 6 has one real miss |
| The old workload, if rewarming does not follow repairs | 32 to 104 real misses |

We did not trace seed 6 to its cause. It also reads pages of the map, so the block may lie beyond the excerpts, which [wide-volumes.md](wide-volumes.md) lists as not rewarmed.

## Snapshots and a late spindle

`weir-sim seed 43 --snapshots` failed at 8731cd6b, with an I/O error on a snapshot. Bits had been flipped on n8, a spindle of n7 had died, and n6 ran without one of its own. That is three failures, and the volume's 2+2 stripes survive two.
[The promises](../docs/reference/promises.md) allow errors then. The seeds excuse them for a volume, but not for a snapshot.

| Change | Verdict |
|---|---|
| In runs with snapshots, a late spindle returns at once if bits have been flipped and as many other failure domains are harmed as the policy survives | No check and no seed has changed. **The faults are narrower:** those runs no longer have that third failure, and the runs without snapshots still do. The other way was to excuse errors of snapshots too, which would have loosened a check |

An independent review found, by reading alone, that the old runs were wrong to allow no error after three failures, and that every check is as strict as before.
The faults are **narrower** than the promise needs: the spindle returns even if no stripe has all three failures, and these runs no longer show that a snapshot gives no wrong byte in that state.

## Long reads during cleaning

`the_longest_reads_of_a_scattered_volume_succeed_while_it_is_being_cleaned` failed after f3f78353. Every read was right. What failed was its last check, that the status's `cleaned_bytes` had grown.
That check was wrong. The status lags behind the gateway, so it passed on blocks that had been moved before the reads began. The reads take about a second, and their overwrites make too little garbage for another round of cleaning.
We logged each of the cleaner's moves, and switched off the three latest changes to the product, singly and together.

| The old test, one run each | Blocks moved during the reads | Moved before, and not yet in the status | Growth of the status |
|---|---|---|---|
| With all three changes, or without 711de3e7, or without 38400497 | 0 | 0 | 0, so it fails |
| Without f3f78353, or without all three | 0 | 107 | 107, so it passes |

With seeds 1 to 8, the old test never had a block moved during its reads, and yet its check held in six. Our guess that reads starve the cleaner was wrong: it moves blocks under the third round of reads.

| In its place | Verdict |
|---|---|
| `the_longest_reads_of_a_scattered_volume_succeed_until_a_mebibyte_has_been_cleaned_under_them` | Stricter. It has the same seed, cluster, reads, overwrites and check of every byte. **It repeats the reads and overwrites**, first for 2 s so that the status catches up, and then until another MiB has been cleaned. All rounds together have the 300 s that one had |

It passes with seeds 1 to 8, one run each, in three or four rounds, with 1,457 to 2,551 blocks moved during the reads.

An independent review found, by reading alone, that the old check was wrong, since a lagging counter could satisfy it with nothing cleaned during the reads.
The new test is stricter: it keeps every check of the bytes and the 300 s, and wants a MiB cleaned after the status has caught up.

## Two more expected failures

| Change | Verdict |
|---|---|
| `a_disk_can_be_given_up_beside_an_open_copy_whose_spindle_was_late` is new, as L3 (b51d1036) | An independent review found, by reading alone, that no test was replaced or loosened. The new one asserts the right behaviour and expects only that refusal, and its passing companion covers a timely spindle and a new term |
| `a_hot_block_keeps_its_heat_when_a_gateway_that_never_saw_it_read_rewrites_it` is marked, as F1 (8a46ab99) | An independent review found, by reading alone, that the old test was right, and that [the bug](bugs/writes-evict-hot-blocks.md) is in the product and is disclosed. The marked test is **weaker:** seeds 0 to 15 must still pass, but 17 to 31 no longer run, which a separate test for seed 16 would have avoided. All 32 now run again before it asserts, which showed that seed 30 fails too |

## Readers of snapshots, and refits

The [verdicts](#verdicts-on-the-changes-since-9ec14322) on this section and the next three are below.

| Old | New | Why |
|---|---|---|
| In random seeds, any I/O error from a snapshot failed the run | It is judged [as a volume's is](simulator.md): excused only if rot and lost nodes exceeded the policy, and every block must be read right afterwards | Seeds 81070000 and 81070241 with `--snapshots` at 9ec14322 each had a rotten piece beside a lost node, under a policy that survives one failure. The error is then promised. The rule had been made for volumes only |
| `what_version_9_has_squeezed_is_salvaged_without_a_twin` let gateways run | They are stopped until the salvage is over. It then also checks the refit, and the block's return | A refit would have added the twin first |
| The controller's tests of squeezing sent bitmaps without twins | They send twins, as gateways do, and expect one more slot | A refit followed each squeeze |

## An owner with credit does not wait

`an_owner_that_is_waiting_for_an_extent_gets_none_from_an_old_store` took the controller away, and asserted that a write waits. With [credit](credit.md) that write is rightly acknowledged.
Its cases of version 10 now run on nodes of 4 MiB, which are too small for credit, and every assertion, time and seed is as it was.
`writes_go_on_while_an_erased_or_old_store_is_recovered` covers the owner that has credit.

## The node in maintenance must hold data

`a_node_in_maintenance_is_not_rebuilt_until_its_time_is_up` killed n0, waited until it held nothing of a volume with two copies, and then expected it to be suspect. In one run of ten on a busy machine it was still up.
The gateway had found n0 late for most of the time in which that volume was written, and the wait ended before n0 was even missed, so it can have held none of the volume.
The test now takes the node that holds the most of both volumes, and asserts that it holds some. Every other assertion and time is as it was.

## After copies were compared, and credit was given

- `copies_have_no_parity_to_check` asserted that a node refuses to check copies, which it now does. `copies_that_differ_with_good_checksums_are_found` replaces it.
- `a_node_cannot_have_the_controller_delete_the_pieces_of_other_nodes` failed in 3 of 12 runs, because its rogue had guessed no piece at all: a credit had taken thousands of identifiers just after the rogue's own.
  It now waits for that credit before it writes. Its assertions are the same.

## Verdicts on the changes since 9ec14322

An independent review read every change to an existing test, and to the simulator's checks and faults, from 9ec14322 to 9ec143b3. It judged by reading alone.
It found **one check that is weaker and one test that is narrower,** each for a sound reason. No test was removed without a successor, and no seed or time limit was eased.

| Change | Verdict |
|---|---|
| A snapshot's I/O error is judged as a volume's is | **Weaker,** but the old check asked for more than is promised. An error still fails the run unless bits were flipped and more domains failed than the policy survives, and a wrong byte always does. The rule counts failures in the whole cell, not in one extent, and judges only the first error. [The early return of a late spindle](#snapshots-and-a-late-spindle) was chosen to avoid this, so it is now needless, and its comment is out of date |
| `an_owner_that_is_waiting_for_an_extent_gets_none_from_an_old_store` has nodes of 4 MiB in version 10 | The old test was wrong for an owner with credit, and the assertions are the same. It is **narrower:** its companion has 3 seeds where this has 24, and never puts the right store back. [A trial on real processes](promise-check.md#writes-on-credit) did put it back, and lost nothing |
| `a_lost_bitmap_of_version_9_does_not_stop_the_repair_of_its_extent` waits for the refit, and is no longer marked | It now also reads the snapshot, with and without signatures. **The bug is mended only from the refit on.** A bitmap that is lost before then still costs its extent, as status and the documents say |
| `what_version_9_has_squeezed_is_salvaged_without_a_twin` | As strict, with three more checks. No gateway runs during its salvage any more |
| The controller's tests of squeezing | As strict, since the lengths are still exact |
| `a_disk_can_be_given_up_beside_an_open_copy_whose_spindle_was_late` is no longer marked, and its node reports that it kept its tail | As strict. A new test demands the refusal where the node does not report that |
| Four more tests lost their marks: of a false copy, a hot block's heat, one block in each leaf, and seed 2086 | Stricter, with the same bodies. The last was renamed |
| `a_very_small_full_cell_with_clones_and_a_node_away_takes_overwrites_in_any_timing` is new and marked | It is a known issue. It expects only "pace", so any panic that mentions space satisfies it, and the timings after the first failure do not run |
| Four more tests are new and marked, as S1 to S4, the last just after 9ec143b3 | They replace nothing, and each is a known issue. Those of S2 and S4 rest on one seed each, so any shift of timing can make them fail |
| `a_node_in_maintenance_is_not_rebuilt_until_its_time_is_up` | Stricter. The old one could pass its wait with nothing rebuilt |
| `copies_have_no_parity_to_check` | It asserted a refusal that was given up on purpose. Its successor is stricter |
| `a_node_cannot_have_the_controller_delete_the_pieces_of_other_nodes` | As strict. It still fails if the rogue guesses no piece |
| `nvme_is_served_only_to_the_networks_that_are_named` no longer expects `--nvme` without `--nvme-from` to be refused | This had not been recorded. Such a gateway now serves only TLS, and a new test shows that it answers no plain host. The pair is as strict |
| The test of how far a stream is read ahead expects 95 MiB, not 96 | This had not been recorded. It is still exact, and is no fault test |
| `a_smaller_reservation_gives_about_that_much_and_leaves_the_room_of_the_next`, `no_key_or_token_is_on_any_node_s_disks`, and the package's test | Stricter, with 24 seeds for one, one more secret, and two more assertions |
| `LateTrial` starts its volumes a fraction of one request's interval apart | Its rates, its window and its tests' limits are the same |
| The nemesis, the controller's rig and the directory's tests were split, and three tests of witnesses were renamed | No fault and no assertion changed. The rig's nodes also answer the fence of a notebook |

## Errors beyond the policy, and rejoins that are not saved

[The seeds](bugs/rare-seeds.md) are described elsewhere. [The verdicts](#verdicts-on-the-changes-since-9cdf7740) are below.

| Test | Change |
|---|---|
| The check of `--beyond` | A page counts as replaced only if a newer one has also been stored for that version. A slot of pages counts as lost if its only copy lay on a dead node in the rotten block's row. It is stricter in one way: it now also notes the pages of the snapshot and of the last checkpoint |
| The nemesis's count of lost nodes | It also counts a suspect node whose room status has written off, unless that is draining. Such a node is lost, and is only waiting to be replaced as a recorder |
| `a_store_that_goes_back_while_the_recorders_shrink_to_three_is_recovered_unaided` and `a_rejoin_that_has_succeeded_outlasts_the_recovery_of_an_old_store` | Each pinned one seed, and was marked. Three scenarios now arrange their causes |
| `a_disk_that_is_back_lets_two_blank_nodes_rejoin_before_the_store_is_validated` | It lost its mark, expects `unconfirmed` where it expected success, and now goes on to read every block |
| `nodes_whose_disks_are_blank_in_part_take_those_on_one_command_and_not_before` | It expects `unconfirmed` exactly while the store is not validated. The disks must still be taken on that one command |
| `an_empty_node_that_gets_data_before_it_records_is_suspect_but_degrades_nothing` | It reached its state through a change of recorders that is now called off. It now lets that change end, and restarts the other recorders to slow the next one. Its assertions are the same |

## The outside check `one-writer`

It passes 10 of its 11 cases. In `migration_hands_over_once` the target connects, the source writes, and the target's write on that same connection must succeed.
That is the late write which [is now refused by default](bugs/migration.md#late-writes). A corrected copy has two cases in its place, and passes all 12.

- One is the same, with `--accept-late-writes`.
- In the other, the target's write must be refused and leave the source's bytes. The target then connects again, and every later assertion is as before.

## The expected failure of P20

`a_very_small_full_cell_with_clones_and_a_node_away_takes_overwrites_in_any_timing` ran up to 199 timings until one failed. [Its cause is mended](bugs/no-room-for-a-checkpoint.md#a-level-that-hid-wasteful-placements), so it has lost its mark,
and all 199 must pass. For a while it ran only 30, until the review below found that too narrow. The cause has a test of its own in the controller.

`a_client_that_draws_out_its_handshake_does_not_outlast_a_deletion_whether_or_not_its_gateway_is_away` took a short write for a whole one. It now sends the rest, and asserts the same.

`a_tenure_goes_on_across_a_failover_but_only_for_the_same_claimant` claims a volume behind its gateway's back. A new term now [has that gateway take it](bugs/seal-lost-with-the-store.md#its-siblings), which rightly ends the tenure.
The test claims again 1 s after the failover, where it waited 12 s, and asserts the same.

## Verdicts on the changes since 9cdf7740

An independent review read every change to an existing test, and to the simulator's checks, faults and disks, from 9cdf7740 to a9ca5e32. It judged by reading, except for `one-writer`.
It found **two checks that are weaker and two tests that are narrower.** Only the first row lacks a sound reason. No test was removed without a successor.

| Change | Verdict |
|---|---|
| `a_very_small_full_cell_with_clones_and_a_node_away_takes_overwrites_in_any_timing` runs 30 timings for 199 | It must now pass, but it is **narrower.** Its bug showed in 10 timings of 300, so 30 would miss a return about one time in three. The controller's new test covers the known cause. The 199 have since been put back |
| `a_tenure_goes_on_across_a_failover_but_only_for_the_same_claimant` waits 1 s for 12 s | **Narrower,** since its made-up claimant cannot renew as a real one does. The assertions are the same, but it no longer shows a tenure that outlasts a lease |
| The check of `--beyond` | **Weaker** in two cases in which the old one asked for blocks whose page was really gone. With stripes, a lost slot of pages now also lifts the limit on the count of lost blocks, though each must still be accounted for. It is stricter about pages that a snapshot or the last checkpoint has replaced. Wrong bytes, and blocks that do not come back, fail as before |
| The nemesis's count of lost nodes | **Weaker,** but it counts what it always meant to. A node that is not draining has a reserve of 0 only if the controller takes it for lost, since any other's includes its metadata. That is inferred from a figure which is meant for a picture, and no test pins it |
| The two pinned seeds of `seeds.rs` became scenarios | As strict for their causes, and they must now pass |
| Two tests of blank disks expect `unconfirmed` | As strict. Each asserts the exact answer, and that one command is enough. One now also reads every block |
| `an_empty_node_that_gets_data_before_it_records_is_suspect_but_degrades_nothing` | As strict. It still fails unless its state is reached |
| `a_large_volume_is_granted_in_slices`, and two scenarios that lost their marks | Stricter. The first also checks every page of the grant, and what is left of H1 has a new marked test |
| The check of credit no longer writes just before the outage | Stricter |
| `LostStore` has a new variant | Stricter in kind. The old variants now get 60% of its draws |
| Two tests of the append queue expect 58 and 49 slots for 60 | As strict: the figures are exact, and a flood gets less than before |
| The test of a ready piece that waits for busy spindles | Stricter. It finds three thresholds, where it tried three points |
| The simulated disks were made faster | The same model. Unsynced changes are still lost or torn in the order of their making, and a full or failing disk still takes a part of a write |
| Seven planted bugs were brought up to date | Each plants the same fault. They were not run |
| The handshake's short write, the scrub beside busy clients, three pairs of tests that now share their steps, and a message of `--full` | No assertion or limit changed |
| `a_repeat_succeeds_while_the_first_try_is_still_under_way`, and the audit's `held-path` | Stricter, with two more calls and a second late write |
| `skipped_epochs_do_not_make_the_first_write_to_a_shared_volume_seem_late` no longer accepts late writes | Stricter. It had passed without its fix |
| Crowded seeds share the code of the other seeds | The others' draws, faults and checks are unchanged |
| The corrected `one-writer` | Stricter. The review made the copy anew from [the text above](#the-outside-check-one-writer), and it passed all 12 cases on 4fa8aa29, c099771d and b4296b2e. The original fails only at the target's first write |

## A deletion that was given up, and still held

`a_forced_deletion_that_is_given_up_leaves_the_volume_to_its_clients` mended the network 50 ms before the leader let go of the deletion's last try. So the deletion succeeded if the gateway answered in that time,
which it did once hosts took one more round trip to connect. The test now waits for that try to end. Its assertions are the same.

## A first write no longer waits

Three tests in `gateways::linux_hosts` need a write that waits for a controller, and used a connection's first. Now another path writes beforehand. Their assertions are the same, and one also checks that its writes did wait.

## Verdicts on the changes since 4c34823a

Independent reviews read each change.

| Change | Verdict |
|---|---|
| A completed migration's target no longer writes on the connection that it had, unless it accepts late writes | Stricter. The old test demanded the write that loses data |
| `no_abort_ends…` names the attachment | It no longer tried an abort without a name. A new test does |
| Two scenarios of hidden disks expect writes to wait | One no longer restarted with its last writes only on flash, and has gained three such cases. The other is as strict |
| Three tests of the node expect a shrunken, copied or full disk to fail alone | As strict, given the fixes |
| `with_a_lost_deletion` does not wait for its list of clients, the dashboard's tests take no screenshot, and the guest's fio ignores SIGPIPE | No assertion changed |
| The scene of `long_stripes` ends in a cell that is not full, since a full one rightly refuses the snapshot | No assertion changed. The review saw a first form that waited for room, which never came. It now trims the filler |
| The outside script of a lost row takes the refitted extent | The same verdict and damage. It does not check that the extent belongs to the volume that it reads, so its pass proves less |
| `a_drain_under_clients_does_not_hold_a_degraded_extent_past_its_bound` has nodes of 4352 MiB in place of 4096, since its drain took the room for overwrites | As strict. The load and the assertion are unchanged |
| The outside script of an unread log restarts the controller, and reads both runs' logs | Slightly weaker, since a line may appear only after the restart |

## A damaged copy that knows its length

`a_copy_that_is_damaged_in_the_journal_is_not_authoritative_and_comes_back_short` required [the bug](bugs/unreadable-log-end.md#a-bad-sector-that-was-already-known). Its successor requires the whole length while the node runs,
and also that the copy vouches for nothing once it has come back short, over two starts.
| `status_warns_of_nvme_hosts_that_take_turns_and_not_of_one_that_follows_another` demanded that both hosts write. Its successor demands that the second is refused and named, and that one which follows writes. The tests' and the audit's hosts now have one NQN for all their paths | Not yet reviewed |
| The two tests of a forced deletion that is refused halfway attached the volume meanwhile, which is now refused. They have a failover first, and a new test demands that refusal | Not yet reviewed |
| `a_migration_whose_target_has_gone_is_aborted_without_being_named` demanded the unsafe abort. It expects a refusal, and gives the command that is advised. `a_migration_that_writes_just_before_it_is_aborted_is_not_reported_as_detached` names its target | Not yet reviewed |

## The seeds' excuses

| Check | Now | What is left |
|---|---|---|
| The count of lost blocks in `--beyond` | It holds for every block that is not under a lost page | A page counts as replaced only if a newer one was stored, since the older rule asked for blocks that were really gone |
| Lost nodes | A suspect node counts only while its room is written off and a warning of lost blocks names it | A loss that Weir declares wrongly still counts |
| I/O errors | Each is judged, against its own volume's policy. Status must tell of a loss of that very volume or snapshot within 3 s of it | |
| Faults that were kept apart | A late spindle no longer returns early. An erased store meets harm as an old one does. `--commands` loses the store together with nodes in healthy cells of any size. A wrong name meets late flash | Amid other faults, a lost store meets harm only in large cells. A wrong name meets no late spindle, since the node would be a new one |
| The operator | Gives no `--lose-data`, and `--overwrite` only after a disk has been refused. While faults last, older disks get a rejoin only if status advises it. A dismissal needs that advice too, and a healthy cell of six failure domains gets none | After the faults every node gets a plain rejoin |
| A forced deletion of a snapshot | It may be refused with an error that asks for a repeat, since it now waits for a silent gateway. It must still succeed in the end. In seed 0 with `--snapshots` the leader had been without its store for 10 s, and could tell no gateway | That refusal names the gateway, which was not at fault |

## The simulated operator gave up disks that were only late

At baa4d157, seed 129 lost 224 KiB of a volume that tolerates one loss. The run had dealt two losses, and counted one.

| Second | Event |
|---|---|
| 153 | The disks of n2 are rolled back. The operator notes that n2 may need `weir node rejoin` |
| 163 | The node joins without it, and the cell settles, so n2 no longer counts as harmed. The note stays |
| 183 | The one node that may be harmed is now n3 |
| 185 | The spindle of n2 is mounted late. Status advises a rejoin "if it is gone for good". The operator acts on the old note, and the blank disk beneath the mount takes its place. Weir accepts that, since everything can be read without it |
| 188 | The disks of n3 are rolled back before the rebuild has ended |

The manual says to check the mounts first. The operator now gives no rejoin for older disks that have since been adopted. No check, limit or seed has changed.
The operator reads status as often as before, so that a seed keeps its course up to such a command. With only this change on baa4d157, the log of seed 129 is the same up to that command, n3 is rolled back as before, and the seed passes.
The test is `the_simulated_operator_gives_up_no_late_disk_of_a_node_that_was_once_rolled_back`. The change has not yet been reviewed.

**What is left.** After such a mistake and a second loss, the former spindle was back at its path with its data. But `weir disk add` did not take it and `weir node rejoin` was refused, since the disk that was now hidden beneath it might have a last copy too.
Status said to bring that disk back, and did not say where it was. Adding the former spindle at another path was not tried.

## A second reading

A second reader checked the changes to tests since 1809a7e9, and four older ones that had lacked one: the cases of hidden disks, the unnamed abort, `long_stripes` and Cinder's helpers. Those four are as strict as before. Nine checks were weaker.

| What was weaker | Now |
|---|---|
| Seeds 0 and 2 of `--bad-sectors` dealt no bad sector since 32a09c7d | Restored. The suite runs ten seeds in place of four |
| That commit also changed the pinned seed 95000211 | Restored. It runs with worn disks and without |
| `lets_a_sent_write_land` used only NBD | Restored. It uses NVMe too |
| `nothing_calls_off_a_forced_deletion…` tried no attach | Restored. A migration's attach must get `busy` |
| `--promised-room` had dropped extents of 16 slots | Restored for seeds 20 to 31 of every 32, and the suite runs the first 32. No seed is pinned: 1052 passes now, as did 73 others. Its old failure is still unexplained |
| `--outages` excuses a wait by a move between threads that it has not seen | Seeds 0 to 5 also run without that excuse, with their moves and with none. Seed 4 is expected to fail with them, since one begins just before an outage, which is [the open bug](bugs/moves-before-an-outage.md). **Still weaker** in sweeps, since the seeds cannot see a move. Only scenarios show a wait that a finished move causes |
| One wait of 12 s excuses every later read that is sent back on that connection | Narrowed. It excuses only reads that are sent within 25 s |
| A suspect node counts as lost because a warning of a loss names it | Restored. It also needs a reserve of 0 |
| A forced deletion of a snapshot may get any error that is worth a repeat, and the seeds evict for it after 60 s | Narrowed. It may get only `gateway_silent`, and nobody is evicted |

## A host that connects just as the controller goes away

Seeds 5 with `--nvme` and 2 with `--lifelike` failed at 73d2942e, because a connecting host's question of the size was sent back. The gateway [has done that on purpose](../crates/roles/gateway/src/front/nvme/size.rs) since it tells the size only on a controller's word.
The first met it 10 s into an outage, and the second just after its attachment had been ended by force. The simulated host now comes back later if it has waited those 10 s.
If the error comes sooner, it connects again at once, and that must neither succeed nor end in the same way. A second reader has checked this, and the operator that gives up no late disk.

## Expected failures that asked for the impossible

`a_write_that_is_on_its_way_to_silent_nodes_does_not_land_after_a_deletion` had a deletion confirmed while every holder of the log's end was silent, and then wanted no write to land. Nothing can tell those nodes.
It now checks that the deletion is neither confirmed nor shown until they answer, in one cell and through the directory. It runs with the old 5 s until a node is lost, and with 600 s. Its first version had only the latter, which hid a hole.

`an_nvme_host_keeps_its_attachment_while_it_is_between_connections` kept the first host away until the second had an answer, however long that took. That is the scene of a crash, where its neighbour wants the opposite.
The first host now returns after 15 s, in sixteen cases, and the second's write must neither succeed before nor after that. The old scene stays an expected failure, as `an_nvme_host_keeps_its_attachment_however_long_it_is_away`.

## An expected failure that assumed its fix

`a_term_takes_up_the_extents_of_a_large_cell_in_slices` looked only at a term that had begun. It now applies the same bound to every step of the beginning, and checks that the totals come out right.

## Copies of two scripts

The script of D7 needs a fragile stripe, which is no longer built. An independent test of the disks at baa4d157 wrote a copy with the same faults and verdict, which fails at 4c34823a and passes there.
That of O8 needs a first write that waits. Its copy has another gateway write first, and a second reader found it as strict.

## The Cinder driver's late creation

`test_a_late_request_does_not_create_a_deleted_volume_again` sent a copy of the request over a new connection after the deletion, and waited for the answer. That is a new request, and with TLS no server or network can make such a copy.
It now holds up the driver's own first try on its own connection, for half as long as the driver waits, and hides the hang-up. The verdict is the same.
## One account of promised room

| Gone or changed | In its place | Why |
|---|---|---|
| a reserved volume that gives up its stripes has room to be written as copies | `a_reserved_volume_that_has_trimmed_its_stripes_is_written_again_and_keeps_them_while_copies_would_not_fit` | The room that it asserted was what [an upgrade took](bugs/promised-room-was-taken.md). The policy is now refused, and both volumes are written in either order, after another fill |
| trims of shared blocks for which no room was kept leave a full cell its overwrites | `a_full_cell_takes_trims_of_the_blocks_that_a_rollback_has_shared_anew`, `trims_of_shared_blocks_whose_room_has_been_lost_leave_a_full_cell_its_overwrites` | It asserted the refusal after a rollback. The second has its assertions, after a loss |
| a flatten that runs out of room says so, leaves the reserves alone and goes on later | `a_flatten_whose_room_is_lost_says_so_leaves_the_reserves_alone_and_goes_on_later` | It had three flattenings accepted where one fitted |
| `clones_take_all_the_space_that_was_offered_though_each_write_copies_a_leaf` | The same scene, with both bounds raised by 30 slots for each clone | Its upper bound forbade [the margin that clones need](bugs/many-volumes-lose-offered-room.md) |

## The Cinder driver's two detaches

`test_a_host_is_fenced_before_the_second_of_two_detaches_at_once_returns` gave both detaches a new connector. Cinder gives each the one that it has saved, and so does the test now.
It also keeps the host connected, sends the second detach to another service, and checks that a repeat of the first ends nothing.

## A forced deletion and a failover

Two tests attached a volume just after a failover, so that its forced deletion was refused. That attach is now refused itself.
`a_forced_deletion_is_refused_after_a_failover_only_if_it_has_been_given_up` checks this, and that the deletion succeeds. It keeps the checks of the refusal for a deletion that has not been repeated for 6 s.
| a lost slot of a stripe comes back although another of its nodes is being drained | `a_drain_moves_the_old_pieces_of_a_stripe_whose_lost_slot_then_still_comes_back`, `a_drain_waits_for_a_damaged_old_piece_that_another_s_lost_slot_needs` | It asserted the wait. The first destroys the drained node before the block must return, and the second has the old assertions |
## Controllers that remember

| Test | Change | Why |
|---|---|---|
| The two users of `goes_on_until_the_late_node_exposes_it` | The controller's state is erased too | They assert that the older state is served until the late node returns. With that state it is no longer served at all, which `look_alikes.rs` asserts |
| `two_terms_that_begin_with_the_same_records_give_out_different_epochs` | The same | It needs a rollback that nothing notices |
| `nodes_that_a_blackout_has_destroyed_are_forgotten_without_insistence_while_a_third_copy_answers` | The survivor is a node that has every extent | It was any holder of the first. With another schedule the second extent lay on the three absent nodes, and the refusal was right |
| `a_false_piece_of_data_that_was_written_unsigned_is_read_around_before_that_has_been_rewritten` | The gateways are restarted, and it is no longer expected to fail | A real gateway gets credentials only by a restart |
| `a_takeover_with_one_copy_wiped_and_the_other_rotten_says_so_rather_than_go_back_in_time` | In one case, only what has been written since the guest began rots. In the other anything does, as before, and the warnings that the log's end waits for a lost disk will do too | With another schedule a flipped bit hit the disk's label first. The volume then waited as it must, but with the warning for a lost disk |

## Late nodes, a forged mark, and refused trims

| Change | Why |
|---|---|
| The three scenarios `a_hot_volume_goes_around…` try five nodes for one. The limit on the first writes holds for each from when a write is sent, and for n2, as before, from when it is due | Stricter. From when it is due, it holds only for [a node without the hottest blocks](tests-that-guard.md#tests-that-held-by-luck) |
| `a_mark_that_one_node_has_forged_loses_no_block` wants the forgery noticed in each seed again | Stricter. The checker must still notice one of them |
| While disks have unreadable slots, a seed's trim may get ENOSPC. Status must show at that very moment that lost nodes leave that volume's cell fewer failure domains than it has copies | **A new excuse,** for a stated limit. In seed 120000016 with `--bad-sectors` at baa4d157, two of four nodes were lost under 3 copies. Status showed both as lost, and with a first, wider form of this change that seed passes there |

## Three scenes that were set by luck

They failed at 5194e33b, when timings had shifted. No assertion, limit or seed has changed.

| Test | What it now arranges |
|---|---|
| `withdrawn_disks_with_last_copies_are_taken_back…` | All data lies on the withdrawn disks, and it replaces that of a node with data. The old scene had left no last copy on n0, as a read of everything without that disk showed |
| `two_failure_domains_behind_one_firewall…` | Only one copy is hidden. Seed 2 had hidden both, so that no node could rebuild them |
| `a_thread_is_not_stopped_while_a_scrub_waits_for_it` | The load begins after the first grant. It had spent its 5 s waiting for that, and so started no thread. Real processes at c910624c have the same wait in version 9 |

## Two callers that hang up

The two tests in `real::api::late_requests` sent their change on the connection of an earlier `GET`. They do so again, since the server keeps connections again. `a_connection_takes_no_second_request_and_says_so` has gone with that behaviour. Its successor wants a late second request refused. A second reader found that weaker, and that the server had the gap too. `a_change_that_is_pipelined_behind_a_late_request_does_not_land` covers it, and the successor now lets its client connect again.

A third reader, who wrote neither, reviewed 23e16f35 and 4f884d3a. Both do what they say, and the second left [a pipeline that trickles in](bugs/pipelined-late-request.md) open.
Without `auto_open = False`, the successor is as strict about the late change: its 503 can come only on the first connection, and the volume must outlast it.
It no longer showed that a connection survives an answer to a second request. That was given up on purpose for old connections, but no test had it for young ones.
`a_busy_connection_is_kept_for_a_while_and_ended_before_it_is_too_old_for_a_change` now does, with that setting.

## A hang-up no longer shows that an NVMe host has left

Five scenarios took a closed connection or a silence for a host's departure, [which was the bug](bugs/nvme-hosts-take-turns.md#absence-was-taken-for-a-crash). Their assertions and timing are unchanged.

| Scenarios in `writers` | What they do now |
|---|---|
| `a_host_that_is_cut_off_from…`, `a_host_that_hangs_up…` | The host shuts down, as `nvme disconnect` does |
| `an_nvme_host_takes_over_from_one_that_has_crashed…`, `a_host_that_left_long_ago…` | An operator gives the former host up. A new scenario wants the successor to wait until then |
| `a_guest_is_expected_back_at_a_restarted_gateway…` | Its guest uses NBD, which still has the limit of 20 s. A new scenario wants an NVMe host awaited for good |

`an_nvme_host_keeps_its_attachment_however_long_it_is_away` now has its second host on another machine. The case of one address is still an expected failure.

The outside scripts `evicted-host-writes-on` and `cinder-detach-ends-neighbours-disk` draw a new NQN for each connection of one host, and never shut down. So each of their first writes waits for 20 s. Both pass if the host keeps its NQN.

## A record that Cinder never drops

`test_a_host_is_fenced_before_the_second_of_two_detaches_at_once_returns` never dropped the first guest's record, which is the scene of [a killed service](bugs/cinder-calls-at-once.md). It now drops it during the second detach, with the same assertions. A new test has both wait for each other.

## A cursor's term has no order

`a_session_outlives_a_frozen_controller…` wanted the successor's cursor to have a higher term. A cursor now has the term's nonce. The test wants another term and a later revision of the store.

## A reading of the changes since c910624c

An independent review read every change to a test up to d50c1057, and found seven weaker, two of them undeclared. All seven have been restored, or have the old case back as an expected failure.
One had hidden a bug: a deletion did not wait for a lost node, and its test had been given a `rebuild_after` of 600 s.

It also checked the copies of four outside scripts, and made three of them stricter.

| Script | What the copy does otherwise |
|---|---|
| `one-lost-row-takes-a-snapshot` | It also takes a stripe with further repeats. It fails at 4c34823a |
| `unread-log-drops-changes` | It starts the controller again, and then demands all 602 changes. It fails at 4c34823a |
| `two-migrations.sh` | If the abort without a name is refused, that must have changed nothing, and it names the target |
| `nvme-fuzz` | Each host has one NQN for all its paths, and a late answer is no longer taken for that of the next request |

## The audit's NVMe host

It took any finished connect for an opened disk, so `paths-3` called P11 and P13 broken when an ended attachment's host was [let into an empty subsystem](bugs/ended-attachment-keeps-disk.md).
It now lists the namespaces, as Linux does. An empty list counts as a refusal only if a read and a write then both fail.

## Dismissing a quorum

`a_store_that_waits_for_a_node_which_may_have_lost_slots_is_validated_without_giving_those_up` dismissed all three recorders while they were silent, which [can give older bytes](bugs/forget-and-validation-wait-for-each-other.md).
Its faults are now those of `no_quorum_of_silent_recorders_is_dismissed_and_lost_slots_outlast_the_wait`, which demands the refusal and still demands every block. That is **weaker** on availability, on purpose.
`a_store_that_waits_for_nodes_with_last_copies_is_validated_without_giving_those_up` has its former checks, for two recorders of five.

## Disks under a leader of 0.2.0

`a_disk_is_given_up_unasked_only_while_all_other_nodes_are_whole` wanted a missing disk given up while status showed the others whole. `only_a_drained_disk_is_given_up_unasked` wants that refused too, which is stricter.

## An independent review at d8c75a7f

A reader who wrote none of it read every change since 4f884d3a to an existing test, model, checker or file of the audit, and ran nothing. No seed, time limit or excuse of the seeds has changed, and no debugging code was left.
No check of bytes is weaker. Several checks of availability are.

| Change | Verdict |
|---|---|
| Two scenarios whose host now shuts down | **Weaker,** on purpose. A hang-up alone need no longer free the attachment |
| Two whose operator now gives the former host up | **Weaker,** on purpose. They demanded that a successor writes unaided after a crash. Three further ones have been restored to their old form |
| `an_nvme_host_keeps_its_attachment_however_long_it_is_away` | It passes only with its second host at another address. Its old scene, with one address, is still an expected failure |
| `a_guest_is_expected_back…` | As strict for NBD, and its new twin is stricter for NVMe |
| Dismissing a quorum | **Weaker** on availability, as declared. No test now validates a store by dismissals beside slots that are already lost |
| `only_a_drained_disk_is_given_up_unasked` | Stricter about data, but **weaker** on availability, which was not declared. A failed disk could be replaced unasked under an earlier leader |
| `test_a_host_is_fenced_before_the_second…` | **Weaker.** The fence is demanded only if Cinder drops the first record in time. The old scene could take a running guest's disk |
| The audit's NVMe host | **Weaker** only in that it no longer demands a refused connect. At first it took any failed status of its read and write for a refusal, and it now demands that of an invalid namespace |
| `a_detach_leaves_a_volume_in_use…` and `an_nvme_host_that_only_reads…either`, not declared | Stricter. Both were expected failures. The second keeps its old case. The first has 16 cases and wants the exact code, but its reader no longer rests for 20 s first |
| The model of rival hosts, not declared | As strict. A failover no longer forgets an unwritten claim, since the volume's record now has it. A host may be away for any time, and there is one more planted flaw |
| `write_over_a_slow_link`, not declared | Its two old tests are unchanged. The new one passes with half the load and a gentler network, so it does not stand for the expected failure |
| `take_back_spindles`, the tests of identity and of roles, and `weir bench`'s shutdown, not declared | As strict, or stricter |
| The copy of `one-lost-row-takes-a-snapshot` | Its faults and verdict are the same. Its new way to pick three summaries does not check that they share a row, so it rests on its recorded failure at 4c34823a |
| The copy of `unread-log-drops-changes` | **Weaker** in that the lines may come only after a restart, and stricter in wanting 602. It counts lines, so a repeated one could hide a missing one |
| The copy of `two-migrations.sh` | As strict about the guest's disk. It accepts the refusal of a command that 0.3.0 took, which the changelog states |
