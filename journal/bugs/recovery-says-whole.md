# A recovery said that the metadata was whole

Two runs on real processes showed this at 1f80aa91.

**It hid a refusal.** `weir metadata recover --without` named five silent recorders of seven. The leader gave up four and refused the fifth. That ended the stall, so the command's next poll skipped the names and succeeded.
The fix checks all names before it gives up any. The earlier test had called only once, and `a_recovery_that_would_leave_out_a_quorum_is_refused_each_time_and_leaves_out_nobody` polls.

**It served older bytes.** Three of five recorders were frozen, and an operator gave up two. The other two then saved a write alone, and were lost with the store. The three woke, and were a quorum by the roster that they had.
No rule of overlap can hold once an operator has made the quorum smaller. So a recovery now [waits for every recorder](../cold-starts.md), or for its name, and the command does not say "whole" if it was given one.
The test is `recorders_that_were_left_out_recover_no_store_by_themselves`.

**What is left.** If the store and the controllers' state go back to before the operator's word instead, the three validate that store without having restarted. That looks like two dead nodes and a controller's crash, which must need no operator.
It takes a wrong word, a rollback and the silence of both other nodes.
