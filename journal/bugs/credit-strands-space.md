# Writes on credit took twice their size of the free space

An independent test of the control plane at 4c34823a found this. A cell of unequal nodes reported 1,031 MiB free. After an outage in which the credit was used, guests got ENOSPC at 811 to 900 MiB.

**Cause.** Each group went round as many of the most used failure domains as it had copies. Those are the large ones, so many groups lay wholly on small nodes, whose room the large ones need as partners.

**Fix.** A group goes round as many domains as it can without lowering the free space by more than its own size. While less than an eighth of a credit would outlast its most used domain, the next group goes round that one at any cost.

**Cost.** On unequal nodes, less of a credit outlasts a large node. Placing a group takes up to four trials. A credit that is used only in part, or that eighth, can still strand some room until rebalancing frees it.

**Test.** `writes_on_credit_take_no_more_of_the_free_space_on_unequal_nodes_than_their_size` in [`outage_writes.rs`](../../crates/testing/sim/tests/scenarios/takeovers/outage_writes.rs). Before the fix, 6,141 blocks took 12,277.
