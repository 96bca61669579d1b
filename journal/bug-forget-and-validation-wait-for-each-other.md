# A store waited for a node that could not be forgotten

**How it showed.** A random seed went beyond the policy, with rot, two lost nodes and two destroyed ones. The store waited for the destroyed recorders, and `weir node forget` refused them with `last_copy`.
The nodes that had the blocks were back, but nothing is repaired before the store is validated. The only way on was `--lose-data`.

**The cause.** To forget a node gives two words at once: that the store lacks nothing of its copy, and that its data may go. Only the first is needed to validate a store, and it could be given alone only for a node that ran.

**The fix.** `weir metadata dismiss` takes that word for a silent recorder too, and the refusal says so. To repair before the validation was rejected, since an old store would rebuild and delete the wrong pieces.

**The test** is `a_store_that_waits_for_a_node_which_may_have_lost_slots_is_validated_without_giving_those_up`. The seed itself was not kept.

**The cost.** None. An operator must still give the word.
