# Busy leaders were replaced every few seconds

**How it showed.** In a [rehearsal for 1,000 machines](../thousand-machines.md), each cell changed its leader about every 4 s for as long as guests were arriving, "because this controller would serve better than the leader".

**The cause.** A standby takes over if more nodes have reached it in the last 1.2 s. A busy leader reads their hellos late, and an idle standby does not. Its successor then had the same work, and a failover's besides.

**The fix.** A standby does not count itself fitter for 6 s after the leader has answered a ping late, while the leader's count is rising, or for 30 s after it has led itself.
The tests are `a_leader_that_answers_late_now_and_then_is_not_replaced_for_hearing_fewer_nodes`, `a_standby_is_not_fitter_while_the_leader_keeps_hearing_nodes_again` and `standbys_that_always_find_themselves_fitter_than_a_busy_leader_leave_it_time_to_catch_up`. They were not run without the fix.

The rest alone, which we tried first, left two takeovers in every 30 s. With all three rules, eight cells of 54 nodes had none, and four saturated cells of 116 still had 13 in five minutes.

## What the first fix broke

An independent test of the fixes at e888aaf1 cut a leader off from all nodes, but not from its standbys. It could save nothing, and now stayed: for 25 s if its only standby had just led, and without end if it also answered a ping late every 6 s.
So none of those delays but the rising count holds while no node at all reaches the leader directly. With one that does, the leader reaches the others through it. The test is `a_leader_that_no_node_reaches_gives_way_although_it_answers_late_and_its_standby_has_just_led`.
The finder's script passes in all four of its forms, with a failover within 3 s.

**What it cost.** A leader that only a few nodes reach may work through relays for 30 s longer, or for as long as it also answers late.
