# A volume that was always on flash fell to spindles

There were two causes, and status warned of neither. The tests are in `scenarios::requests::flash_classes`. Both fixes need version 12.

## Its own snapshots

**How it showed.** An independent test of sorted runs at 7384e329 overwrote single blocks that compress a little, and took a snapshot after each pass. A volume of 64 MiB came to hold all 187 MiB of the cell's cache, and from the sixth pass nearly all its reads missed.

**The cause.** An overwrite takes back a slot's mark only if the blocks that have just died in a row fill that slot, which scattered overwrites of compressed blocks never do. The snapshot keeps the piece, and nothing evicts a marked slot until its mark lapses after an hour. A clone kept the marks of its template's blocks in the same way.

**The fix.** Once an eighth of a volume with snapshots has died, its owner sweeps. It has the nodes doubt all its marks, hurries round its map, and has them release what that round has not asked for.
A doubted mark is one that has been made two periods old. So it needs no new bit, it still protects its slot, and it lapses by itself if the owner dies. A run is split where only a part of it is asked for.

Marks are not counted, so a node remembers which pieces several volumes ask for, and passes those over.

| Option | Why not |
|---|---|
| Release all marks, and then go round | Neighbours would evict live slots for as long as the round takes |
| Release the pieces that have no live slot | A few live blocks would keep each snapshot's dead ones |
| Sweep only when a step finds no room | By then the other volumes have lost their half |

**What it cost.** By calculation, a sweep takes 1.6 µs of the owner's thread for each overwritten block, and up to a quarter of that thread while it lasts. Other volumes only count their overwrites.

**What is left.** Where several such volumes read one template, what all of them have overwritten stays marked for up to an hour. That is at most the template's size, beside at least two promises of that size.

**The tests** are `what_scattered_overwrites_leave_to_snapshots_gives_way`, `what_a_clone_has_overwritten_of_its_template_gives_way` and `what_one_clone_has_overwritten_stays_on_flash_for_another`.

## A removed device

**How it showed.** An independent test of an operator's chores at 7384e329 removed two of eight nodes' flash. Three minutes later 13 to 27% of the volume's reads still went to spindles, although the other devices had room.

**The cause.** A slot is kept by its own node unless that is away, and a node without flash is not away.

**The fix.** Gateways are told which nodes have no flash. For such a volume, the peer that would stand in for an absent node keeps their slots, and is asked first.
The first try overlooked reads that are gathered from several places, which still went to the node itself.
To move the pieces off the node was rejected. It would copy terabytes for a device that may be replaced within the hour, and a cell of six nodes has no other home for them.

Status also names a volume that has come no nearer to being on flash for two minutes, with the warning `volume_off_flash`.

**What it cost.** A slot that the peer has no room for is decoded, which takes four seeks in place of one.

**The tests** are `it_is_back_on_flash_after_a_node_s_only_flash_has_been_removed` and `status_names_a_volume_that_stays_partly_off_flash`.
