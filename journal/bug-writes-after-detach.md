# Writes landed long after a detach had returned

An independent test of earlier leads found this at 4c34823a. A guest had 200 writes under way at a cap of 5 a second, and the controller lost its way to the gateways.
When `volume detach` returned, the cap had allowed 45. Twenty seconds later 136 were in the volume. A long zeroing and `attach --force` showed the same.

**Cause.** The detach waits out the owner's lease, and relies on the owner to stop by itself. The gateway checked the lease when a write began and before its reply, but not after the waits between:
for a cap, the flood limit, the cleaner or a checkpoint. The next owner replayed whatever had reached the nodes. Tests had missed it because they read at once, and a read makes a new owner, which fences the log.

**Fix.** The log's queue hands out no client's record while the lease does not hold. Every write, trim and zeroing passes there, after all its waits. A check after each wait was rejected, since the next wait to be added would lack one.
The records are held and not failed, so a lease that comes back costs the guest only time.

**Cost.** The log's writer reads the clock once more whenever something is queued. That was not measured.

**What is left.** An independent test of the fences showed at fc846ff0 that a write which is already in the gateway's sockets can still land after the detach, if the gateway was cut off from the nodes too.
The detach fences no node. Any read in between does, so no reader sees the block change. A fix would have the detach wait until a new owner or the controller has fenced the log. That has not been tried.
`writers::fences::a_write_that_is_on_its_way_to_the_nodes_does_not_land_after_a_detach` shows it, and is expected to fail.

**Test.** `writers::ended_rights`, in the simulator.
