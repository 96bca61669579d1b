# A cell of another cluster was taken for one's own (L8)

**How it showed.** An independent review let another cluster's controllers answer at the addresses of a directory's cells. If their own directory had been silent for 4 s, the stranger
deleted, renamed and created volumes there. If not, it still changed a volume's tenant. Commands and gateways that had the addresses from it used those cells too.

**Cause.** The directory knew a cell only by its addresses and its number, and its links named no store.

**Fix.** The directory records each cell's store when it first meets it, and keeps its links to that. While a cell fails, it asks who answers there instead. It takes another store only
if that has obeyed it last, or has neither a directory nor volumes, as when a cell that is gone has been started on an empty store. Until all cells have version 9 it takes any, or one that it had met on an empty store could never get its own back. Commands that change a cell, and gateways before they
open a volume there, ask the directory for the stores.

**Tests.** Those with `another_cluster` in their names, in [`directory_stores.rs`](../crates/testing/sim/tests/scenarios/directory_stores.rs) and the real
[`identities.rs`](../crates/weir/tests/real/identities.rs).

**Cost.** Version 9 adds two calls and a record. A command makes two more calls, and a gateway one for each cell. Commands for nodes and deleted volumes wait 3 s for a directory that is down, and a gateway's
first client in a cell half a second for each of its processes. Both then go on unchecked. A gateway that has joined the wrong cell must be restarted. Status and lists are not checked.

**What is left.** A process that starts has only addresses, and nothing that it is told there can show that another cluster was meant. Only a setting that names the cluster can, and the authority of TLS is
one. That holds for a command or a gateway that is given the address, and for a directory that has no record yet. `a_command_deletes_nothing_in_another_cluster_at_the_address_that_it_is_given` is expected to fail.
