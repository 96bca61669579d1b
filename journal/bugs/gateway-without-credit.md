# On unequal nodes, some gateways got no credit

An independent test of the control plane at 4c34823a found this. Guests started one after another in an empty cell of unequal nodes. In an outage two of five could not write, although status showed credit.

**Cause.** Earlier credits are kept while they are near their shares, and on unequal nodes their groups can cost twice their size. Not even a quarter of the next one fitted, and every review passed over that session.

**Fix.** Credits that are placed together are all halved, up to twice, if that leaves fewer sessions out. If one is still left out, the largest credit is ended, but only when a trial shows that its room would do for both. Without that trial, a session that can have no credit at all would have the others' replaced for ever.

**Cost.** A credit may be smaller than its share. While a session is left out, each review places credit up to six times.

**Status** showed only the sum of all credit. It now names each gateway that owns a volume and has none, and each volume with a pending migration. That takes a call of its own, since the format of status is fixed. It is no warning, because a cell of three nodes would never be healthy then.

**Test.** `every_gateway_gets_credit_if_their_guests_start_one_after_another_on_unequal_nodes` in [`outage_writes.rs`](../../crates/testing/sim/tests/scenarios/takeovers/outage_writes.rs).

## A share that is too small

A simulated cell with 15 volumes at one gateway and one at another gave the second no credit, since its share was below the 4 MB that sixteen groups need. Each gateway now gets at least that, if all together would take no more than half of the room for credit.
The test is `a_gateway_with_one_volume_gets_credit_beside_one_with_many`, which fails without that.
