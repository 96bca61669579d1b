# Turning TLS on together with a new store gave false advice

An independent test of the operator's tools at 4c34823a found this. `recover` blamed a missing secret for copies that had no seal at all, and after a restore status advised dismissing every node.

**Cause.** Only a store that has been used without credentials believes unsealed copies, and any label that failed was taken for one under another secret.

**Fix.** The two are told apart. `recover` and status say to turn TLS on with the former store first, or to recover without credentials if that is gone.

**Rejected.** The cell still waits. Any node can forge an unsealed copy, so an empty store that believed one would hand the cell to a single stolen key.

**Test.** `unsealed_copies_are_named_as_such_and_nobody_is_told_to_give_them_up` in [`rollback_quorum.rs`](../crates/roles/controller/src/state/tests/rollback_quorum.rs).
