# One tenant's slow NVMe writes stop other guests

**How it showed.** An independent test of clients at 7384e329 began large writes on 36 volumes or more of one tenant, and sent 512 bytes in 4 s for each. No other guest's request of over 64 KiB ended at that gateway, and status warned of nothing.

**The cause.** An NVMe host counts for its volume, so the tenant's 128 MiB do not bind it. And `fill_for_transfers` starts the 15 s for a half-sent write anew with each unit that arrives, of whichever transfer. One trickle therefore keeps all of a queue's room.

**It is open.** No fix has been tried. Each transfer should have one deadline, from when its data was asked for. A host could then still connect again and take the room anew, so the tenant's share must bind it too.
The principal was not changed, since that would cap a cluster with one tenant, and [needs a design](capped-disks-stall-other-guests.md#the-principal-needs-a-design).

**The test.** `a_tenant_s_slow_nvme_writes_do_not_stop_a_neighbour` in `scenarios::gateways::shared_room` is expected to fail.

Reads have since been given [some spare room](waiting-writes-held-up-others-reads.md), so that test now asks for a write too.
