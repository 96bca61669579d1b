# Quotas vanished with the directory's store, or jammed cell 0 (M15)

**How it showed.** An independent review emptied the directory's store, and every quota was gone. And a cluster that became cell 0 went on checking its old quotas, which nobody
could see or change. One refused creation then held up every rename and clone in that cell.

**Cause.** Only the directory's store had the quotas, and the directory never learned a cell's own.

**Fix.** Each cell keeps a copy with a revision, and checks none of it. A quota is confirmed once a cell has it. Each term of the directory takes the newest copy after it has heard every cell,
and adds the quotas of a cell that stood alone, for the tenants that have none.

**Tests.** Those that begin with `a_quota` in [`directory_stores.rs`](../../crates/testing/sim/tests/scenarios/cells/directory_stores.rs).

**Cost.** If the directory fails over while a cell is down, quotas can be neither listed nor set until that is back, and no tenant's volume grows or is given to a tenant. Version 9 adds a field to the cell's record, to the
volume list and to the directory's changes. Until `weir upgrade finish`, only the directory's store has the quotas, and those of a cell that stood alone are not checked.

**An independent review** had two directories take turns. A quota was confirmed and then lost, since a cell had the other's copy under the same revision. The copy must now have the quota itself:
`a_quota_that_another_directory_has_overtaken_is_not_confirmed`.
