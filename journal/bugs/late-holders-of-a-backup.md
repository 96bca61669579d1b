# A restored backup dropped writes on credit because nodes called a moment late

**How it showed.** `a_backup_from_during_an_outage_finds_what_was_written_on_credit` read older bytes after the loss had been accepted, although every node ran and had the newer ones.
Release 0.3.1 has the same rule. The scenario had passed by the order in which the nodes happened to call.

**Cause.** The credit of a backup waits for no holder of its notes that does not answer. But a node that a new leader had not heard *yet* counted as such.
The leader ended the credit 60 ms into its term, and the nodes called 300 ms into it. So it had given up all seven holders, and the extents in their notes were never opened.

**Fix.** A holder is given up only once it is suspect, which takes 4 s in a new term. After a restore with a holder away, no volume is granted for that long.

**Tests.** That scenario, and the next in [`credit.rs`](../../crates/testing/sim/tests/scenarios/takeovers/credit.rs), in which the gateway and one holder are away too.

**Rejected.** Waiting for every holder. The operator accepts a loss after any such restore, and no volume of the cell, not even a new one, is granted while a backup's credit is open.
