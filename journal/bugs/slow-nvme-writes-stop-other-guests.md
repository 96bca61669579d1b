# One tenant's slow NVMe writes stop other guests

**How it showed.** An independent test of clients at 7384e329 began large writes on 36 volumes or more of one tenant, and sent 512 bytes in 4 s for each. No other guest's request of over 64 KiB ended at that gateway, and status warned of nothing.

**The cause.** An NVMe host counts for its volume, so the tenant's 128 MiB do not bind it. And `fill_for_transfers` starts the 15 s for a half-sent write anew with each unit that arrives, of whichever transfer. One trickle therefore keeps all of a queue's room.

**The fix.** The 15 s now run from when the queue's oldest transfer was asked for. A host can connect again and take the room anew, but [it leaves others a part](waiting-guests-stop-all-others.md).

**The cost.** While the gateway's memory is short, a host that takes over 15 s to send what it has been asked for is disconnected, even if it keeps sending. An NBD client has the same time for one write.

**The test** is `a_tenant_s_slow_nvme_writes_do_not_stop_a_neighbour` in `scenarios::gateways::shared_room`.
