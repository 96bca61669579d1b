# Old data was served when the nodes that knew better were late (M3)

**How it showed.** An independent review rolled the store back during a blackout, and kept away the nodes that had the last extent. Old data was served after five minutes, and at once if one of them was wiped or had just left maintenance.

**Cause.** The wait had a time limit, counted an empty node as having spoken, and covered only the nodes that the old store had as taking pieces.

**Fix.** A term waits for every witness with no limit, and `node forget` is the way out (`controller/membership/witnesses`). A node stops being a witness only once a quorum has saved its loss or its drain, so nodes that were
rebuilt long ago hold nothing up. No extent is opened while a new or returning node's place among them is unsaved. An unheard node that comes back empty is recorded as such, so a failover does not make it heard.
No node is declared lost by a store that has not been validated.

**Tests.** `scenarios/late_witnesses.rs`, `a_node_that_came_back_empty_stays_unheard_through_failovers_until_it_is_forgotten` and `no_extent_is_opened_until_a_quorum_has_saved_that_a_new_node_has_joined`.

**Cost.** A node's record has a new field. A failover while two domains are away stops a cell whose volumes all have 2 copies, and one while three are away stops any cell, until a node is back or forgotten.
If two of four nodes are dead, a new node is repaired onto at once, but nothing is written until one of the dead is forgotten: the two halves cannot tell each other from the dead.

**What failed.** Giving a new node no piece at all until its place was saved stopped that repair too.

**What is left.** A node that loses its journal, or whose disks go back, still counts as heard.
