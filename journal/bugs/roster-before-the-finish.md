# `recover --without` before the finish barred going back

An independent test of the operator's tools at 4c34823a found this. Status said that going back was safe, and a controller of 0.2.0 exited on the record `roster`.

**Cause.** The recovery opened its gate with the release's version, and not the cell's.

**Fix.** That gate opens only if the cell, a node's disks or a copy has version 10. And every change of a leader, and every backup that it puts in place, is now checked for its kind and format where it is written. A leader that fails the check reports a bug and resigns, with nothing stored. A panic was rejected, since a client's call might reach it.

**Tests.** The last in `last_release.rs`, which [went with version 9](../without-version-9.md), and `going_on_from_an_old_store_before_the_upgrade_is_finished_stores_nothing_of_the_new_version` in [`histories.rs`](../../crates/testing/sim/tests/scenarios/metadata/histories.rs).
