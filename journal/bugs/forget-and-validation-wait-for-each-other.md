# A store waited for a node that could not be forgotten

**How it showed.** A random seed went beyond the policy, with rot, two lost nodes and two destroyed ones. The store waited for the destroyed recorders, and `weir node forget` refused them with `last_copy`.
The nodes that had the blocks were back, but nothing is repaired before the store is validated. The only way on was `--lose-data`.

**The cause.** To forget a node gives two words at once: that the store lacks nothing of its copy, and that its data may go. Only the first is needed to validate a store, and it could be given alone only for a node that ran.

**The fix.** `weir metadata dismiss` takes that word for a silent recorder too, and the refusal says so. To repair before the validation was rejected, since an old store would rebuild and delete the wrong pieces.

**The test** is `a_store_that_waits_for_nodes_with_last_copies_is_validated_without_giving_those_up`. The seed itself was not kept.

**The cost.** None. An operator must still give the word.

## That fix let dismissed recorders extend a lease

**How it showed.** An independent test of the operator's tools found it before the release. Five of seven recorders were paused with a gateway, and were dismissed. Another gateway took the volumes and acknowledged writes.
The controller died, the paused processes went on, and the first gateway served older bytes.

**The cause.** A recorder that is given up need not recall a lease. A silent one may still have its roll, and nothing kept those from being a quorum.

**The fix.** A silent recorder is dismissed only if those that are left are still enough to recall a lease (`Roster::recalls_lease_without`). The stored roster alone decides that, so it holds across a failover.
To allow it when the store has no session was rejected, since such a quorum would also validate an older store.

**The test** is `no_quorum_of_silent_recorders_is_dismissed_and_lost_slots_outlast_the_wait`.

**The cost.** If a whole quorum is gone for good, the last of it must be forgotten, as in 0.3.0. That takes `--lose-data` if it may have last copies.

## A recovery left the same quorum out

An independent test of 8cbe69bd named five paused recorders of seven in `weir metadata recover --without`, while the store was whole. They returned and extended an old lease, as after the dismissal.
Both commands now ask one check, so the last of a quorum needs `weir node forget`. The test is `a_quorum_of_silent_recorders_is_not_left_out_of_a_whole_store_until_it_is_forgotten`.
