# The only client of a shared volume was disconnected (P61)

**How it showed.** An independent tester of the clients found it on real processes. One fio filled a shared volume, and a second wrote to it at random. After about 41,000 writes the gateway
closed that one for "another connection may have written the same bytes", although no other was open.

**The cause.** To bound its memory, the owner joins neighbouring ranges. A range of the old connection and one of the new became one of nobody's, with the time of the newer write.

**The fix.** A joined range keeps its last writer, and beside that the last write of any other (`gateway/volume/last_writers`). What earlier connections have left within one writer's region is joined first.

**The test.** `connections_are_not_refused_for_what_earlier_connections_have_written`.

**What it cost.** Up to 1 MiB more for each shared volume.

**What a second tester found.** After a discard of the whole volume, a neighbour that wrote on both sides of a client's region was given that region too, since it was one old range between two of its own.
Ranges are now taken to be in one region only if they are near each other (`a_connection_is_not_refused_for_what_a_neighbour_writes_on_both_sides_of_its_region`).
A third tester found that "near" was at first too near for sparse writes, since it went by the median distance (`connections_that_write_sparsely_in_what_one_has_discarded_are_not_refused`).
A fourth found that the cure undid the first case for large sparse regions, so the factor was lowered from 256 to 16, and both tests hold it there.
A fifth found that a third client, which wrote thinly far away, stretched "near" for the whole volume. It is now measured among the 256 ranges around each border (`connections_in_their_own_regions_are_not_refused_if_a_third_writes_thinly_far_away`).
A sixth found the mirror image of that, so the lesser of the two measures counts (`a_connection_in_its_own_region_is_not_refused_if_its_neighbour_writes_thinly_and_a_third_densely`). This stays a guess, and a wrong one costs a connection and never a wrong answer.
