# Under a cap, one queue starved another

An independent test of the protocols found this at 4c34823a. One processor kept 100 small reads outstanding, and another's read of 1 MiB took 11 to 41 s where its turn came after 0.5 s. At 30 s Linux reset the path.

**Cause.** A capped session's queues share 2 MiB of room. A small request took each bit that came free, so there was never enough for a large one.

**Fix.** The queues of a session wait for room in one line, and no request passes that line. The room of a principal and of the whole gateway has no such flaw, since it is granted whatever a request's size.

**Cost.** A small request can wait behind another queue's large one.

**Test.** `gateways::linux_hosts::under_a_cap_a_large_read_gets_its_turn_beside_a_queue_of_small_ones`, in the simulator.
