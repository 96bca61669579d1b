# A scrub or a move put what one node had forged in the place of true pieces (S2)

An independent tester of [signed slots](rogue-node.md) found the first two bugs on real processes, and the others by reading. Tests then showed each of them.

## A scrub rebuilt honest parity from a false slot

**How it showed.** One node forged a slot of a 4+1 stripe, and gateways read around it. A scrub blamed the parity and rebuilt it from the false data, and the block was lost.
Under 4+2 the worker of the check could do the same by naming both parity pieces. And wrong parity that no scrub had found stopped a repair or a drain for good, since scrubs left that stripe out and gateways never read it.

**Cause.** Nodes can tell that pieces disagree, but not which is false. A scrub guessed, and a job could only fail.

**Fix.** When a scrub or a job says that the pieces of a signed extent disagree, the controller asks a gateway to examine it (`controller/background/examinations`, `gateway/fetch/examination`).
That reads every piece, finds the true slots by their signatures, and names the pieces that differ. Only those are rebuilt. What a scrub has found is on record meanwhile.
For unsigned extents, a worker that names all of two or more parity pieces is not believed, and a stripe that is only being moved is now scrubbed.

**Tests.** `a_scrub_has_the_false_piece_of_a_stripe_rebuilt_and_no_other`, `a_stripe_that_disagrees_is_kept_as_it_is_until_a_gateway_runs`, `wrong_parity_that_no_scrub_has_found_stops_neither_a_repair_nor_a_drain`,
`a_scrub_has_the_piece_with_a_false_bitmap_rebuilt`, `the_worker_of_a_check_cannot_have_all_the_parity_of_a_stripe_rebuilt` and `a_scrub_checks_the_parity_of_a_stripe_that_is_being_moved`.

**Cost.** A new notification and a new call. Wrong parity of a signed stripe is rebuilt only while a gateway runs, which first reads the whole stripe. A cell examines one extent at a time.

**Rejected.** Leaving every stripe that disagrees as it is, since wrong parity would then never be repaired. Letting the controller examine, since its key could then read every tenant's data.

## A rotten slot that was never acknowledged stopped a repair

**How it showed.** With no gateway running, the controller ended a signed log at its longest copy. A slot that only that copy had was rotten, so the repair failed for ever.

**Fix.** The log ends at the slot that a job has missed, if it lies beyond the shortest authoritative copy, and every node that has it has reported its own piece damaged.
The worker's word is not enough, since it is often the node of the short copy.

**Tests.** `a_signed_log_is_ended_before_a_rotten_slot_that_was_never_acknowledged` and `a_worker_s_word_does_not_cut_off_the_last_append_of_a_signed_log`.

## A move replaced a true copy with a false one

**How it showed.** A move whose copies disagreed was tried again and again. As soon as the honest one was slow or away, it went on without a witness, and the honest copy was deleted.
A liar could also do without luck, by calling its own copy damaged while the other was being moved.

**Fix.** A job that gives up a good piece waits for its witness. If there is none to be had, it reads only good pieces, and so that very one. Once an extent's pieces have disagreed,
every job waits for its witness, and none starts without one while a node of the extent is only suspect.

**Tests.** `a_move_does_not_put_a_false_copy_in_the_place_of_a_true_one_that_is_slow_or_away`, `a_job_that_awaits_its_witness_goes_without_only_where_a_node_says_that_it_lacks_the_slot` and
`a_node_that_calls_its_copy_damaged_is_no_source_for_the_move_of_the_other`.

**Cost.** With credentials, a move waits for a slow node if no other can be its witness. So does a repair that also moves a piece. A liar that no gateway has named holds up a job until it is lost, and not just until it is stopped.

## A slow copy held up a takeover

**How it showed.** A copy had three seconds for each mebibyte of a signed tail. A node could also have its tail read slot by slot, by calling every longer read damaged.

**Fix.** A copy has three seconds for the whole tail, and a damaged slot is found by halving. Reading still takes up to a second for each mebibyte that proves to be signed, since giving up on it could lose the last write.

**Test.** `a_node_that_is_slow_to_take_a_long_tail_is_not_waited_for_at_each_part_of_it`. The halving has none.

## Two false pieces were found only if they were neighbours

**How it showed.** Another independent tester had two nodes forge slots in one row of a 4+2 stripe, on real processes. No scrub had them rebuilt, and a drain of an honest node did not end.

**Cause.** An examination made the row only from runs of neighbouring pieces, which are 6 of the 15 choices.

**Fix.** It goes on to try every choice, as a read does.

**Test.** `a_scrub_has_two_false_pieces_of_a_stripe_rebuilt_wherever_they_lie`.

**Cost.** A row of a 16+4 stripe with several false pieces may be decoded some thousand times. The next row begins with the choice that served.

## A failover forgot a disagreement

**How it showed.** The author of the last fixes had noted it, and a test proved it. After a failover, a move met the honest node suspect, copied the liar's piece and deleted the true one.

**Fix.** An extent whose pieces a job has found to disagree is on record until the false piece is known, or the extent is rebuilt or deleted.

**Test.** `a_move_after_a_failover_does_not_put_a_false_copy_in_the_place_of_a_true_one`.

**Cost.** A new key, `d/`, from version 9. Before that no slot is signed, and a liar is believed anyway.

## What is left

In an unsigned stripe that has lost a piece, nothing can tell which of the others is wrong: one piece to spare shows a disagreement, and it takes two to place it. A guess could make the true data unreadable, so the repair waits, and status says why.
`a_degraded_stripe_from_before_version_9_is_repaired_although_its_pieces_disagree` is expected to fail.
