# A gateway without a lease made Linux shrink a disk

An independent test of the protocols found this at 4c34823a. A standby gateway was cut off, the volume was grown, and the host scanned its paths. The disk went back from 64 MiB to 32 in five runs of five, and its I/O stopped.

**Cause.** Identify Namespace and the check of a request's range used the last size that the gateway had heard, whether or not it had a lease.

**Fix.** Identify Namespace waits for the lease, beside the admin queue, so keep-alives are still answered. Without a lease, a request beyond the known end gets a path error, and the host tries another path.
Closing the controller was rejected, since it may be the host's last path and the outage may be short.

**Cost.** A host's scan waits for as long as one of its gateways has no lease.

**Test.** `writers::fences::a_gateway_without_a_lease_does_not_say_where_the_volume_ends`, in the simulator.
