# A growth beside a change of tenant exceeded a quota

**How it showed.** An independent tester of operations found it on real processes with several cells. Both commands succeeded, and a tenant with a quota of 10 MiB had 1 TiB.

**Cause.** The directory checked the quota against the volume as it had been, and the cell did not check that it still was so. A volume without a tenant grew without the directory.

**Fix.** Every growth goes through the directory. With a growth or a change of tenant, it sends the size and the tenant that it has checked, and the cell refuses the call if they no longer cover it. The cell lets a tenant's
volume grow in no other way. Before version 9, the directory makes one such change in a cell at a time.

**Tests.** `a_volume_that_grows_while_it_is_given_to_a_tenant_keeps_to_the_quota` and the one after it, in [`directory_stores.rs`](../../crates/testing/sim/tests/scenarios/cells/directory_stores.rs).

**Cost.** A call and a field in version 9. One of two commands that overlap may have to be repeated.

## A growth that came late

**How it showed.** The author of that fix suspected it, and a test proved it. The network held a growth back until the directory had given up on it, and had given the room to another volume.

**Fix.** A tenant's volume grows only with a permit, as it changes hands. After either has failed, and in a new term, the directory voids the cell's permit before it counts what a tenant has there.

**Test.** `a_growth_that_the_directory_has_given_up_on_exceeds_no_quota`.

**Cost.** Such a growth takes a list of its cell's volumes. Before version 9 a call has no permit, so this fix begins with `weir upgrade finish`.
