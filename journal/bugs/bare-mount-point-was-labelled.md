# `target add` labelled a bare mount point, and backups went to the mover's own disk

**Who found it.** An independent test of other stores' bug reports, at 7384e329.

**How it showed.** The command was repeated while the share was not mounted. Later backups counted as kept, and were hidden once the share was back.

**Cause.** Any empty place was labelled, even for a known target, and any label with the same key passed for the target's.

**Fix.** An address that some cell knows, under any name, is only checked. From version 12 on, each cell also gives its target [an identity](../proof-in-a-bucket.md#a-targets-identity), which every shipment looks for. The command says how many backups the place has.

**Rejected.** An identity within the label, which 0.4.0 could not read during an upgrade.

**Cost.** One more read for each check of the label. A place that has been emptied on purpose must be removed as a target before it is added again.

**Tests.** `a_bare_mount_point_is_not_labelled…` and `another_place_with_the_same_key_does_not_pass_for_the_target` in [`targets.rs`](../../crates/testing/sim/tests/scenarios/backups/targets.rs).
