# Cells
<!-- Control and operation: growing past one controller -->

One controller cannot hold the extents of 1,000 nodes, and one failure should not reach them all.
A large cluster is therefore several cells, and a directory that records each call whole before it carries it out.
The directory is not on the I/O path, and can be rebuilt from the cells.

[`docs/reference/scale.md`](../docs/reference/scale.md) has the figures. One controller served 1,024 nodes on a tenth of a core, so
heartbeats were the wrong worry. Cells are needed for the number of extents, and to bound what one failure reaches.

## One name, two stores

| Option | Why not |
|---|---|
| Hash names to cells | Ignores room, and a new cell would move names |
| No records: ask every cell before creating | One cell that is down would stop all creation |
| Record the name, create it, and undo if a cell fails | The undoing could delete a volume that a guest has written to, and a late repeat could create one whose name has been given away |
| **Record the whole call, and roll forward** | Chosen |

A late order is stopped by a volume list, which spends one of the cell's volume serials. An order names the serial that it
expects, so the cell needed no new record. The same volume list refills an empty directory. None of the others was built.

The directory is a process of its own. Inside cell 0's controllers, that cell's failure would have affected the others.

## Which cell

Thin volumes take no room when they are made, so by free bytes alone 4,000 go to one cell. Free bytes less promised
bytes prefers a full cell to an empty one that has promised too much. Their ratio does neither. Its cost is that a huge
volume which stays empty keeps new ones away.

## Adoption

A cell that no gateway has joined cannot have its open extents sealed. Having the directory appoint gateways would make
repair depend on it. So each gateway visits one other cell a second, and joins if that has fewer than two.

## Leaving

A gateway used to stay in every cell, and keep every connection, for good. It now gives back its idle volumes and stops renewing, so its session ends as any may, and the
controller needed no new call. It keeps the cell's newest metadata version. The question that it asks before joining also says whether it may go, or the last two gateways
would leave and be called back for ever. Several may still leave at once, and then some come back.

A flag that ties a gateway to a cell was not built: it would either refuse a migrating guest or change nothing. Naming a new volume's cell is enough.

## True size broke the failover

The first run of a full cell never got a controller. Each leader built its space map and its index of 9 million pieces in one
step, and was replaced as "never active" before it had finished. It had an eighth of a core, which made that easy to see.
Comparing all inventories at once, and planning a whole repair, were steps of the same kind.

| Step | Now |
|---|---|
| Space map and index | Kept up to date on standbys, which now take as much memory as the leader. Taking over costs 0.6 s of CPU |
| Inventories | Paced at 1.5 µs a piece, [counted in ticks](large-volumes.md#stalls-of-half-a-minute), with returning nodes first |
| Repair plans | 32,768 extents at a time, most endangered first. A later slice cannot move what an earlier one placed |

Longer timeouts would have slowed every failover, and failed again at the next size.

`weir down` at first left directory processes running, because it had its own list of roles.
