# A refused removal took the target from the first cell

**Who found it.** A review of the design and an independent test of backups, at 7384e329.

**How it showed.** With a schedule in the second cell, `target remove` was refused, and every restore then said that there was no such target.

**Cause.** The cells were told in turn, with no check first.

**Fix.** From version 12 on, every cell is first asked whether it would remove the target.

**Still open.** A schedule or a shipment that begins between the two steps leaves the removal half done, and `target add` mends that.

**Test.** `a_removal_that_one_cell_refuses_takes_the_target_from_none` in [`targets.rs`](../../crates/testing/sim/tests/scenarios/backups/targets.rs).
