# After a failover, old data could not be read in a later outage

Two independent tests at 4c34823a found this. A leader was restarted while extents were being encoded. When the controllers were lost much later, up to 9 of 16 guests had a read that waited for the whole outage.

**Cause.** The news of a move is queued only in the leader's memory. The next leader deletes the old pieces and tells nobody. A gateway asked for a layout only when a read had failed. It also dropped news that overtook a grant, and never noticed that a full queue had lost some.

**Fix.** A gateway sees from its renewals that the term has changed, or that notifications are missing. It then fetches the layouts of all its volumes again, with the call that continues a grant. It does the same for one volume if any move was told while that was being granted.

**Rejected.** Recording the unconfirmed moves would send less, but needs a new kind of record and a commit for each confirmation.

**Cost.** A new leader lists every extent of every owned volume once, for two volumes at a time from each gateway thread. That has not been measured in a large cell. An outage that begins before it is done can still meet an old layout.

**Test.** `all_is_read_although_a_leader_was_lost_with_news_of_moved_extents` in [`outage_reads.rs`](../../crates/testing/sim/tests/scenarios/takeovers/outage_reads.rs).

## News that comes too late

This was a stated limit. A gateway that did not reach the leader for over a second, just before an outage, could not read what had moved meanwhile.

**Cause.** Old pieces were deleted after 1 s, whether or not their readers had confirmed the news.

**Fix.** They are kept until each reader has confirmed it, or its lease is over. That costs their room for up to 6 s more while a gateway is silent.

**What is left.** A cell that is short of room deletes them at once, since writes are waiting for that room. And a new leader deletes them as orphans, which can be before a gateway has fetched its layouts again.

**Test.** `all_is_read_although_extents_moved_while_the_gateway_did_not_reach_the_leader`, which fails without the fix.
