# Two drains that never ended

## Disks that had been given up

An independent test of repair and space at 4c34823a found this. After `node rejoin --lose-data`, status still hoped for lost blocks from that node's former disks, and another node's drain waited for them.
Only forgetting a node ended that hope.

Now `--lose-data` on a rejoin, or on adding or removing a disk, notes the node. Once it lacks no disk and has listed its pieces, those that it does not hold are dropped from every former layout.
Dropping them at the command would also give up pieces on another disk that is only late. Dropping them after any full inventory would give up data that no operator has.
The note is not saved. After a failover in those moments the hope stays, and repeating `node rejoin --lose-data` ends it.

The test is `a_drain_does_not_wait_for_disks_that_a_rejoin_has_given_up`.

**That fix lost data,** as an independent test of the operator's tools at 1809a7e9 showed. A spindle was removed with `--lose-data`, turned out to have a loose cable, and was added again. Its lost blocks stayed lost,
because the other pieces of their former stripes had been deleted at once. Such pieces are now only marked, and a former layout is dropped when a drain really waits for it.
The marks are not saved, which errs towards keeping: a drain after a failover waits until the command is repeated. The test is `a_spindle_that_was_given_up_and_is_taken_back_brings_its_lost_block_back`.

## Old pieces are moved

**Found.** An independent test of the clients at c910624c restarted the controller after `disk remove --lose-data`. The drain waited again, and that command cannot be repeated.
A drain also waited for any node that was simply absent, which had been stated as a limit since seed 81040320.

**Cause.** Nothing could move a piece of a former stripe, so a drain had to choose between waiting and giving up lost blocks.

**Fix.** The marks are gone. Such a piece is copied as if it were an extent of one copy, with an ordinary job and its check, so nodes need no change.
A damaged piece fails that job. The stripe's other pieces are then copied, which proves them sound, and it is dropped: they give every slot together with any piece that returns.
What is known of damage is only in the leader's memory, and a new leader finds it out again.

**An option not taken.** A salvage could copy the damaged piece with marks. But parity treats a mark like any slot, so a later salvage could decode a row from it, and return wrong bytes.

**Cost.** Draining a damaged piece copies up to the size of its extent.

**Left.** If two pieces of one former stripe are damaged, each is needed for the other's slots, and their drains wait. No job can write a slot that fails its checksum,
and no record or call can say which slots of a piece to leave out. So moving those needs a new format. Overwriting the blocks, giving up the absent disk or forgetting either node ends the wait.

**Tests.** `a_drain_moves_the_old_pieces_of_a_stripe_whose_lost_slot_then_still_comes_back`, and the one after it.

## What has been given up is saved

**Found.** An independent review at d50c1057 saw that two damaged pieces now held up a drain even after `--lose-data`. An independent test of the fixes to room at 136461a5 drained the very node whose disk had been given up.
That never ended either, since its erased pieces counted as its used bytes.

**Fix.** The marks are back, and are in the extent's record: a piece that is given up is listed twice as absent, which 0.3.0 reads as once. It is still hoped for, and is let go only if a drain needs that,
and its node has listed all its disks without finding it. Status names a draining node that waits for its own absent piece.

**An option not taken.** A node that lacks no disk and does not list the piece looks given up with no mark at all. But its disk may have been removed without `--lose-data`, before the damage was found.

**Cost.** A spindle that is taken back after such a drain no longer brings its blocks back.

**Left.** The marks are saved by the tick after the command. A failover in between loses them, as does a salvage that is under way or that 0.3.0 plans. `weir node rejoin --lose-data` can be repeated, and sets them again.

**Tests.** `no_drain_waits_for_a_given_up_disk_even_with_two_damaged_pieces_and_a_failover`, and the one after it.

## The last spindle of a recorder

An independent test of the nodes' disks at 4c34823a found this. With dead flash, the copy of the metadata had moved to the only spindle. It had nowhere else to go, and counted as 4 MiB that the drain waited for.

It no longer counts once no other device of the node stays in service. Deleting the copy was the other option, but it is of use for as long as the disk is there.
`disk remove` is still refused for that very last disk, since the node has nowhere to save the change. The node is forgotten instead, or given another disk first.

The test is `the_last_spindle_of_a_recorder_without_flash_is_drained`.

## The word on one disk gave up another

An independent test of that fix at f207e82e removed a spindle without `--lose-data`, and later gave that flag for the same node's flash. A drain of healthy nodes then dropped the old pieces, and the spindle brought no block back.
The mark had been made for any disk of the node, and a marked layout was dropped as soon as a drain met it. Now only a spindle's removal marks, and a layout is dropped only if damage keeps its pieces from being moved.
The test is `a_drain_moves_sound_old_pieces_even_if_they_wait_only_for_a_given_up_spindle`. It has since been seen to fail with the earlier rule for dropping.

**That still lost data.** One spindle was removed before a repair had met the damage, and so without the flag. The word on a second spindle then covered the first, and a drain dropped the old pieces.

**Fix.** No command about one disk marks a piece any more. Only `node rejoin` and `node forget` do, whose `--lose-data` is about all that the node lacks. Status says that one disk is not enough.

**An option not taken.** The only disk that a node has ever lost must have had the piece. But changes of the list are counted only from version 10 on, so the controller cannot know that it is the only one.

**Cost.** After `disk remove` or `disk add` with `--lose-data`, a drain that cannot move the old pieces needs one more command. So does the drain of that node itself. An independent test of the data paths at 4f884d3a counts that wait as a hang. We keep it, since the other choice is a guess that loses blocks.

**Tests.** `the_word_on_one_spindle_does_not_give_up_another_that_was_removed_without_it`, and the one after it.

## A dead partner counted as sound

A review of 5327d398 suspected this, and an independent test of the data paths at 4f884d3a showed it. A damaged piece is dropped once its partners have been copied, and all are dropped if too few are sound and the absent disk has been given up.
A partner on a dead node could not be copied, and was not known to be damaged either, so the drain did neither.

A partner on a lost or forgotten node no longer counts as sound. One on a failed disk of a running node is still waited for, and status now names that node.
The tests are `no_drain_waits_for_the_dead_partner_of_a_piece_that_has_been_given_up` and the one after it.

## No node outside the stripe

The same test drained two of six nodes. The second one's old piece found no failure domain outside its stripe, and waited in silence, even once the absent disk had been given up.

Such a piece may now share a domain with another, since old pieces are nobody's redundancy. If every node that stays has one, status asks for another node, and giving up the absent disks ends the wait.
Two pieces on one node would need another format. To refuse the drain would keep the node's other data on it too, and a drain can run into this after it has begun.

The tests are `an_old_piece_shares_a_failure_domain_if_a_drain_leaves_it_no_other` and the one after it.
