# A volume that is always on flash falls to spindles

Both causes are open, and no fix has been tried. Status warns of neither. Both tests are in `scenarios::requests::flash_classes`, and are expected to fail.

## Its own snapshots

**How it showed.** An independent test of sorted runs at 7384e329 overwrote single blocks that compress a little, and took a snapshot after each pass. A volume of 64 MiB came to hold all 187 MiB of the cell's cache, and from the sixth pass nearly all its reads missed.

**The cause.** An overwrite takes back a slot's mark only if the blocks that have just died in a row fill that slot, which scattered overwrites of compressed blocks never do. The snapshot keeps the piece, and nothing evicts a marked slot until its mark lapses after an hour.

**A fix.** A mark that the owner's last round has not renewed should give way to one that it has, and a step that finds no room should hurry the round.

**The test** is `what_scattered_overwrites_leave_to_snapshots_gives_way`.

## A removed device

**How it showed.** An independent test of an operator's chores at 7384e329 removed two of eight nodes' flash. Three minutes later 13 to 27% of the volume's reads still went to spindles, although the other devices had room.

**The cause** has not been traced. It seems that a piece is cached only by its own node, and nothing moves pieces off a node that has spindles and no flash.

**A fix.** Such a volume's pieces should leave those nodes, and status should name a volume that has bytes left to bring and makes no progress. It now [names the node](node-without-flash-was-healthy.md).

**The test** is `it_is_back_on_flash_after_a_node_s_only_flash_has_been_removed`.
