# A node whose only flash had been drained vouched for nothing after a restart

**How it showed.** In a random seed, a node's only flash was drained, the node restarted, and another was destroyed. A volume with 2 copies then waited for `weir volume accept-loss`, although one whole copy was left.

**The cause.** At its start a node takes tables that are ahead of the journal for a sign that the journal has gone back. A node with no journal compared them with an empty one.

**The fix.** That comparison is left out if the node has no journal, and has read all its disks.

**The test.** `a_node_whose_only_flash_has_been_drained_still_vouches_for_its_copies_after_a_restart`.

**The cost.** None. The alarm is still raised if such a node starts without one of its disks, or crashes between a move of its journal and the first frame there. With the other copy lost too, that calls for an operator.
