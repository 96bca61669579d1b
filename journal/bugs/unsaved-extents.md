# Writes relied on an extent or a claim that no node had saved (M3, M9)

**How it showed.** Three tests each roll the store back by a moment, and it is validated. An independent review of [the fix for M3](late-witnesses.md) found the second case, and the other two tests came with this fix.

- A gateway had an extent that no node had heard of, and acknowledged writes in it afterwards. Restoring the store that had served lost them (`no_write_is_acknowledged_in_an_extent_that_a_validated_store_lacks`).
- Only its two holders knew of an extent. One had gone back too, and the other was late, so older bytes were served (`a_node_whose_disks_have_gone_back_and_one_that_is_slow_to_boot_do_not_let_old_data_be_served`).
- A writer's claim was lost, and an older connection's abandoned write landed (`a_write_that_was_abandoned_does_not_land_on_that_of_a_writer_whose_claim_the_store_has_lost`).

**Cause.** Only commands waited for witnesses. An extent was known to its holders from its first append, and a claim to nobody before the next heartbeat.

**Fix.** The controller answers both only once witnesses have saved them (`savers_for_writes` in `controller/membership/witnesses`). No message has changed.

**Why not a command's quorum.** It would stop the writes of 2 copies with one of four nodes in maintenance and another dead, and it is too small for 3 copies. So the number follows the policy and the domains that the cell has.

**What failed.** At first the least number held even once too many nodes were lost to place any write. Such writes then waited for ever, where they must be refused.

**An independent review** killed, froze, cut off and slowed one node, and failed and hung its disks, in cells of three to seven. No write waited for 0.2 s. But with one of four nodes away a quorum takes all the others,
and disks that hung on one of those held up writes of 2 copies for 40 s (`a_node_whose_disks_hang_holds_up_no_write_although_another_was_lost_long_ago`). A node that has owed a save for 1.5 s is now not waited for,
up to as many as the policy survives. An extent that is given out unsaved, because all nodes are lost, took no write in two attempts.

It also found that the number followed the domains that happened to answer. With five of seven nodes out of reach, two witnesses sufficed, and older bytes were served after one went back and the other was late
(`disks_that_went_back_serve_no_old_data_if_all_other_nodes_were_out_of_reach_at_the_last_write`, `disks_that_went_back_serve_no_old_data_of_three_copies_if_only_four_nodes_were_within_reach`). The number is now at least the domains that are neither lost nor in maintenance,
less the failures that the policy survives, up to 3, or 5 with 3 copies.

**Cost.** Each extent, and each change of writer, waits for one sync on up to three nodes, or five with 3 copies, and three more are asked. A busy log opens its extents in advance. The time was measured only [with the other fixes](../earlier-figures.md#what-the-fixes-of-020-cost).
A controller that reaches gateways and no nodes gives out no extent. If a node freezes that a quorum needs, a new extent may wait 1.5 s, until it is no longer counted.
Beyond the policy's tolerance writes now wait where they used to go on: with 2 copies while only two of four or more domains are at hand, and with 3 copies while only three of six are, or fewer than five of seven or more.
That lasts until nodes are back or forgotten, and status names them. [Their loss does not end it](late-witnesses.md#nodes-that-had-been-declared-lost). Whatever else needs a new extent waits too, such as a takeover that must write the log's end again.

A second review failed and hung the disks of more nodes than the policy survives, in cells of four, six and seven. Every write was acknowledged once those nodes were lost, which is no longer enough.
