# One silent cell held up all new volumes after a failover of the directory (P52)

**How it showed.** Since the fix for [M4](old-directory-store.md), a new term gave out no name until it had heard every cell. A failover while one cell was down stopped all creation. That was a known cost of the fix, and [the check of the promises](../promise-check.md) found it on real processes.

**Cause.** Only the cell that had got a name could show that the directory's store had lost it.

**Fix,** for three cells or more. Before a cell is changed, another records the store's version. A term that has heard all cells but one, and whose store follows all their records, then knows every name of the last.

- A cell's record is replaced once the directory has acted on it, so a later term would not see the evidence. The store therefore records that it is complete, and loses that record first. It gets it back when a term has heard every cell.
- A cell that has been restored or has no record vouches for nothing. Nor does any for a store that has been restored, or while two cells share a name.
- Two copies of the store can each do without another cell. So a directory that finds itself behind gives up the names that are coming in any cell, not only in the one that told it.
  The first attempt lacked that, and `two_copies_of_the_store_that_each_miss_another_cell_give_no_name_out_twice` made two volumes of one name.

**Tests.** [`cosigners.rs`](../../crates/testing/sim/tests/scenarios/cells/cosigners.rs). The random seeds of several cells put back earlier stores, with two cells and with three.

**Cost.** Version 9 adds a call and a record. Each change of a cell waits for a commit in another. No name is given while all other cells are down, which worked before. That takes two failures of whole cells,
whereas one machine's death can take a cell's only controller and the active directory together.

## What cannot be fixed

Suppose that a name may be given while only the cells of a set W are up, and that a new term may give names after hearing only those of a set R. Let the two have no cell in common, and take a copy of the store.
The directory gives `db` to a cell in W, cut off from R. A directory on the copy is cut off from W. It and the cells of R see just what they would after a plain failover with W down, so it gives `db` too.
So every such W must meet every such R.

With two cells, either must take new volumes while the other is down, so a new term must hear both. With more, the sizes of W and R must add up to more than the number of cells. They are two, and all but one.

A restored cell has forgotten what it witnessed, so it counts as unheard. With two cells and the other one silent, nothing is left to go by, and any of its names may have gone there.
With four or more, a second witness for each change would let a restored cell serve beside a silent one. That has not been built, since each creation would then take three cells.

**Rejected.** With two cells, the one that is up could vouch that it has never been out of touch for long, if a directory waited that long before it went on without it. That fails when both copies of a store run at once.

**The same holds for lists and quotas.** A term that may lack a name cannot list all names, nor sum up what a tenant has. A quota is confirmed once any one cell has its copy, so for quotas W is a single cell, and R must be all of them.
A term that set a quota without hearing a cell could give a revision that this cell has for other quotas, and one of two confirmed quotas would be lost. To wait for two copies would only move the refusal, to clusters of two cells with one down. All of these are refusals that say why, and no volume that is being served waits for them.
