# Old data was served when the nodes that knew better were late (M3)

**How it showed.** An independent review rolled the store back during a blackout, and kept away the nodes that had the last extent. Old data was served after five minutes, and at once if one of them was wiped or had just left maintenance.

**Cause.** The wait had a time limit, counted an empty node as having spoken, and covered only the nodes that the old store had as taking pieces.

**Fix.** A term waits for every witness with no limit, and `node forget` is the way out (`controller/membership/witnesses`). A node stops being a witness only once a quorum has saved its loss or its drain, so nodes that were
rebuilt long ago hold nothing up. No extent is opened while a new or returning node's place among them is unsaved. An unheard node that comes back empty is recorded as such, so a failover does not make it heard. That record needs version 9, also for a node that lacks only its flash.
No node is declared lost by a store that has not been validated.

**Tests.** `scenarios/late_witnesses.rs`, `a_node_that_came_back_empty_stays_unheard_through_failovers_until_it_is_forgotten` and `no_extent_is_opened_until_a_quorum_has_saved_that_a_new_node_has_joined`.

**Cost.** A node's record has a new field. A failover while two domains are away stops a cell whose volumes all have 2 copies, and one while three are away stops any cell, until a node is back or forgotten.
If two of four nodes are dead, a new node is repaired onto at once, but nothing is written until one of the dead is forgotten: the two halves cannot tell each other from the dead.

**What failed.** Giving a new node no piece at all until its place was saved stopped that repair too.

**An independent review of the fix** had old data served in two more ways, and found two waits that did not end. Each has a test in `late_witnesses.rs` or `failed_witnesses.rs`, or among the state's tests.

- A node that started without its flash counted as heard, though its spindles get a version only later. It now counts as unheard, as an empty one does. So if as many nodes as a volume has copies
  lose their flash in a blackout, the cell waits until it is back, or until `weir disk remove` gives it up. Flash that had failed before holds nothing up.
- A volume went from 3 copies to 2, and was written, before that change was saved. The old store then did not wait for two nodes. No extent is now opened until the change is saved, and a new volume with 2 copies is hidden until then too.
- At version 8, `node forget` refused a node with a last copy until it was lost, and a store that is not validated declares none lost. It is now enough that it has been away for that long.
- Only the first node of a failure domain was ever asked to save. If its disks had failed, writes waited for ever after a failover, and status did not say why. All are now asked from the next tick on.

A node whose disks had gone back with the store also counted as heard. [More nodes now save each extent](unsaved-extents.md), so another exposes that store.

Small cells can need an operator within their volumes' tolerance. A cell of four domains with a 3-copy volume goes on counting a node that was lost long ago, and one that is down to three domains waits for two of them.
Status names the nodes, and forgetting them ends the wait.

## Nodes that had been declared lost

**How it showed.** Five of seven nodes stayed out of reach for `rebuild_after`, and a write went ahead on the other two. One of those went back with the store, the other was late, and older bytes were served.

**Cause.** A loss lowered the number of witnesses for a write at once, though the store that came back knew of no loss. So did maintenance, and a drain once a quorum had saved it.

**Fix.** Such a node is counted until its absence has been saved by as many domains as a write needs, and is not excused before. A new term counts it again until then. A command's quorum would not do,
since three witnesses are too few for 3 copies. Losses within the tolerance are saved at once, however many follow each other.

At first a drained node waited for that too, and one that was wiped at once was then waited for after a blackout (`a_node_that_is_wiped_as_soon_as_it_has_been_drained_is_not_waited_for`).
It is now excused in the step that empties it, if enough witnesses are at hand to save that.

**Tests.** `disks_that_went_back_serve_no_old_data_if_all_other_nodes_had_been_declared_lost` and the two after it, and `writes_go_on_while_a_cell_loses_as_many_nodes_as_the_policy_survives_again_and_again`.

**Cost.** If more nodes go at once than the policy survives, and fewer than 3 domains are left, or 5 with 3 copies, nothing is written until some return or are forgotten. Writes used to go on after `rebuild_after`, and
[are now refused](refusals-without-witnesses.md). Those nodes also stay witnesses, so a failover meanwhile holds up reads too.

## Small cells

**How it showed.** Take three nodes and 2 copies. C is down, and a write is acknowledged on A and B. The power fails, the store and A's disks go back to just before that write, and A and C start.
Every byte that the controller, A, C and a restarted gateway hold is now what they would hold had the write never been made, and had B died for good. The cell served in that second case, and so served older bytes in the first.

This entry used to take that for proof that there is no fix, since waiting for B "would let one dead node stop every failover". That was wrong. Disks go back only with a restart, and the old store cannot know
A's new incarnation. So only a blackout needs the wait, and [a takeover already waits then](guessed-log-end.md) for the volumes that B holds.

**Fix.** A node that restarts before a term has heard it is recorded as such, through any failover. The term waits while the silent domains and one such domain could be all that saved a write (`may_hide_writes`).

**Tests.** `disks_that_went_back_serve_no_old_data_in_a_cell_of_three_nodes_of_which_one_was_out_of_reach` and the two after it. `only_a_cell_of_three_waits_for_one_node_after_a_blackout_and_only_until_it_is_forgotten` bounds the cost.

**Cost.** After a blackout, volumes with 2 copies wait for one silent domain of three, and those with 3 copies for two of up to five, until a node is back or forgotten. That used to hold only for the volumes
whose logs were on those nodes. A node's standing has a new value. At version 8 it is not recorded, so a second failover forgets it.

**What failed.** With 3 copies the term also allowed for two domains that had gone back, until the nodes had been back for `rebuild_after`, as a takeover does. That gave the right answer while the third was only slow.
But a takeover's own wait begins only when the term may give orders. So in cells of four and five, every blackout that cost one node stopped all volumes for `rebuild_after`, and some for twice that.
Three tests in `blackout.rs` failed, and the answer was still wrong afterwards. It was taken out.

## A late node that the store had in maintenance

An independent tester of that fix found this on real processes. Of three nodes, one was resumed and took a write. The store and the other holder went back, the resumed node was late, and older bytes were served.

**Cause.** Only nodes in service counted as silent, and the store that said which those were was the one in question.

**Fix.** A silent witness counts whatever the store says of its service. The test is `disks_that_went_back_serve_no_old_data_if_the_old_store_has_the_late_node_in_maintenance`.

**Cost.** After a blackout, a small cell waits for a node that is stopped for maintenance as it does for any other.

**What failed.** At first the lost witnesses that had been heard did not count towards the cell's size. Four nodes that had all been declared lost then waited for the last of them.

## What cannot be fixed

The two runs above still cannot be told apart, so a small cell may be wrong wherever it must serve unaided. Each case takes more failures than the policy survives, and a store that has gone back too.

- With 3 copies in up to six domains, two nodes go back and the rest are late. That looks like a blackout which has cost the cell a node or two. An expected failure shows it.
- One of the nodes is not late but comes back empty. What it knew is gone, so no wait would bring it back, and a wiped node must rejoin by itself.
- A late node is forgotten, or is declared lost while the same cell serves its volumes with 3 copies.

Nor can a new leader go on while as many domains are away as a volume has copies. They may have been the only ones at hand at the last write, which a store that has gone back would not show.
`nodes_that_take_over_five_minutes_to_boot_do_not_let_old_data_be_served` is that case, and an expected failure shows the wait.

## What is left by choice

An independent review found the proof sound for three nodes, and no more than a choice for seven, of which five were silent. [Such a write now waits](unsaved-extents.md).

The wait of a new leader is a choice too in such a cell. It could leave two of seven domains unheard only if no write ever went ahead on two.
