# After a restore, a drain never ended (M14, P22)

An independent review drained a node after a restore, as status advised. The command waited until the node used nothing, but pieces from after the backup are unknown to the store, and are neither moved nor deleted.

Status now leaves those out of what a draining node uses, and goes on warning of them. `a_drain_ends_after_a_restore` shows it. The fix costs nothing.

## The drain of one disk, and the room

The node itself counts what is left on a disk, so that drain still never ended. The promise check also found that such pieces kept their room with no volumes left.
Nothing in a cell can show that no later backup exists, so they cannot be deleted unasked.

`weir metadata finish-restore` is the operator's word for that. Status and the refusal of `weir disk remove` name it, and so does `weir disk drain --wait`, which fails once nothing else is left to move.

- The word is one number in the cell's record, below which any piece that nothing refers to is deleted. So it outlasts failovers, and reaches a node whenever that returns.
- The number lies above all such pieces that nodes have listed. They may be above the store's own, if it has gone back past an earlier restore.
- The store then issues only identifiers above it. A flag would also have covered whatever this store writes and then forgets.
- A restore clears the number. The call names the term that the operator saw, so a late repeat cannot finish a second restore.

The tests are in [`finished_restores.rs`](../../crates/testing/sim/tests/scenarios/metadata/finished_restores.rs). The two that showed the bugs now give that word, and first check that nothing is deleted without it.
`the_drain_of_a_disk_with_pieces_from_after_the_backup_ends_once_the_restore_is_finished` runs the commands.

**What it cost.** Version 9 has a new call, and a new field in the cell's record. Before `weir upgrade finish` the pieces stay, and status says so.
Having nodes move such pieces between their own spindles was not tried: it would give no room back, and recovery would have to settle a piece that two tables list.

## Pieces of stripes that were found

An independent tester of the fixes to restores found on real processes that the hang was back. A piece of a [found stripe](restore-hangs-the-volume.md#finding-the-stripe) was kept even if too few of
its fellows were left, or if the stripe waited for `accept-loss`. Nothing moved it, the drain waited for it, and status was silent.

- Status now warns of such pieces. Once nothing else is left, `--wait` fails and says what to do, for a node as for a disk. The node does not look empty, since its piece may be all that is left of an extent.
- After `finish-restore --no-more-nodes`, a stripe is deleted if it has too few pieces on all disks together. For that, every node that has not been forgotten must have given an inventory since,
  with no disk missing, in doubt or used on trust.

The tests are `a_node_with_a_piece_of_a_stripe_that_cannot_be_used_says_so_and_is_drained_once_the_restore_is_finished` and the two after it. The fix changes no format.

The tester also suspected a wrong answer if a stripe is taken while two of its nodes are away, since each may be listed for the other's piece. A read names the piece, so such a node only answers that it
lacks it, and both pieces are rebuilt (`a_stripe_that_is_found_while_two_of_its_nodes_are_away_reads_right_once_they_are_back`). Until then they add no redundancy, and status counts the extent as degraded.

## Nodes that joined after the backup

At first, any `finish-restore` gave such stripes up. An independent tester of that fix found on real processes that it lost data. The search took the restored store's members for all nodes,
but those that joined after the backup are unknown until they call, and being the emptiest they have many of the new stripes. If they were slower than the operator, the pieces on the old nodes were deleted, and then theirs.

No search can be complete, so every such piece now stays, status says which nodes to start, and a drain's `--wait` fails with that reason. Only `--no-more-nodes` ends the search.
That word is not stored: a new term keeps whatever is left, and status asks for it again. `finishing_the_restore_does_not_delete_a_stripe_whose_other_pieces_are_on_nodes_added_after_the_backup` shows the bug.

**What it cost.** The call has a new field, and a drain may need one more command. The two tests of such drains had expected the plain word to delete the pieces, which was the bug. They now check that it does not, and then give the flag.
A provenance that lists its stripe's nodes was not tried, since it would take room in the record of every piece.

## A node that is listed for an extent that has gone

The same tester found that `node drain --wait` still hung if the backup listed the node for an extent that had been cleaned since. Nothing can rebuild such a piece, and it counted as used. So it did for an open extent that waited for `accept-loss`.
Once nothing else is left, status now says so and `--wait` fails. The node does not look empty, since a disk with the piece may return.
`the_drain_of_a_node_that_is_listed_for_an_extent_that_has_gone_says_so` and the test after it show it, and the fix costs nothing.
