# A node whose only flash had been drained vouched for nothing after a restart

**How it showed.** In a random seed, a node's only flash was drained, the node restarted, and another was destroyed. A volume with 2 copies then waited for `weir volume accept-loss`, although one whole copy was left.

**The cause.** At its start a node takes tables that are ahead of the journal for a sign that the journal has gone back. A node with no journal compared them with an empty one.

**The fix.** That comparison is left out if the node has no journal, and has read all its disks.

**The test.** `a_node_whose_only_flash_has_been_drained_still_vouches_for_its_copies_after_a_restart`.

**The cost.** None.

## Two more false alarms

- Such a node started without one of its spindles, and vouched for nothing ever after. It need not give up so soon, since it answers no fence about an unsealed piece until it has read that spindle,
  and then decides again (`a_node_whose_only_flash_has_been_drained_still_vouches_for_its_copies_once_a_spindle_has_come_late`).
- The power failed between a move of the journal and the first frame there. From version 9 on, the membership has the sequence after which the journal moved, and only tables beyond that raise the alarm
  (`a_node_vouches_for_its_copies_after_a_power_cut_at_any_moment_of_a_flash_drain`, `a_journal_that_goes_back_to_before_it_was_moved_there_is_noticed`).
  The frame cannot come first instead. A new journal that no table names could come late, and would then displace the old one with all that that had taken meanwhile.

A node without a journal still stops vouching if it starts without its drained flash, or with flash that is new to it, since a journal may have been there. That counts as a fault of that node.
