# A move or a mirror's round hung once its copy had lost its map

**How it showed.** An independent test of moves and mirrors at 89c4ff3c destroyed the two nodes of a checkpoint while a copy was under way. The move neither failed nor ended, and its volume stayed closed. The standby was never fetched again, and its promotion did not end.

**The cause.** Losses were looked for only before and after a copy. No gateway could open the volume that was being filled, which the mover took for a passing setback.

**The fix.** A copy fails as soon as its volume has an extent with too few pieces left or waits for a loss to be accepted, or the snapshot that it has begun with is damaged. A move then opens its volume again, and a mirror's next round does not build on what is damaged.

**The cost.** The leader asks this at each visit of a copy. A promotion that meets the failing round is refused, as with any failed round, and must be given again. The first form of the mirror's test met just that, and now lets a round pass first.

**What was not done.** The tester suspects from reading that a restore can wait in the same way. That was neither tried nor changed. A restore can be cancelled.

The tests are `a_move_whose_copy_loses_its_map_on_the_way_fails_and_opens_the_volume` and `a_standby_that_loses_its_map_during_a_round_is_fetched_again`.
