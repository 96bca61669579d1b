# One tenant takes every connection of a gateway

**How it showed.** An independent test of clients at 7384e329 opened 16,384 idle NVMe controllers on 64 volumes of one tenant, in 22 to 37 s. No other tenant's guest could connect. Over NBD, with the tenant's certificate, it was stopped at 1,024.

**The cause.** An NVMe host has no identity when its volume is opened, so it counts for that volume, and each volume may have 1,024 connections.

**It is open.** No fix has been tried. An attachment has only one host, so a small bound on its controllers would help. The whole fix counts them for the tenant.
The principal was not changed, since that would cap a cluster with one tenant, and [needs a design](capped-disks-stall-other-guests.md#the-principal-needs-a-design).

**The test.** `a_tenant_s_nvme_controllers_count_against_its_bound_on_connections` in `scenarios::gateways::shared_room` is expected to fail. It shows that a tenant passes 1,024, and does not go on to 16,384.
