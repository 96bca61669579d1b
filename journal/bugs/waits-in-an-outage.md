# What must wait for a controller

A review of the admitted limits at 4c34823a counted each of these as a bug. All are waits without errors.

## No safe fix

| What waits | Why |
|---|---|
| Writes, once the credit is used up | Every write takes new room. Room comes back only when the store records a checkpoint, since until then the next owner needs the old extents. So no amount of credit lasts for ever, and more than the spare room would take the headroom that promise 4 keeps |
| Writes in a cell that is nearly full, or has no failure domain to spare | It has no spare room. What is left is what its cleaners need to free any, and overwrites get it only as cleaning gives it back. Credit would spend it with no cleaning |
| A new connection | Only the store knows whether its attachment has ended, or its volume has been deleted or has changed tenant. Such a command waits only for the gateways that have clients of the volume, so no other gateway's memory can be believed |
| A gateway that restarts | Its clients are new connections |
| A node that restarts | It may have come back with old or empty disks, and must catch up before it answers. Only the store knows what it should hold |

### A client that connects again

Three rows of the known issues have this one cause. An NVMe host's path to a shared volume is closed [at a conflict](shared-hosts-wait.md#in-an-outage) and [after a change of owner](resting-writer-waits.md), and any client may lose its connection. Each then needs a lookup.

A gateway's memory is no proof here. It reports a connection's end at once, and cannot tell whether a leader that does not answer has heard that. If one has, it confirms a detach without asking this gateway, which would then let the ended attachment read what the next user writes.

So the end would have to stay unreported until a controller has answered again, and the next connection of that attachment would inherit its fencing token and its permit. That has been weighed on paper, and not built. It has three traps, each of which gives a wrong answer:

- The owner of a shared volume lets a connection overwrite its own writes. So a forwarded write of the old connection that is still on its way could land on a later one of the new.
- A client without credentials may go on reading after its attachment has ended, so an old lookup does not show that the URI is still good. Only a permit does.
- The first lookup of an NVMe host is from before the attachment was bound to it, so it would let in any host.

## The first 7 s after a blackout

**Found by** the review above, and shown on real processes by an independent test of the record at 7384e329.

**Cause.** Recorders that have all restarted cannot say that no leader [ran ahead](../../docs/design/recorders.md#running-ahead) and gave a volume to another gateway. So no lease is safe until such a gateway's has run out, and the leader gave no roll for 6.4 s. If it was lost before that, no roll ever came.

**Fix.** The leader gives the roll at once, and its orders say how much of the grace period is left. A recorder extends no lease before then.

That alone would be wrong. The leader that ran ahead may still be alive, and give a listed gateway a grant that the store lacks, after its last renewal here. Recorders would extend the lease under that grant for ever.
So during the grace period a session is listed only after a renewal which shows that its gateway has seen this term. The other leader refuses it from then on.

**The model** is [`grace.rs`](../../crates/testing/model/src/grace.rs), with the production holder. It holds, and catches three planted flaws, of which that case is one.

**Cost.** The orders have a field of version 12, so the window stays until the upgrade is finished. No short lease is given during a grace period. A leader must still have admitted the nodes and heard the gateway twice, and a restored store gives no early roll.

**Test.** `a_guest_goes_on_if_the_controllers_are_lost_seconds_after_a_blackout` was expected to fail before.

## A store that is lost just after a failover

**Found by** seed 410009496 of `--outages`. The store died 7 ms into a new leader's term, and two gateways stopped serving once their leases had ended. Seed 117 once did the same at 17 ms.

**Cause.** A new leader reads the store to bring the recorders' copies up to date. Without the store it could not, so after a second it took saving for stalled, and told the recorders that it ran ahead. They then drop their rolls. A leader keeps quiet only once its store has been away for 3 s.

**Fix.** After a stall has begun, the leader calls no recorder until the store has answered once more. Without a store it could give no lease in the rolls' place anyway.

**Cost.** Running ahead begins one round of the store later.

**Test.** `reads_go_on_if_the_store_is_lost_just_after_a_failover` was expected to fail before.

## Reads under an earlier epoch

While its controllers are away, an owner [answers reads that name an earlier epoch](moves-before-an-outage.md). That has no model of its own. The owner answers from its present epoch, and only under its lease, exactly as for a client of its own. So the model of the leases covers whether the bytes are the newest.
Whether the reader may still read rests on the lease of its own gateway, as it does in any epoch.
