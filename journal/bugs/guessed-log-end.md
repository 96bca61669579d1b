# A takeover guessed where the log ended (L7, and the takeover's side of L3)

An independent review found that a new owner served the bytes from before acknowledged writes, and had whole copies deleted, with no warning.
A log is now ended only on the word of an intact copy. Otherwise the volume waits, until the disks return or an operator accepts the loss.
That cost the 15 s in which a volume with 3 copies served after a blackout without one node.

## How it showed

After a blackout: when all the copies' nodes started on blank disks, or were forgotten; when one copy was wiped and a bit had flipped in the other;
and with 3 copies, when two disks had rotted or gone back while the third node took 30 s to boot.

## The causes, and the fixes

| Cause | Fix |
|---|---|
| Once every copy had answered or been forgotten, the longest was the end, even if none could know | `find_end` needs an intact copy. The others are asked again twice a second, in case their disks return |
| The log was cut at any slot that no copy could supply | Only if an intact copy ends before that slot |
| A node took a rotten slot at its journal's end for a torn one, and called the copy intact | It marks the piece as damaged if a later frame of the same start confirms the slot's frame, or if the checksum is off by one bit (`node/catalog/rot`) |
| A silent third copy was passed over after 3 s | Only once the two others have been back for `rebuild_after` |
| `node forget` gave up a last copy without a word, and for good | It is refused without `--lose-data`, and `node resume` undoes it |

`weir volume accept-loss` is the way out. It names the volume by identifier, is kept in the volume's record, and covers only the extents that
exist. It is refused unless an owner has just reported a loss, so that it is never a standing permission.

The rule must not call for an operator within the tolerance, so an unharmed copy must always be intact. It was not, in two ways. A node
remembered only 8 starts, and now remembers 128. And a node that had given up a disk vouched for nothing until its next start, and now does again once what it lost is on record (`node/store/vouch`).

## The tests

`scenarios/lost_log_tail.rs`; `torn_appends_and_unwritten_extents_need_no_operator_while_one_copy_is_unharmed`;
`a_copy_whose_end_has_rotted_is_not_intact_but_one_whose_end_may_be_torn_is`; and the model, which now lets every copy fail noticeably, and checks that no tolerated fault calls for an operator.

## What it cost

- **Availability.** After a blackout that one node or disk does not survive, a volume with 3 copies that was being written waits for `rebuild_after`, which is ten minutes by default, or for `node forget` or `disk remove`. It used to serve after 10 s.
- Beyond the tolerance a volume waits even if its doubtful extent was empty, or is whole.
- **Formats.** Version 9 has two new calls, and a field each in a volume's record, the cell's settings and `ForgetNode`. The rule itself works at version 8, but a loss can be accepted only after `upgrade finish`.
  Until then a third copy is waited for for ten minutes, whatever `rebuild_after` is, and a node with a last copy can be forgotten once it is lost, since it might otherwise block the upgrade.
- A node's membership grows by up to 1.2 KB. The rule itself does not slow writes, but the receipts below do.

## What an independent review of the fix found

| Fault | Mended by | Test |
|---|---|---|
| After a long outage all three nodes were lost, so the third was passed over the moment that two had returned, and old bytes were served | The wait counts from the others' return. [Their nodes count it](restless-client.md) | `two_disks_that_go_back_lose_nothing_when_the_third_node_is_slow_to_boot_after_a_long_outage` |
| A third node that only the controller could reach was waited for for ever | Every kind of silence counts | `a_volume_with_three_copies_serves_when_every_node_returns_but_no_gateway_can_reach_one` |
| An acceptance given as the disks returned stayed in force, and a later loss was served in silence | It ends when the owner next opens or seals an extent. If that owner fails before its checkpoint, the command is needed again | `an_acceptance_that_was_not_needed_covers_no_later_loss` |
| Version 8 skips no sequence number, so a frame that was torn before one of its starts passed for rotten, and could call for an operator | In frames from before `upgrade finish`, an incarnation that the scan has not seen yet counts as a start too. So wide rot in the commit before that frame passes for a tear, as it did | `a_frame_is_confirmed_only_by_the_incarnation_that_wrote_it` |

Version 8 read its data from nodes that this release had started 135 times. Third nodes with hung, failed, blank or unwritable disks were all passed over in time. Two seeds that waited for a blank or a foreign disk had only lacked the simulator's `disk add`.
By reading alone: a tear in a sector that differs in one bit from what lay there counts as rot, which can call for an operator but loses nothing.

## What could not be kept

**Both the data and the 15 s.** Take two runs. In one, a write is acknowledged, two disks go back to just before it, and the third node boots slowly. In the other the write was
never made, and the third node is dead. For the first 15 s every running process sees the same in both, so a read that is answered in the second is answered wrongly in the first. The model finds that
run (`PassOverASlowNode`). Serving at once and merging the third copy later keeps the data, but not the answers. Only a fourth witness of every acknowledgement would do, which is a fourth durable write.

## Wide rot in a node's very last commit

A power cut can leave the same bytes, from a write that was never acknowledged. So such a slot passed for torn, the copy stayed intact, and if it was the only one left, older bytes were served.

**The fix.** After a commit is durable, the node writes its sequence to the last page of the flash device, and answers only when that *receipt* is durable too (`node/store/commit/receipt`). A bad slot in
a frame that has a receipt is rot. If the frame itself cannot be found, since both copies of its header lie in one sector, the node vouches for no earlier piece. So it is with a hole before later frames.
A torn commit has no receipt, so a plain blackout needs no operator.

**The tests.** `one_copy_wiped_and_a_sector_spoiled_in_the_last_commit_of_the_other_do_not_bring_back_old_bytes`, and `a_copy_is_not_intact_whichever_sector_of_its_last_acknowledged_append_has_rotted`.

**The cost.** An append waits for two durable writes to flash in a row, and flash takes up to one more page for each commit. The next commit does not wait for the receipt.
[On a real disk](../earlier-figures.md#what-the-fixes-of-020-cost), with the other fixes, a lone write takes 0.81 ms instead of 0.57, and one volume at depth 64 takes 16% fewer small writes.
The cache is one page smaller, so it starts empty after the upgrade. Receipts begin at `weir upgrade finish`, since they are marked by [the secret](forged-frames.md).

**What was rejected.** No evidence within one write can do, because a tear may leave any sector as garbage. A receipt that nobody waits for leaves open just the moment of the power cut. A confirming
frame in the journal needs room there, which a full journal lacks.

**The limit.** Damage that takes both the receipt and the last frame's header leaves a disk that has gone back unnoticed. [Read errors there are noticed.](unreadable-receipt.md)

**An independent review** ran the node's random power cuts at version 9 and across the switch, and every copy stayed intact. Then it spoiled the header of each frame in turn, and found five ways in which a copy still
vouched for less than was acknowledged. Each has a test in `tests/node/damage.rs`.

| The lost frame | What now tells |
|---|---|
| Is from before the last start, or before a commit that failed | The piece's *length*, which is logged with each record of an unsealed piece. All are logged after those events |
| Is in a closed segment | Its summary, which now counts although the first frame is gone. Where there is no room for one, the lengths are logged when the segment is closed |
| Is in a segment that was closed just before the power cut | The search for holes, which now goes back through that segment |
| Is the first of the newest segment, and the receipt is torn | A scan of the first segment that looks empty |

That costs some 30 bytes for each such record, and one more segment to read at a start.

## A power cut during an upgrade

**How it showed.** An independent tester of the operator's work found it on real processes. Nodes had each had a spindle replaced under 0.1.0, and ran on. The power failed after the new release had been installed.
A volume that was written long after those replacements waited for `weir volume accept-loss`, although it had lost nothing. The gateway of 0.1.0 serves it.

**The cause.** A node of 0.1.0 that gives up a disk clears its list of intact incarnations, and never puts the running one back. So nothing that it takes until its next start is intact after that start.

**Why no fix is safe.** That empty list says neither when the loss was nor what was lost. The same disks result if the node has just given up its journal with the volume's last writes, or has found a disk that went back.

- To trust copies on such disks would call a short copy intact.
- To go on when all copies answer and agree would serve older bytes when each has lost the same tail. That is L7 itself.

**What was done.** The guide has such nodes restarted before the upgrade. With that, the tester's case passed in three runs of three, where it had failed in four of five.
`giving_up_a_spindle_with_an_open_piece_casts_no_doubt_on_a_copy_that_is_written_just_afterwards` is expected to fail. It uses the few seconds for which this release leaves its disks in the same state.

## A power cut just after a missing spindle was given up

**How it showed.** Random seed 93000740 found it. A node started without a spindle that had been replaced, and the controller gave that spindle up five seconds later.
Status showed full redundancy. The power failed 2.5 s after the removal, and the two other nodes with a volume's last writes were destroyed.
That is within the tolerance of 3 copies, and the third copy was whole. Yet the volume waited for `weir volume accept-loss`.

**The cause.** Giving up a disk cleared all of the node's intact incarnations, and the running one was put back only after 3 s.

**The fix.** A spindle that has not been read since the start has nothing that the running incarnation has taken. So that incarnation now stays intact, unless an open piece has gone with the spindle.
The test is `giving_up_a_spindle_that_was_missing_at_the_start_casts_doubt_only_on_copies_from_before_that`. It cost nothing.

The same now goes for a spindle that was in use. Before a journal is given up, the tables are told which pieces will be shortened, and the running incarnation then stays intact too.
The tests are `a_copy_that_was_written_after_a_spindle_was_given_up_is_intact_although_the_node_had_not_recorded_that` and `giving_up_a_journal_casts_no_doubt_on_a_copy_that_is_written_just_afterwards`.

**A spindle with open pieces.** The gap remained until the controller had sealed or deleted those, since a restart forgot which they were. An empty, damaged record of each on another spindle was rejected: a removed spindle may be added again, and that record would then hide what may be the last copy.
From version 11 on the membership lists them, and the running incarnation stays intact for all others. No lost piece can pass for intact:

- The list, the removal and the incarnations are one record, so they are saved together or not at all.
- A start recalls each listed piece as lost. One that has come back with its spindle may lack its tail, so the node then vouches for no earlier incarnation, as it did before.
- A piece is struck off when it is sealed or deleted, which is when the incarnation used to be vouched for again.

The expected failure, `giving_up_a_spindle_with_an_open_piece_casts_no_doubt_on_a_copy_that_is_written_just_afterwards`, now passes, and three tests after it try those rules.

**What is left.** The gap remains for over 64 open pieces, since the membership must fit the smallest table, and for a journal whose losses a table could not take.

### Replaced tests

`copies_that_are_opened_after_a_spindle_was_replaced_are_intact_once_the_lost_ones_are_sealed` demanded the gap itself: that a whole copy is not intact before the seal. Its successor, which ends in `listed_or_sealed`, demands the same at version 10.
At version 11 it demands that the whole copies are intact, and at both that the lost one is not, which the old test did not ask.
