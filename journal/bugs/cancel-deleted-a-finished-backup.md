# After a restore of the metadata, a cancellation deleted a finished backup

**Who found it.** An independent test of the operator's tools at 7384e329.

**How it showed.** The metadata was from while a backup ran, so the cell listed that as unfinished. The operator cancelled it before the mover was back, and the verified backup was gone.

**Cause.** A backup that fails is cleared away like any deletion. The cell took its own lack of a record of the end for proof that there had been none.

**Fix.** A restore of the metadata marks unfinished backups. Their clearing first creates an empty entry under the backup's name, which succeeds only if it has none, and otherwise leaves it alone.

**Rejected.** Sparing every entry, since an ordinary cancellation would then sometimes leave a backup that no schedule deletes. Reading the entry, since a 404 proves nothing.

**Cost.** A backup that is spared is not counted by its schedule, and stays until it is deleted by hand. The mark needs version 12.

**Test.** `a_cell_that_goes_on_from_older_metadata…` in [`proof.rs`](../../crates/testing/sim/tests/scenarios/backups/proof.rs).
