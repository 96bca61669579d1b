# A deposed leader deleted its successor's pieces

An independent test of the clients at c910624c suspected this by reading, and the simulator then lost confirmed data. No release has it.

**How it showed.** The leader is frozen and cut off for five seconds. Its successor places extents on two nodes that it cannot reach, and a gateway writes them. The old leader wakes up, reaches those nodes before it learns anything, takes their inventories, and deletes every copy.

**Cause.** Since a term [gives up the pieces that it has no record of](unsaved-pieces.md#without-a-recovery), a successor's pieces look like garbage. A node refuses an old leader only once a newer one has spoken to it. And a leader that has nothing to write takes a second to notice that its store is silent.

**Fix.** An inventory that lists a piece above all that the term has issued is believed only once the store has confirmed that the term still lasts. So no successor had begun when the list was made, and no clock is involved.

To have nodes refuse for the versions that gateways relay would miss the pieces that jobs build, and nodes of 0.3.0.

**Cost.** Such an inventory takes one more round of the store.

**Wrong guesses.** In our first scenes the nodes' heartbeats waited in the frozen leader's sockets. It then took no inventory, and the deletions seemed to be fenced.

**Test.** `a_deposed_leader_that_wakes_up_deletes_none_of_its_successors_pieces`.

## A store that has been replaced still says yes

An independent test of that fix at d50c1057 showed the first loss on real processes at c910624c, and then got round the fix. The frozen leader had an embedded store, and its successor recovered the cell onto another. The old store confirmed the old term, and 8 to 32 MiB were lost.

**Fix.** The confirmation has gone again. A leader that is about to give such a piece up now makes a change, and the deletion waits until that is saved, as every deletion does. A successor on the same store stops the commit, and one on another store has a quorum of the recorders.
It costs one commit for such an inventory.

**Test.** `a_leader_that_reaches_no_recorders_deletes_no_piece_that_could_be_a_successors` plants the piece. Four tries to stage the whole recovery in the simulator lost nothing even without the fix.
