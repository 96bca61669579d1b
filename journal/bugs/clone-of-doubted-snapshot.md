# A clone of a doubted snapshot served older bytes

An independent test of the operator's tools at 4c34823a found this. A snapshot was taken anew under its name after the backup. After `recover --without` it gave errors, as it should, but its clone served the former snapshot's bytes. A rollback likewise made a volume without the mark.

**Cause.** A new head began with a blank record.

**Fix.** The one step that makes a head from a snapshot passes the doubt on. Refusing was rejected: the directory records a clone before the cell makes it, so a restore can come between the check and the clone.

**Cost.** Each such clone needs its own `accept-loss`.

**Test.** The last in [`doubted_restores.rs`](../../crates/testing/sim/tests/scenarios/metadata/doubted_restores.rs).
