# Disks that came late turned writes into zeros (L3)

None of the tests below is expected to fail any more. Each now passes, or [has gone](../replaced-tests.md) with version 8 or with the mechanism that it tested.

**How it showed.** An independent review cut the power, and let nodes start before their disks were there. Acknowledged writes then read as zeros
for good, and status said "Healthy". It did so in three ways: file systems that were not mounted yet under `PATH=SIZE`, a new blank disk that
appeared before the old ones, and nodes with `--dir` whose whole directory was absent.

**The cause.** A blank disk was taken for evidence that the old one was gone.

- A blank device at a member's path counted as its replacement, so the node gave the member up, with its slots in the journal.
- Disks that could not be opened were dropped before the node asked whether it was new, so one blank disk founded a new node, which never looked for the old disks.
- The takeover believed the "0 slots" that such nodes answered.

**The fix.** A node gives a member up only when it is told to, as by `weir disk add` and `weir disk remove`.

- A blank device at an absent member's path is closed unwritten. The member counts as missing, a fence gets an error, and the path is opened every 5 s
  until it has the member's label. So are the configured paths that could not be opened, since a late disk may get another name.
- A node that finds no membership starts only if it can read every one of its disks.

Three more victims of the same cause were found on the way.

- Spare flash has the node's label but no membership. Alone, it began a new membership under the old identity. Now it waits too, and beside disks that are all blank it is [left as it is](#spare-flash-was-formatted).
- Flash that once had the journal keeps a membership that says so. A few starts on it alone raised that revision above the true one, and the true journal was dropped.
  A move of the journal now raises the revision by 2^24, and a node that has read none of its spindles answers no fence about an unsealed piece.
- `weir disk add --flash` at another path gave up a journal that was only late.

No file is created beneath a mount point that `/etc/fstab` lists and that is not mounted. Failing that, a node whose disks are *all* blank cannot tell that it had others, and starts under a new identity. That changes nothing on the real disks, which count again
when it starts on them. The takeover does not end a log on such a node's word, which is the other half of the fix (L7).

**The tests.** Those in `crates/roles/node/tests/node/late_disks.rs`. `a_node_whose_spindles_are_emptied_is_empty_and_works` asserted the bug, and now adds its blank spindles by command.

**The cost.** A disk that is swapped for a blank one while its node is off is used only after `rebuild_after`, or after `weir disk add`. A new node with one dead disk does not start until that is taken out
of its flags. No format or protocol changed.

**What was rejected.** Not creating the file of `PATH=SIZE` would have left block devices, and files that an earlier start had made. Using the blank disk beside the missing one
would put acknowledged data on the root file system, where the mount then hides it.

## When all disks of several nodes are blank

**An independent review** let all nodes start on blank files while the controller and a gateway ran on. They joined as empty nodes and acknowledged writes. Once they
started on their own disks, every copy of those writes was hidden, and reads failed with "the data has been lost". It found no way to get old bytes.

**The fix.** A node that comes back on other disks is *in doubt* while one of its extents cannot be read without the former disks of such nodes (`membership/blank_disks.rs`).
It serves what it has, and takes no new piece, until the disks return, those extents are deleted, or an operator gives `weir node resume`. The tests are in `scenarios/unmounted_nodes.rs`.

**The cost.** After a real loss of all disks of more nodes than a policy survives, those nodes need that command. A node's record has a new field from version 9. Before that, a failover ends the doubt.

**Nodes that held next to nothing** had no last copy, and so still took writes. Now a node's record keeps the disks that it has left, until every other node has been heard again or is lost.
If as many failure domains are in that state as a volume has copies, they are all in doubt. That ends when enough of them are back on their own disks, or are resumed. A node that was forgotten,
or that a working cell has drained or rebuilt, is expected to be empty. The cost is that two nodes which are erased together in a cell without volumes need the command too.

A second review found that status advised `weir node resume` while the store was not validated, when that command can only wait. It no longer does, as `nodes_that_started_on_empty_disks_are_heard_once_their_own_return` shows.

## When some disks stay blank (P25)

**How it showed.** [The check of the promises](../promise-check.md) found that the first fix had broken one. A node whose spindles came back blank stayed lost, and after a blackout that emptied
one node's flash, volumes with 2 copies waited for `weir disk add`.

**The fix.** The blank disk is a *stand-in*, and the missing one is treated like a silent node.

1. After `rebuild_after` the node answers a fence with what it has, as a copy that is not intact (`node/store/stand_ins`). That ends no log by itself, and gives nothing up.
2. The controller then orders the addition, once each of the node's pieces has been rebuilt elsewhere, is whole without the disk, or can be rebuilt only there (`membership/stand_ins.rs`).
   It orders none while more failure domains look blank than a policy survives.
3. If the real disk is mounted later, it joins again. The stand-in is drained while it is still open.

**The tests.** Those in `scenarios/stand_ins.rs`, and `a_volume_with_two_copies_serves_unaided_after_a_blackout_that_empties_one_flash_device`. The simulator's seeds add blank disks by command only where `rebuild_after` is longer than the 15 s within which they expect an answer.

**The cost.** Such a volume waits for `rebuild_after`, and for ten minutes until version 9 is on. To answer at once would serve old bytes if the disk is only late and the other copy has gone back. Blank disks that too many nodes get within that time need the command. A report of a missing disk now carries the opening of its stand-in, which version 8 ignores.

## A file beneath a late mount was taken

**How it showed.** That fix added a way to lose data, as an independent review and `seed 43 --snapshots` found. A blank file beneath a mount that was only late became a stand-in, and got real copies.
The mount came while the node was off, and hid them. With the losses that the policy survives on top, data could not be read.

**The fix.** A member remembers the mount that its file lies on: the mount point, and which directory of the file system is mounted there, since a container has its mount point even while the host's disk is late.
A disk that was replaced and mounted has both again, and a late one has not. Only a blank file on the same mount is a stand-in, and so is any blank block device. Otherwise the disk is just missing, and status says to mount it or to give `weir disk add`.

**The tests.** `a_stand_in_acknowledges_nothing_that_its_mount_and_the_loss_of_one_node_will_hide`, and with real mounts `a_blank_file_replaces_a_missing_one_only_on_the_mount_that_that_was_on`.
The simulator's `unmount` now gives a file on another mount, and `displace` one on the same, so that the tests of stand-ins still meet one.

**The cost.** A member has a new field from version 9. A blank file needs the command if its member has not been in service since that was switched on, if it is mounted in another way, or if there is no `/proc`.

## Nodes on other mounts

**How it showed.** Nodes whose disks were *all* not mounted started on blank files one after another, with the cell whole in between. Each was taken for a node with new disks.

**The fix.** A heartbeat says which mount each file lies on, and the node's record keeps that. A node that comes back on other disks is in doubt if one of those paths now lies on another mount.
The record also stands in for a membership that has no mount. Seed 177 had shown the need: a node lost a disk before any controller had told it that version 9 is on, and never took the blank one.

**The tests.** `nodes_that_start_on_blank_files_one_after_another_acknowledge_nothing_that_their_mounts_will_hide` and `a_node_on_other_mounts_stays_in_doubt_through_a_failover_until_it_is_resumed`.

**The cost.** A heartbeat and a node's record each have a new field from version 9. A node that gets new disks at its old paths, but mounted in another way, needs `weir node resume`.

## Nodes on other file systems

**How it showed.** Nodes started one after another on a blank file system that the real one was later mounted over, at the same point. Each was taken for a node with new disks, and so was any node on blank files until version 9 was on.
The mounts then hid every copy of what they had acknowledged. Single stand-ins that came one after another did the same.

**What cannot be known.** Let a node start on a blank file system at its old mount point. In one story its disk has died and this is the new one. In the other the old disk is mounted over it next week.
Until then every process sees the same in both. No marker or identity helps, since a new disk has none of the old one's either. So if all nodes may do this unasked, the second story loses data, and if none may, the first breaks P25.

**The fix.** As much is allowed as the weakest policy survives (`membership/trust.rs`).

- A mount is now described by its file system too: its identifier, and the number and birth of the directory that is mounted. A blank file on the *same* file system shows that the old file is gone, and needs nothing more.
- On another file system a node uses its files *on trust*, and only one failure domain may do so. That lasts until its own disks are back, it is drained or forgotten and gets others, or an operator gives `weir node resume`.
- Any other node is in doubt meanwhile, or keeps its disk missing, and status names the node to resume.
- Until version 9 is on, nothing is known of mounts, so every node that comes back on other disks needs trust. Version 8 has no field for that. The store therefore goes on naming the node's former disks, as if the return
  had not been saved yet, and each new term decides again. It trusts a node only if no other asks, and it has heard all that are not lost.

**The tests.** `nodes_on_blank_file_systems_that_others_will_be_mounted_over_acknowledge_nothing_that_those_will_hide` and those after it in `scenarios/unmounted_nodes.rs`,
`stand_ins_that_come_one_after_another_acknowledge_nothing_that_their_mounts_will_hide`, and with real mounts `only_one_node_takes_a_blank_file_on_another_file_system_until_it_is_resumed`.

**The cost.** The second failure domain that gets a new file system without `weir disk add` or a drain is up, but uses it only after one command. Before `weir upgrade finish` that goes for any second node on blank disks,
and after a blackout a node on trust counts as unheard, as one does that has just come back empty. A member, a heartbeat and a node's record have new fields from version 9.

**What was rejected.** Trust that ends with time would only put the loss off. Before version 9 a drain could have kept the doubt, but it would have gone on emptying a node whose own disks had come back.

**What this does not cover.** A mount over the files of the one node on trust is the failure of that node. A block device needs no trust once version 9 is on, since no mount hides it, so to take one out again is a failure too.
A node that has never had other disks has nothing to compare with.

## Blank files before an upgrade is finished (P25)

This is open. Until version 9 is on, a blank file never replaces one disk of a node unasked, and a blank block device does so only after ten minutes.

A file beneath a late mount and a file whose forerunner was erased differ only in the mount that the missing one lay on. That must have been written down before the disk went, and version 8 has no place for it, on a node's disks or in the store.
The mounts of the node's other disks say nothing, since flash may have a mount of its own beneath theirs. To take the file regardless is what lost data [above](#a-file-beneath-a-late-mount-was-taken).
Nor can a node be told `rebuild_after`, and to wait less than that could end a log on the word of a copy that has gone back.

## Repair wrote to nodes in doubt

**How it showed.** Four nodes with data started on blank files, half a minute apart, and each was rightly in doubt. Yet once the mounts came, nothing could be read.

**The cause.** A missing piece is rebuilt on its own node if it can be, and that choice did not ask whether the node was in doubt. So every copy moved beneath a mount, and the layouts no longer named the old ones.

**The fix.** Such a piece is rebuilt elsewhere or waits, and a plan is dropped when its target falls into doubt.

**The test.** `nothing_is_rebuilt_onto_nodes_that_start_on_blank_files_one_after_another`.

**The cost.** In a cell with no other node for it, the extent stays degraded until the doubt ends.

## A node with nowhere to commit

**How it showed.** An independent review found that seed 7710068 waited for ever for a blank disk to be taken.

**The cause.** The node had lost its only slow disk, and its flash was then drained. A start ends with a commit, which needs a journal or a table, so the node never counted as recovered.
Until then it gives no inventory and takes no disk. What it held was rebuilt elsewhere, and nothing was lost.

**The fix.** A journal stays on a draining device while there is neither other flash nor a slow disk that can be written.

**The test.** `a_node_with_drained_flash_takes_a_blank_disk_for_its_only_slow_one`.

**The cost.** The drain of such a node's flash ends only once it has another disk.

## A mount that only the controller knew

**How it showed.** Of 623 seeds at d0416a7, two never took a blank disk. In both, a node had begun anew on blank disks, and then lost one of those.

- In 71100011 the new disks had not yet heard that version 9 is on, so the node had no mount for its flash. The controller took the blank file for a stand-in, and waited for the node's open extents to be sealed.
  The node did not, and so never answered the fences that would have sealed them.
- In 71400116 with `--checked`, one of the new disks was a file beneath a late mount. The mount brought a blank disk, which the node refused since it lay elsewhere than that file. The controller was never told of it.

**The cause.** The node and the controller each decided by themselves what a stand-in is.

**The fix.** A node reports every blank file that is at a missing disk's path, and the reply says whether those lie on the mounts in its record. Only the node then decides, by its own memory or by that reply.

**The tests.** `logs_stop_waiting_for_blank_flash_whose_mount_only_the_controller_knows` and `a_node_that_began_anew_beneath_a_late_mount_takes_the_blank_disk_that_is_then_mounted`.

**The cost.** The reply to a heartbeat has a new field from version 9.

**What was rejected.** The node could answer fences for any blank file. But a disk that is only not mounted would then be passed over, and a log could end on the word of a copy that has gone back.

## A late journal made its node forget a version

**How it showed.** An independent review suspected it, and two tests of a node proved it. No older bytes were seen in a simulated cell.

**The cause.** Of the metadata versions on its devices, a node took the copy with the highest revision. But a journal that is late and the tables that go on without it count their revisions apart.
So the tables could replace a later version that only the journal had, and the journal one that the node had saved as a witness meanwhile. Either could have exposed a store that had gone back.

**The fix.** A node keeps the versions of all its devices. If the newest is not in the copy with the highest revision, it begins its account of deletions afresh.

**The tests.** `a_version_that_only_a_late_journal_had_is_still_reported` and `a_version_that_was_saved_while_the_journal_was_late_is_still_reported`.

**The cost.** It broke restores at first, as [below](#a-restore-that-had-lost-nothing-gave-errors).

## The end of a maintenance vouched for blank files

**How it showed.** An independent tester of these fixes found it on real processes. In a rolling restart each machine came up without its mount. The routine `weir node resume`, which `weir restart` gives too,
ended each doubt, and repair moved every copy beneath the mounts. Once those came, nothing could be read.

**The cause.** One command meant two things.

**The fix.** A resume ends no doubt and no trust unless it has `--former-disks-gone`, and it prints the doubts that are left. Wherever this entry speaks of a resume for that purpose, the flag is meant.

**The tests.** `a_rolling_restart_onto_blank_files_moves_nothing_beneath_their_mounts` and `former_disks_can_be_given_up_before_an_upgrade_is_finished`.

**The cost.** A flag. It must work at version 8, so it is sent as a disk's removal with an empty path, and no format changed.

**What was rejected.** To vouch only when the resume ends no maintenance would fail at its first repeat, after a lost reply or in a script.

## A former stand-in was used again without trust

**How it showed.** The same tester let three nodes in turn use the file beneath a mount, and get their own disks back. When the mounts were late a second time, all three used those files at once. The mounts then hid acknowledged writes.

**The cause.** A node takes back any disk that has its label, and only blank files needed trust.

**The fix.** A file in service at the path of a missing disk needs trust if it lies on another file system than the node's record has. Without it the node is in doubt, and the missing disk is not given up.
If that disk is mounted while the node runs, the file that it hides is drained.

**The tests.** `former_stand_ins_that_come_again_acknowledge_nothing_that_their_mounts_will_hide` and the one after it. The simulator's `lift` gives a file that lasts.

**The cost.** A node's trust has a new field. A disk that comes back after it was given up by command needs trust too, since nothing tells it from a former stand-in.

**What was rejected.** The node could leave such a file closed, as it does a blank one. But it may be the real disk, with last copies on it.

## Trust ended while a stand-in was still in use

**How it showed.** An independent tester of these fixes found it on real processes. A node got stand-ins for two disks in turn, and the first disk came back. The next node was then trusted, and the mounts hid acknowledged writes.

**The cause.** Only the first disks that a node gave up were recorded.

**The fix.** Trust records the first disk that is given up at each path, and lasts until all of those are back. If a node on trust then leaves all its disks, that is recorded too.

**The test.** `trust_lasts_until_the_last_stand_in_of_a_node_has_gone`.

**The cost.** A node's trust names paths.

## A full set of former stand-ins needed no trust

**How it showed.** The same tester started three nodes on files that had each been a stand-in before. All three took data, which the mounts then hid.

**The cause.** Those files know only of each other, so no disk was missing, and only a missing disk made the controller look.

**The fix.** A node's record has the disk that was last in service at each path. Another disk there after a start needs trust if it lies on another file system.

**The test.** `full_sets_of_former_stand_ins_acknowledge_nothing_that_their_mounts_will_hide`.

**The cost.** Two fields in a node's record, which is saved once more at each start.

**What was rejected.** To go by the file system alone would doubt every node whose files have been copied, or whose file systems get new identifiers at a start.

## Former stand-ins before an upgrade is finished

**How it showed.** The author of the fix for former stand-ins had noted it, and a test then lost data. At version 8, three nodes used files again that `weir disk add` had once taken.

**The cause.** No mounts are known until version 9 is on, so no such file needed trust.

**The fix.** Where no mounts are on record, any disk in service at the path of a missing one needs trust. The store cannot record that, so the missing disk is not given up unasked, and each term sees it again.

**The tests.** `nor_do_former_stand_ins_acknowledge_that_before_an_upgrade_is_finished` and the one after it.

**The cost.** Until the finish, such a missing disk needs `weir disk remove` or `weir node resume --former-disks-gone`, and a second node with one is in doubt. That holds too when it is the real disk that has come back.

**What is left.** If an operator has added stand-ins for all disks of several nodes, a full set of those is used again unasked until version 9 is on. No disk is missing then, and version 8 has no place in the store for a node's disks.
A leader could remember them, but the blackout that makes mounts late takes the leader too. `nor_do_full_sets_that_an_operator_has_added_before_an_upgrade_is_finished` is expected to fail.

## Nodes in doubt stopped the cell after a blackout

**How it showed.** The same tester let two nodes in doubt come back on their own disks in a blackout. Nothing was served again, and status advised erasing them.

**The cause.** Their records named the blank files, so the new term took them for nodes that had come back empty, and waited for those files.

**The fix.** Such a node counts as one that has restarted. The files have no data, but may have witnessed something. So the saves of nodes in doubt now count only where too few others are at hand.

**The tests.** `nodes_in_doubt_that_come_back_on_their_own_disks_in_a_blackout_hold_nothing_up` and `no_command_is_confirmed_by_nodes_in_doubt_alone_while_another_answers`.

**The cost.** It first let a command rest on nodes in doubt, as below.

**What was rejected.** To excuse nodes in doubt, as drained ones are, fails when most are in doubt, since a quorum must stay.

## A command that only nodes in doubt had saved was lost

**How it showed.** The author of the last fix had noted it, and a test proved it. A volume was created while three of four nodes were in doubt and the fourth was away. The mounts came and the store went back, and the volume was gone unnoticed.

**The fix.** A command is confirmed only by a quorum of nodes that are not in doubt, and status says when there is none. Commands that only change a node's state are excepted, since they are how an operator ends the doubt.
What a node has saved no longer counts once it is on other disks.

**The test.** `a_volume_whose_creation_only_nodes_in_doubt_have_saved_is_not_lost_unnoticed`.

**The cost.** For all other commands, nodes in doubt are as good as away.

**What this does not cover.** Writes go on with nodes in doubt among their witnesses, if too few others are at hand. Their copies lie on other nodes, and show a rollback themselves.

## A restore that had lost nothing gave errors

**How it showed.** The same tester restarted a controller, and later killed the cell, backed its store up and restored it. Reads gave EIO (P49).

**The cause.** Most tables keep the metadata versions that they got at the start. Since a node keeps the versions of all its devices, those brought back a term that had long been validated, and a node that knows of another term than the backup's does not vouch for what it never had.

**The fix.** A copy is left out if the same incarnation has written a later one, or if it is on flash that the journal has left. Only a device that was away can know more.

**The test.** `a_term_that_has_been_validated_is_not_reported_again_after_a_start`.

**The cost.** Flash that once had the journal was at first recognised only by the node's list of intact incarnations, which is cleared or runs over.
From version 9 on the membership also says which incarnation moved the journal off it, in up to 11 bytes, and `a_term_that_has_been_validated_is_not_reported_again_after_many_starts` shows that. The flash is left out only if that incarnation wrote it last.
Version 8 can record nothing, so after a move at that version such a restore may again need `accept-loss`. `nor_is_it_if_the_journal_has_moved_at_version_8` is expected to fail.
To leave out all flash without the journal is not safe: a journal that was given up while it was late may have the only copy of a version, and an error is better than a rollback that goes unnoticed.

## Spare flash was formatted

**How it showed.** The same tester started a node once without its spindle and its journal. Its spare flash was formatted for the new identity, and later counted as another node's. Three such devices outvoted the real disks.

**The fix.** Spare flash beside blank disks is left as it is, and all of an identity's flash has one vote.

**The test.** `starts_on_blank_files_leave_spare_flash_as_it_is_however_much_there_is`.

**The cost.** If the other disks are really gone, the node joins without that flash until it is erased, as status says.

## A stray flash file outvoted the spindle

**How it showed.** Another independent tester found it on real processes. Nodes with one spindle and one flash file had each started once without both mounts. After a blackout only the flash was late.
Each node took the identity of the file beneath that mount and kept it until it was restarted. Nothing was served, and status advised erasing the real spindles.

**The cause.** The fix above gave a tie to flash. And a node chose its identity only at its start, when the labels cannot tell which of two is the real one.

**The fix.** A tie goes to the spindles. A node that has turned a disk away votes again when one of its paths comes to lead elsewhere, and changes over if that disk's identity wins.
The words about such a disk no longer advise erasing it outright.

**The tests.** `a_stray_flash_file_does_not_outvote_the_node_s_spindle` and the one after it.

**The cost.** Real flash beside a stray spindle is now the one that is turned away until the mount comes. A node that started on none of its own disks still needs a restart, as status says.

## A new disk was not used, and a node changed over the wrong way

**How it showed.** An independent tester of the fix above found both on real processes. A node whose spindle had died started on a stray file. A new disk was mounted over that, and `weir disk add` said "in service" but did nothing.
After the same on a second node and a blackout, acknowledged data lay only beneath the mounts.
And a node that ran on its own spindles changed to the stray files when one mount went away, and could not change back.

**The cause.** The command took any disk in service at the path for the one that was meant. The second vote did not tell a mount that goes from one that comes, and left the former disks locked.

**The fix.** A device says whether its path still leads to it, and if not, whether its own mount is still there. `weir disk add` puts the disk that is at the path now to use, and drains the hidden file. It refuses other paths until then.
A disk whose mount has gone keeps its vote, and a change of identity closes the files that it leaves.

**The tests.** `a_disk_that_is_added_over_a_file_in_service_takes_its_place` and `a_node_keeps_its_own_disks_when_their_mount_goes`.

**The cost.** No other disk can be added to a node while a mount hides an active one.

**That fix caused a bug,** which the next tester found on real processes. After a disk's mount had gone, `weir disk add` made a file beneath the mount point, and drained the healthy disk into it.
The command is now refused there (`a_node_takes_no_file_beneath_a_mount_that_has_gone_even_at_a_command`). So it is where the link to a block device in service leads to another, at which it had succeeded and done nothing.
Such a disk must be drained and removed first. `a_block_device_whose_link_is_changed_is_drained_and_then_replaced` tries that on loop devices.

**That refusal was a dead end** in a small or full cell, as an independent tester of the core found on real processes. The drain needed a new disk first, and every other path was refused too.
A disk whose mount or link has gone now bars no path that is new to the node (`a_disk_whose_mount_has_gone_is_replaced_by_one_at_a_new_path`). Such a disk is drained and gets no new data.
The next tester found that a node all of whose mounts had gone then took data on a disk that no disk at its next start named. So one active disk must still be at its path (`no_disk_is_added_while_the_next_start_would_find_none_that_names_it`).
Another found the same for a disk that had been added earlier. While all the disks that the node's flags name are astray, the added ones now are too (`an_added_disk_does_not_stay_active_while_the_next_start_would_find_none_that_names_it`). Status then wrongly says of them too that their paths lead elsewhere,
and in a cell of three nodes writes wait. That attempt fell short: the next tester removed the astray disks, as status advises, and the added ones took data again. `an_added_disk_that_the_next_start_would_not_find_is_not_active_again_once_the_others_have_been_removed` is expected to fail.
To keep them drained would also stop a node whose flags have been changed for its next start, which it cannot know.
To allow its own path if another file system is mounted there was rejected, since that may be a blank one that lay beneath the real one. So a disk that has just failed is still refused there for the seconds until its node has noticed.

**It left another,** which that tester saw in the code and a test then proved. `weir disk add` over hidden flash whose file system was full gave up the journal, with the slots that were only there, since only a disk that took writes was drained.
Any hidden flash that can be read is now drained, and is removed once it is empty (`flash_that_is_added_over_a_full_or_read_only_journal_does_not_cost_its_slots`). Until then the node takes no appends, as with flash that is added at another path.
A full spindle counts as failed and its pieces are moved, so the command is rightly refused until it is empty (`a_spindle_is_added_over_a_full_one_once_that_has_been_emptied`).

## A running node wrote to a disk that its next start would not find

**How it showed.** The same testers found it on real processes. A blank disk was mounted over a file in service, or the link to a block device was changed. Status said nothing, and the nodes went on acknowledging writes.
After a blackout those lay on disks that no path led to.

**The cause.** Only `weir disk add` looked whether a path still leads to the disk in service.

**The fix.** The node looks every 5 s, at each command, and whenever it has opened its store. A disk that is *astray* is drained for as long as that lasts, and its open pieces are closed.
Its pieces are moved, or its journal is emptied and left. Nothing about it is saved, so it is in service again once its path is back. From version 9 a heartbeat names such paths, status says what to do, and `--former-disks-gone` is refused.

**The tests.** `running_nodes_acknowledge_nothing_on_disks_that_blank_ones_are_mounted_over` and the one after it, and `a_hidden_disk_takes_nothing_that_the_next_start_will_miss` and those beside it.

**The cost.** A heartbeat has a new field from version 9. Before that, status only shows the disk as draining, and the node's log says why. Writes wait if too many nodes have their only flash astray, and so can a takeover.
If the cell lacks its headroom without the spindles that are astray, writes [wait and then get ENOSPC](last-spindle.md#writes-were-refused-while-paths-were-away-for-seconds).
A link that changes to another port of the same disk counts too, until the node is restarted.

**What the next tester found.** A mount that the node's user may not enter was missed, since only "no such file" counted. Now so does each error that says that a path cannot be followed (`a_device_knows_when_its_path_can_no_longer_be_followed`).

**What this does not cover.** What a disk took before the node looked is as safe as what it held already: it is moved if there is room, and is otherwise out of reach after a start until the path is back.

**What was rejected.** To report the disk as failed needs no new field. But the controller would then no longer see a former stand-in in service, and would end the doubt about it.
To stop the whole node would punish its other disks for one that was pulled.

## A drained node lost its drain

**How it showed.** An independent tester saw it in the code, and a test proved it. A drained node started once without its mounts. Back on its own disks it took data again, although the operator took it for empty.

**The cause.** Any change of disks ended the drain of an empty node, since new disks are how such a node is put back to work.

**The fix.** The node's record keeps the disks on which it was drained, and it is drained again if it returns on them. A resume ends that, and so does the drain of another node that has counted on this one.
Nor does a return to disks that it was known only to have left end a drain.

**The tests.** `a_drained_node_that_has_started_without_its_mounts_is_still_drained_on_its_own_disks` and the three after it.

**The cost.** A node's record has a new field from version 9.

**What was rejected.** To keep the drain on all blank disks needs no field, but every replacement of a node's disks would then need a resume.

**That fix was incomplete,** as the next tester found on real processes. A node that still had pieces started on blank files on its own file system, and its drain ended there. Its own disks then counted as new ones, since they had not been recorded and no trust awaited them.
They are now recorded whether or not the node is empty, and no return to disks that it has had before ends a drain (`so_does_one_that_ends_on_blank_files_on_the_node_s_own_file_system`).
A further set of blank files on the same file system still counts as a replacement, and ends the drain.

**What is left.** Until version 9 is on, only the leader remembers those disks, so a failover in between still ends the drain. `so_it_is_after_a_failover_before_an_upgrade_is_finished` is expected to fail.

## A replaced disk held up other drains

**How it showed.** An independent tester of the operator's work found it on real processes. An empty disk was drained, removed and replaced between two heartbeats. For 15 s the controller refused other drains and maintenance.

**The cause.** It waited for a heartbeat in which no disk was active at that path, and the new disk was.

**The fix.** It waits for the disk with that identity. The test is `a_disk_that_is_replaced_between_two_heartbeats_holds_up_no_other_drain`, and it cost nothing.

**What stays.** A drain whose call to the node has failed still holds up others for 15 s, or until it is repeated or resumed. The node may have begun it, so its room cannot be counted on.

## An open piece is not found again

At b7335da0, `weir-sim seed 9 --signed-late` stalled. The seed has passed since, but only because other changes shifted it.

**What happened.** A blackout destroyed n0 and the flash of n3. Then n4, which had the third copy of three open extents, started without its spindle. Its inventory listed those pieces as damaged, so the controller noted them as missing.
The spindle returned a second later. But an inventory finds a piece again only if its extent is sealed, and no gateway could seal these, since they waited for the flash of n3. `weir node rejoin n3` would have ended that wait,
and was refused for as long as the run lasted, because the controller saw no other copy. Nothing was lost. A new term forgets the note.

**A wrong guess.** A `disk add` for the journal of n2 came just before, and seemed to have made the controller expect its loss. A print of each piece's state showed that n2 had no part in it.

**The fix.** The plain fix drops the note when an inventory lists the open piece as whole. But only its node knows how long an open piece should be, so a copy that has lost its tail would then count too,
and the command would give up a last copy without asking.
The node already records the incarnations of which it has lost nothing, and a takeover believes that record. So its inventory now lists them, and the note is dropped only for a piece that was placed in one of those.
