# A recovery said that the metadata was whole

Two runs on real processes showed this at 1f80aa91.

**It hid a refusal.** `weir metadata recover --without` named five silent recorders of seven. The leader gave up four and refused the fifth. That ended the stall, so the command's next poll skipped the names and succeeded.
The fix checks all names before it gives up any. The earlier test had called only once, and `a_recovery_that_would_leave_out_a_quorum_is_refused_each_time_and_leaves_out_nobody` polls.

**It served older bytes.** Three of five recorders were frozen, and an operator gave up two. The other two then saved a write alone, and were lost with the store. The three woke, and were a quorum by the roster that they had.
No rule of overlap can hold once an operator has made the quorum smaller. So a recovery now [waits for every recorder](../cold-starts.md), or for its name, and the command does not say "whole" if it was given one.
The test is `recorders_that_were_left_out_recover_no_store_by_themselves`.

**It validated an older store.** Suppose that the store and the controllers' state go back to before the operator's word instead. The three have not restarted, and validated that store.
A leader did wait for silent recorders that could have all copies of a write, but with two gaps:

- It did not wait if a leader had just been calling the others. The calls that had queued for the frozen three looked like that. After a gap of 5 s, calls now count only once they have kept coming for 1 s.
- It counted by the widest policy, so one volume with 3 copies exposed all those with 2. It now counts by the narrowest. With mixed policies, two dead recorders and an outage of the controllers now need `weir go-on`, as they did with only 2 copies.

The test is `recorders_that_were_left_out_validate_no_older_store_by_themselves`.

**It forgot a command.** Where every volume has 3 copies, two silent recorders cannot have acknowledged a write, but they can have saved a command. We held that to the others this is just two dead nodes and an outage of the controllers, which must need no operator.
An independent test at 7384e329 showed it on real processes, with the three frozen.

But a process can tell that it has been frozen. Each recorder now looks at its clock every second, and says so if it has not run for 5 s since a leader was last in touch.
If all that a new leader hears have been frozen or restarted since then, it waits for the rest, or for `weir go-on`, as after a blackout. The test is `recorders_that_were_left_out_while_they_were_frozen_forget_no_command`.

To count a frozen recorder as restarted needs no new field. But then two pauses beside one dead node would be a cold start, although the others have seen everything.

The cost is a timer on each node. And a cell whose machines are all suspended needs the operator's word if it wakes with a recorder gone and a new leader. This holds from version 12 on.

**What is left** is the same with recorders that were cut off, which [no process can tell](../what-cannot-be-fixed.md#recorders-that-were-cut-off-and-given-up).
