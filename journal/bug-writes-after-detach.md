# Writes landed long after a detach had returned

An independent test of earlier leads found this at 4c34823a. A guest had 200 writes under way at a cap of 5 a second, and the controller lost its way to the gateways.
When `volume detach` returned, the cap had allowed 45. Twenty seconds later 136 were in the volume. A long zeroing and `attach --force` showed the same.

**Cause.** The detach waits out the owner's lease, and relies on the owner to stop by itself. The gateway checked the lease when a write began and before its reply, but not after the waits between:
for a cap, the flood limit, the cleaner or a checkpoint. The next owner replayed whatever had reached the nodes. Tests had missed it because they read at once, and a read makes a new owner, which fences the log.

**Fix.** The log's queue hands out no client's record while the lease does not hold. Every write, trim and zeroing passes there, after all its waits. A check after each wait was rejected, since the next wait to be added would lack one.
The records are held and not failed, so a lease that comes back costs the guest only time.

**Cost.** The log's writer reads the clock once more whenever something is queued. That was not measured.

**Test.** `writers::ended_rights`, in the simulator.
