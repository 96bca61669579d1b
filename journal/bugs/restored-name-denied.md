# The directory denied a name that a restored cell listed

**How it showed.** Two scenarios failed once their restores kept the roster of recorders, as the product's restores do. They had erased it, and so had run on [witnesses](../without-version-9.md).

**Cause.** Before it denies a name, the directory asks each cell whether it has names that it has not listed. A cell that took no commands said nothing, and counted as down.
A new term takes none until its recorders have sent heartbeats. But it answers lists as soon as they have answered its own calls, which is up to half a second sooner.

**Fix.** A cell that has a new list says so whenever it would answer a list.

**Tests.** `a_name_that_a_restored_cell_lists_is_not_denied` and the next in [`directory_stores.rs`](../../crates/testing/sim/tests/scenarios/cells/directory_stores.rs).

**Rejected.** Answering whenever the store is validated. A cell that cannot save would then keep the directory from denying any name, for as long as that lasted.
