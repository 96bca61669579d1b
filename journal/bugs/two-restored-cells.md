# Two restored cells, and the wrong volume kept the name

**How it showed.** An independent tester of operations found it on real processes. A name had passed from one cell to another between their backups, and both were restored. Whichever cell was settled last kept the name,
so clients could silently use the retired volume.

**Cause.** A restored cell gave way to any other holder of a name, even one that was restored too.

**Fix.** It gives way only to a cell that is not restored and does not have the name on record as shared. Otherwise both record it as shared, and neither volume is served until an operator has renamed one.

**Test.** `a_name_that_two_restored_cells_have_leads_to_neither_until_one_volume_has_been_renamed` in [`directory_stores.rs`](../../crates/testing/sim/tests/scenarios/cells/directory_stores.rs).

**Cost.** Such a name waits for an operator.

**Rejected.** Going by the directory's entry. Cells that are lost together often take the directory's store with them, and a restored cell has lost the evidence that would expose an old or relearned one.

## A name that a restore brought back was denied at first

The same tester suspected this, and a test proved it. The directory asked each cell only once a second whether it needed a list, and denied names by the old one meanwhile. Now, before it denies a name, it asks every cell.
That costs a call to each, and delays a denial by up to 200 ms while a cell hangs. The test is `a_name_that_a_restored_cell_lists_is_not_denied`.
A first version asked only cells that had been silent, and missed one that was back between two calls, as the test after it shows. A cell of version 8 is noticed only at its next list.
