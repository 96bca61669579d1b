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

**Tests.** `writers::ended_rights::a_write_that_is_on_its_way_to_the_nodes_lands_after_no_end` failed in 22 of its 25 cases without the fix. `writers::fences` has the silent node.

## Deletions and evictions could skip the fence

That fix left three holes, which reading it showed.

| The hole | Its cause | The fix |
|---|---|---|
| A deletion beside silent nodes, through the directory, or repeated | The volume went first, and the call then waited where it could. But the directory, the API and the commands all take a volume that is no longer listed for deleted | The fence comes first, and the volume stays listed until it holds. A lookup in between makes it begin again |
| An eviction after a failover, while the next owner recovers | The new leader took all open extents for that owner's own | It takes them all for inherited. A fence harms no owner, which moves on to another extent |
| An eviction just after the owner has closed the volume | The owner listed no write any more, and the controller left the log to it | The owner answers only once its release has been confirmed |

To keep the deletion first, and have each of its four kinds of caller ask about the fence, was rejected, since the next caller would forget to.
To keep a deleted volume's name in the directory's list was rejected too, since a directory could take it for a rival of a newer volume.

**Cost.** While the end of a log cannot be sealed and one of its nodes is silent, a deletion is refused with `busy` after 10 s. A forced one has disconnected the guest by then, and through the directory it stays recorded.
A purge needs no fence, since nothing is kept. The first change of attachments or eviction after a failover moves a writing volume's log once.

**The one exception** is beyond the tolerance. A log that has lost too many copies can never be sealed, so a deletion does not wait for a node that has been forgotten, or for a failed disk.
At first it passed over lost nodes too. A review showed that such a node may only be cut off, and still take the write.

**Tests.** In `writers::fences`, `a_write_that_is_on_its_way_to_silent_nodes_does_not_land_after_a_deletion` and `an_eviction_waits_for_the_fence_of_an_owner_that_is_recovering_even_after_a_failover` failed without the fix.
Only the model, `weir_model::fences`, shows the third hole. The table in `writers::ended_rights` had lacked the detach of one sharer, that of all others, an eviction of all, a deletion through the directory,
a gateway that forwards, and a sent write of the plain URI. Those passed as they were.
