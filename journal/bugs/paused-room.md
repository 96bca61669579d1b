# Room that could not be used counted as headroom and as free (R2)

**How it showed.** An independent review filled a cell while one node had no flash, or was in maintenance, and then lost another. The repair found no room.
And with two of four nodes dead, status offered 78 MB with 3 copies, and a write was refused after less than one.

**The cause.** The space map counted the room of every member, but pieces went only to nodes that take new data.

**The fix.** A node that runs without flash, or in maintenance, can store whole pieces. So a repair uses it when no other node has room, which makes the headroom true.
Reported free space is only what can be placed while the nodes that take no new data go on taking none.

**The tests.** The first four in `scenarios/unusable_room.rs`.

**The cost.** Free space dips while a node is away. A node in maintenance can be given repairs, which are planned again when it stops.

**What remains as it was.** The room of a node that is away still counts as headroom, since it either returns or is lost, and is then the one loss that the headroom is for.

**An independent review** found that a drain used the last resort too, so that all copies of an extent could end up on nodes that had been told that they may stop. A good piece now waits for the
maintenance to end (`a_drain_puts_no_last_copies_on_nodes_that_have_been_told_that_they_may_stop`).

It also found that with two or more such nodes, up to a quarter of what was offered was not taken, since nodes are chosen as if those would take their share later. Status then offers only what fits
however the nodes are chosen, which can be half of what does (`what_is_offered_while_some_nodes_are_in_maintenance_is_taken_in_any_shape`).

**The check of the promises** found that status still counted on a suspect node's return (P19). With one of three nodes suspect it offered 157 MB, and after the loss a write was refused, since no domain was left to rebuild on.
Status now offers no more than it would if the suspect nodes were lost (`what_is_offered_while_a_node_is_suspect_is_taken_once_it_is_lost`). So a cell with just one domain more than copies shows nothing free while a node is away,
even for maintenance, although it takes writes. Admission, the checks of commands, the directory's choice of a cell and the estimate for stripes are as they were.
