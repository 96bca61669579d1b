# A second cluster's pin was void, so its guest lost its disk

**Who found it.** An independent test of backups at 7384e329.

**How it showed.** Two clusters got the same request for an instant restore. The backup was deleted during the second, whose guest then got errors for good.

**Cause.** A pin was named by a hash of the request. The first restore's end left a tombstone for that name, so the sweep took the second pin for one that had ended.

**Fix.** The leader draws each pin's identity, and keeps it in the shipment's record. Before version 12 there is no such field, and a pin whose name has a tombstone is refused.

**Rejected.** Mixing the store's identity into the hash, which changes when the metadata is restored.

**Cost.** None.

**Test.** `the_same_request_in_a_second_cluster_gets_a_pin_of_its_own` in [`proof.rs`](../../crates/testing/sim/tests/scenarios/backups/proof.rs).
