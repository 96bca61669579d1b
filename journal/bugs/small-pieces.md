# Writes hung on a cell that was 16% full of small pieces (H7)

**How it showed.** An independent review wrote 4 KiB to each of 9,000 volumes on four nodes of 256 MiB. After 7,240 of them no write was answered, while status offered 166 MiB.

**The cause.** A spindle's table lists only so many pieces. The controller counted only bytes, so it went on granting extents that the nodes refused. Nor did it keep entries for a rebuild.

**The fix.** The space map counts entries as a second kind of room, with the same condition for the headroom. An entry is worth the bytes that its node has for each, and free space is the
lower of the two figures. So the reserves, the refusals and status follow as on a cell that is full of bytes, and a warning says which room is short. No placement or repair chooses a node without a free entry.

The controller knows the tables' size from the node's. It cannot know of pieces that are scattered and take several entries, or of unequal spindles. So a node reports what it has left, whenever a table is fuller than its spindle.

**The tests.** `a_cell_whose_spindles_can_list_no_more_pieces_refuses_writes`, `a_cell_that_is_full_of_small_pieces_says_so_takes_overwrites_and_can_rebuild_a_node`, and those in `node/src/catalog/space.rs`.
The first two make their small extents by a setting.

**The cost.** Each check of the headroom is made twice, which was measured only [with the other fixes](../earlier-figures.md#what-the-fixes-of-020-cost). A cell whose pieces are mostly small reports less than large writes could fill. Version 9 adds the node's report to the heartbeat, and until then only the controller's count applies.

**What was rejected.** Charging every piece at least an entry's worth of bytes is simpler, but takes room from cells whose tables are far from full, and hides from the cleaner what a round frees.

**An attempt that failed.** At first each kind of room was checked by itself. In a cell of two large and eight small nodes, both held, while the large ones had no entries and the small ones no bytes.
So an entry now counts only with the bytes for an average piece. That is exact for equal pieces. For unequal ones it is an estimate, with the reserves as its margin.

**An independent review** filled 60 cells of unequal nodes with small and large pieces by turns. The headroom always held, overwrites were taken, and the fullest node was rebuilt.
It found one more cost. A cell whose tables were already too full for a rebuild when it is upgraded has broken headroom, so it takes no writes, not even overwrites, until it gets more disks or something is deleted.
