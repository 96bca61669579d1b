# One tenant takes every connection of a gateway

**How it showed.** An independent test of clients at 7384e329 opened 16,384 idle NVMe controllers on 64 volumes of one tenant, in 22 to 37 s. No other tenant's guest could connect. Over NBD, with the tenant's certificate, it was stopped at 1,024.

**The cause.** An NVMe host has no identity when its volume is opened, so it counts for that volume, and each volume may have 1,024 connections.

**The fix.** An attachment has one host, so it may have only 16 controllers at a gateway. A further one is told that the gateway is busy.
And once a gateway has 12,288 connections, the clients of a tenant's volumes count together against its 1,024. To count them so always [would cap a cluster with one tenant](capped-disks-stall-other-guests.md#the-principal-needs-a-design).

**The cost.** One tenant's volumes get three quarters of a gateway's connections, and no longer all.

**The tests** are `a_tenant_s_nvme_controllers_count_against_its_bound_on_connections` in `scenarios::gateways::shared_room`, which meets the first bound, and `a_tenant_s_volumes_take_most_connections_and_leave_some_for_another_tenant` in the gateway's `front::quota`.
