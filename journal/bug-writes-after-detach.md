# Writes landed long after a detach had returned

An independent test of earlier leads found this at 4c34823a. A guest had 200 writes under way at a cap of 5 a second, and the controller lost its way to the gateways.
When `volume detach` returned, the cap had allowed 45. Twenty seconds later 136 were in the volume. A long zeroing and `attach --force` showed the same.

**Cause.** The detach waits out the owner's lease, and relies on the owner to stop by itself. The gateway checked the lease when a write began and before its reply, but not after the waits between:
for a cap, the flood limit, the cleaner or a checkpoint. The next owner replayed whatever had reached the nodes. Tests had missed it because they read at once, and a read makes a new owner, which fences the log.

**Fix.** The log's queue hands out no client's record while the lease does not hold. Every write, trim and zeroing passes there, after all its waits. A check after each wait was rejected, since the next wait to be added would lack one.
The records are held and not failed, so a lease that comes back costs the guest only time.

**Cost.** The log's writer reads the clock once more whenever something is queued. That was not measured.

**Test.** `writers::ended_rights`, in the simulator.

## A write that had been sent already

An independent test of the fences showed at fc846ff0 that a write which was already in the gateway's sockets still landed after the detach, if the gateway was cut off from the nodes.
The simulator then showed the same for a forced attach, a completed migration, an eviction, a new tenant and a deletion. It took no lost lease, since an owner that reaches no node releases its volume with the log open.

**Cause.** Only the next owner fenced the nodes, and no command waited for one.

**Fix.** All of these now pass through `controller/ownership/fences.rs`. Once the owner has stopped, the controller fences every copy of each log extent that is still open. The fence is complete when all have answered, or the extent is sealed.
One fenced copy would not do, since a takeover keeps the signed slots of the longest. `must_release` stays in the volume's record until then, so a new leader goes on, and no format has changed.
To wait only for an adoption was rejected, since a cell whose only gateway has died could then detach nothing.

Extents that were opened on credit are covered, because a lease has not run out until they have been taken in. A forwarded write names the owner's epoch, which has ended.
The controller's rescue sends the same fences, so the model of takeovers is unchanged.

**Cost.** Each such command takes one commit more. If a holder of the log's end is silent, it waits until a gateway has sealed the log or the node is lost. While that end cannot be told and a holder is silent, it fails with `change_pending`.

**What is left.**

- A deletion does not wait for silent nodes, since a volume whose nodes are gone must be deletable. Through the directory it waits for only 0.5 s, and the fence follows by itself. An undeletion waits for it.
- A leader does not know which extents an owner has inherited that an earlier leader has granted. An eviction during that owner's recovery therefore relies on the owner's own fences, and does not wait for them.

**Tests.** `writers::ended_rights::a_write_that_is_on_its_way_to_the_nodes_lands_after_no_end` failed in 22 of its 25 cases without the fix. `writers::fences` has the silent node, and a deletion beside silent nodes, which is expected to fail.
