# `mirror end` opened the older state, and left the newer one closed

**How it showed.** An independent test of mirrors at 7384e329 demoted the first site and ended the mirror at the standby. That opened without the last writes, the first site stayed closed, and nothing said either. It also suspected that a volume which was deleted while demoted came back closed for good.

**The cause.** An end asked nobody, and only a primary followed it. It opened only the volumes that were listed.

**The fix.** A standby with a state first sends a letter, and ends only if the reply says that the other site takes writes or has no such mirror. Otherwise the refusal says to promote first, and `promote --force` is the operator's word. A demoted site that hears of an end warns, and names the command that opens it. An end or a promotion opens deleted volumes too. The letters and the rules for the parts are as they were, so the model is too.

**Other options.** The demoted site could open when it hears of the end. But the other site may have been promoted and written before, which an end does not tell, and then this would open the older state.

**The cost.** Ending a standby whose other site is gone takes two commands.

The tests are `a_standby_is_not_opened_by_an_end_while_the_newest_writes_may_lie_at_a_closed_site` and `a_volume_that_was_deleted_while_demoted_is_open_when_it_comes_back_after_the_end`.
