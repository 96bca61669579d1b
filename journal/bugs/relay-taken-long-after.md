# A link took a relay that it had found long before

**Found by** the scenario `a_node_whose_link_only_trickles_is_gone_around_while_all_others_are_prompt`, once the simulator's schedules had shifted.

**How it showed.** A node's link was narrow for a quarter of a second, and a gateway's connection to it found a relay. Its next call came 12 s later, and went through that relay although the direct path had long been sound.
A link leaves a relay only between calls. So when the relay's own link was narrowed next, reads that went around it met it again on their way to the first node, and were late.

**The cause.** The path that had been found was kept for the next connection, however long that took.

**The fix.** After 5 s it is dropped, and the direct path is tried again. If that fails too, the next relay is taken however old it is. Otherwise a caller that seldom calls would never get through.

**The cost.** Such a caller has one more call fail on a path that is really dead.

**The test** is `a_link_that_is_seldom_used_tries_the_direct_path_once_more_before_it_takes_a_relay`, beside the scenario.
