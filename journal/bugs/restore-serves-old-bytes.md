# After a restore, writes from before the backup read as older bytes (M5)

None of the tests below is expected to fail any more. Each now passes, or [has gone](../replaced-tests.md) with version 8 or with the mechanism that it tested.

An independent review restored a backup in which an extent was open. It had been sealed and encoded since, so every node answered the fence with no slots.
The takeover took it for an extent that was never written, and deleted it without a word.

A gateway now knows an extent from a backup by the gap of 2^32 that a restore leaves in the numbers. For such an extent an absent copy proves nothing, unless its node
has been up ever since and would remember having deleted it. With no other copy, requests get an error, and status names the volume, until an operator
[accepts the loss](guessed-log-end.md). There are no disks to wait for, which is why they do not wait.

`writes_whose_open_extent_has_been_encoded_since_the_backup_do_not_read_as_older_bytes` shows it.

**What it cost.** A busy log keeps an empty extent ready, which may make its volume need the command although it has lost nothing. The answer to a fence has a new field in version 9.

An independent review read the fix against nodes of version 8, backups that version 8 restored, and deletions that a node has forgotten, and found no fault.

## A tail that a takeover has moved

The same could happen with every piece still in its place. A takeover that lacks a copy writes the log's last blocks again elsewhere, and seals the extent without them, although they may have been acknowledged.
A restored backup in which that extent was open knew nothing of the new place. The shortened copies vouched for their length, and the blocks read as older bytes with no warning.

A sealed copy is now intact only if its node knows that the seal cut nothing off, which its record says from version 9 on. Otherwise the volume gives errors until the loss is accepted.
`a_write_that_a_takeover_has_moved_since_the_backup_does_not_read_as_older_bytes` shows it, and `an_extent_that_has_only_been_sealed_since_the_backup_needs_no_acceptance` shows the usual case.

**What it cost.** A piece's record has one more byte. A copy that was sealed at version 8 vouches for nothing once its node has restarted, so more restores from before an upgrade need the command.

## The fix gave errors after a restore that had lost nothing (P49)

The promise check killed every process under load, took a backup and restored it at once. Every busy volume gave errors, since the restarted nodes could not vouch for its empty extent.

A node now saves the version of its last deletion before it deletes, and moves that on to each new term that has validated it. A restore notes the backup's version in the history of terms.
Heartbeats' replies, deletions and fences carry it. A node whose last deletion is of the backup's term, and no later, has deleted no piece that the backup names. It keeps that verdict under the nonce of this one restore.

- Revisions of different terms are not compared, since the backup may be of a store that was rolled back and went on.
- An extent that has been through two restores is not vouched for, since the first may have found it gone.
- Two nodes must vouch, unless the extent has one copy, and [now all must](#the-same-for-a-log-that-is-not-empty). One alone may have been rolled back to before the extent was written.

`a_restore_needs_no_acceptance_if_the_nodes_have_restarted_and_an_open_extent_is_empty` shows it, and the tests after it show each way of being wrong.

**What it cost.** Version 9 has a new field in four messages, and up to 34 more bytes in a journal frame's header. The command is still needed for an empty extent
at version 8, after two restores, or if its nodes have restarted and have deleted anything or met another term since the backup.

An independent review found that a node whose flash was late after the restore went on from the older account in its tables, which then replaced the journal's. It vouched for a piece that it had deleted
(`a_node_does_not_deny_a_deletion_since_the_backup_because_its_flash_was_late`). No older bytes were seen in a simulated cell. A node that starts without its latest records now begins its account afresh, so it may need the command too.
The review also read the fix against races of heartbeats with deletions, deletions at version 8 and the smallest journals, and found no fault there.

## An empty extent that was given up (P49)

A busy machine showed this in the real test of a backup of etcd. A gateway gives up an empty extent when one of its nodes is slow, or when the log comes to rest. Its nodes then counted that as a deletion, and vouched for nothing.

A node no longer counts the deletion of a piece that it does not have, has not lost, and cannot have on a disk that is away. Once it has restarted, that leaves it as it would be if the call had never come.
This was tried once before and dropped, because the real test failed as often. The reason was the third case below.
`a_restore_needs_no_acceptance_if_a_node_of_an_empty_extent_has_been_slow_and_the_nodes_have_restarted`, `a_volume_that_was_last_written_just_before_the_backup_is_read_after_the_restore` and `only_the_deletion_of_a_piece_that_a_node_had_ends_its_vouching` show it.

Thinking that through showed a way to be wrong that had been there before. A node that had lost a disk with a sealed piece, and had restarted, vouched that it had never had the piece.
Two such nodes could have made a written extent look empty. A loss now begins the account of deletions afresh (`the_loss_of_a_disk_with_sealed_pieces_ends_a_node_s_vouching`).

**What it cost.** A node that has lost a disk since the backup vouches for no empty extent once it has restarted. No format has changed.

## Two more ways to make a written extent look empty

An independent tester of that fix found both on real processes. After a restore, writes from before the backup read as zeros, with no warning.

**A node that had lost a spindle, and had not restarted.** It kept no record of the sealed pieces that went with the spindle, and was sent no deletion while it counted as lost. So it swore that it had never had the piece, and one running node is believed.
It now no longer claims to recall any piece up to the newest that it has lost in this way. `the_loss_of_a_disk_with_sealed_pieces_ends_a_node_s_vouching` asks before the restart too.

**Two nodes on old images of their disks,** with 3 copies. Both vouched that the extent was empty, and outvoted the third, which said that it might have deleted its piece. The fix above had made that easier, since the deletion of a piece that they lacked no longer told them of their gap.
Restarted nodes are now believed only if every copy vouches. `after_a_restore_one_restarted_node_does_not_prove_that_an_extent_is_empty` shows it.

**What it cost.** An empty extent with 3 copies needs the loss to be accepted if any one of its restarted nodes cannot vouch, where it took two.

## The same for a log that is not empty

The next tester found two more on real processes. The two old images were still believed if the third node had been drained and switched off, since at first only the copies that answered had to agree.
And a single node on an old image cut a log short, if the other copies had been deleted since the backup, as encoding does. Only empty copies had been doubted.

After a restore, the open copy of a restarted node is now believed only if all the extent's nodes answer, and each is intact and has its piece or vouches that it has deleted none. Within a policy's tolerance one of those is right.
A sealed piece is whole on any image, so it is still believed alone, and a fence's reply now says which it is. So is a node that has kept running. `after_a_restore_one_restarted_node_proves_where_an_extent_ends_only_if_its_piece_is_sealed` and the test before it show that.

A third tester found three faults in that. A node that had been rolled back, and was then told to seal a piece at more slots than it had, recorded it as whole (`a_copy_that_is_shorter_than_its_seal_is_not_intact`).
A takeover kept an answer as doubted after the reason had gone, so nodes that answered in turns gave errors (`a_restore_needs_no_acceptance_if_the_nodes_of_the_open_extents_answer_in_turns`).
And a spare that the controller had made for a late node was never sure, so a loss had to be accepted though every node was back (`a_restore_needs_no_acceptance_if_a_node_of_the_open_extents_is_late`). All are mended.

**What it cost.** The reply to a fence has one more field at version 9. After a restore and a blackout, a volume with 3 copies no longer goes on without a node of an open extent, and needs `accept-loss` if that is gone for good.
That cannot be had together with the right answer, since a node that is away looks like one that was drained.

**What is left.** A node of version 8 does not say whether its piece is sealed, so its copy is believed as before. To doubt them all would stop a volume whenever a copy had moved, at a version that has no `accept-loss`.

## What is left of P49

`a_restore_that_has_lost_nothing_needs_no_acceptance_at_version_8` and `two_restores_in_a_row_that_have_lost_nothing_need_no_acceptance` are expected to fail. Both give errors and no wrong answer, and accepting loses nothing. No fix has been tried.
At version 8 a node may neither save its account of deletions nor be asked for it. For two restores, each node would have to keep a verdict on every restore that an open extent has been through, including those that no controller ever ran on.

The third case is any deletion since the backup, whichever volume it is for (`a_restore_needs_no_acceptance_if_pieces_of_another_volume_have_been_deleted_since`). A slow node is enough, if a gateway gives up an extent that it has begun to write.
With one node paused again and again, 3 runs of 16 asked for an acceptance after the fix above, and in each a node had deleted such pieces.
A node would have to save which pieces it has deleted. A list that fits a journal frame's header runs over within moments in a busy cell, so none was built.

The fourth is an empty extent that was given up, if its nodes have kept running (`a_restore_needs_no_acceptance_if_a_node_of_an_empty_extent_has_been_slow_and_the_nodes_have_kept_running`). They remember the deletion, and that memory is also what stops a node from denying a piece that it has lost, so it was left.

The check of the promises also got errors from a volume that no client had changed since the backup. The cleaner merges a volume's extents seconds after its last write, and deletes those that the backup names.
`a_volume_of_small_extents_that_was_last_written_just_before_the_backup_is_read_after_the_restore` is expected to fail, and passes its first half, in which the backup waits. Nodes do not know of backups, so a fix would have to keep every cleaned extent for as long as one may be restored.

## A volume that was deleted just before an orderly stop

An independent tester of the operator's tools found this case of P49 on real processes. A deletion leaves a volume's extents open until a gateway adopts it, about 10 s later, so an orderly stop in that time does not seal them.
The volume then meets the cases above: a restore at version 8, or two in a row. That is still open, and no fix was tried. Status advised `weir volume accept-loss`, which knows no deleted volume, and now says to undelete it first (`status_does_not_advise_to_accept_the_loss_of_a_volume_that_is_still_deleted`).
