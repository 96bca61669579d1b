# A drain vouched for blank files beneath a late mount

**How it showed.** An independent tester of the disks found it on real processes. Each node in turn was drained and rebooted, and came up on a blank file system that its own was to be mounted over. Each drain moved data onto the blank files of the nodes before. Once all had their mounts, the whole volume was gone (P2, P25). Two such nodes that returned to their own disks together also stayed in doubt.

**The cause.** A node that was drained and empty needed no [trust](late-disks.md#nodes-on-other-file-systems) for new disks, and the disks that it had left were forgotten. But operators also drain before a mere reboot. Before `weir upgrade finish`, the record of a draining node did not keep a doubt or a trust either, so a drain and a failover ended both.

**The fix.** A drain makes no difference to trust. `weir node replace` erases the former disks itself, and says so to the controller.

**The tests.** `nor_does_one_that_drains_each_node_first`, `drained_nodes_that_come_back_on_their_own_disks_together_are_in_no_doubt` and `a_drain_and_a_failover_end_no_doubt_before_an_upgrade_is_finished`. `the_disks_of_all_nodes_are_replaced_in_turn_and_only_new_file_systems_need_a_word` follows the guide.

**What it cost.** Whoever gives drained nodes files on new file systems must give `weir node resume --former-disks-gone`, or the second node takes no data. Before `weir upgrade finish` that goes for any blank disks. And if a node that has got some then is drained, a restart of both it and the controller ends the drain.
