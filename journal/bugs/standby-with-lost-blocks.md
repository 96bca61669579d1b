# A standby that had lost blocks showed a lag of a second, and was promoted

**How it showed.** An independent test of mirrors at 7384e329 destroyed two nodes under two copies, failed over, failed back and switched back. The promotion said "has every write", and the guest got errors for 8 MiB that the other site had. A standby that lost blocks did the same.

**The cause.** A round fetched only what differed from the common state, and trusted its own copy of that. Nothing in a mirror looked at losses.

**The fix.** A copy no longer builds on a damaged snapshot, which is one rule for moves and mirrors. A standby looks at its newest state every second. If that is damaged, it forgets its lag, which is saved, and begins a round. It claims the volumes only with a state that is known to be whole.

A round also waits while it is unknown whether its base has lost blocks. With an RPO of 5 s, each state would otherwise be replaced before a gateway had surveyed it, and the damage would never be known. A promotion that has waited 45 s for that is refused, and names `--force`.

**Other options.** Fetching only the lost ranges would be quicker, but a survey lists only so many, and says nothing while nodes are merely away. Refusing the promotion at once would have the operator repeat it until the round ends.

**The cost.** The mending copies the whole volume. A standby with too many nodes away takes no round until they are back or count as lost. The primary still shows the age of the last state that was acknowledged.

The tests are `a_standby_that_has_lost_blocks_has_no_lag_until_it_has_fetched_them_again` and `a_failback_fetches_what_the_old_site_has_lost`.
