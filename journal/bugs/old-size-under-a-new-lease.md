# A gateway that returned after a growth told the old size

An independent test of the fences found this at fc846ff0. A gateway was cut off during a growth, and on its return the controller's answers took 0.9 to 2.2 s. It told its host 32 MiB instead of 64, and refused a read of a written block as out of range.

**Cause.** The growth only waited out the lease, and assumed that the renewal which revives it also brings the new size. But a gateway takes the lease from a late answer and drops its notifications. The session had lasted because it owned another, idle volume.

**Fix.** The announcement of a growth ends those sessions of the volume's gateways whose leases have run out, as a detach does.
Passing on a late answer's notifications was rejected. An answer holds at most 2,048 of them, a failover loses them, and the gateways of earlier releases would still drop them.

**Cost.** A gateway that has no lease while one of its volumes grows disconnects all its clients in the cell when it returns.

**Test.** `writers::fences::a_gateway_that_has_missed_a_growth_never_tells_the_old_size_however_late_its_renewals_are_answered`, in the simulator.
