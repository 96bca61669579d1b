# The command line's growth did not wait for the gateways

This was found by reading, beside [the old size without a lease](old-size-without-a-lease.md). `weir volume grow` returned while a silent gateway still had a lease, and so could still state the old size.

**Cause.** Only the API's growth announced the new size and waited for the gateways.

**Fix.** The wait has moved into `grow_volume`, which both use. Before `weir upgrade finish` there is no such call and no NVMe, so nothing is waited for.

**Cost.** A growth waits up to 7 s if one of the volume's gateways is silent.

**Test.** `real::nvme::a_growth_returns_only_once_a_silent_gateway_with_a_client_has_lost_its_lease`.
