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

## The directory's rules in full

This is the detail behind [the manual's page](../docs/guide/cells.md), as it stood at release 0.4.0.

The directory records which cell each volume's name is in, and picks the cell for a new volume. Volumes take space only as they are
written, so it picks the cell with the most free bytes for each byte that its volumes may yet write. It skips cells that do not
answer within 700 ms. If no cell answers, it waits for up to 6 s more.
`weir volume create --cell N` names the cell instead, and fails if that cell does not answer in that time.

To create, rename, delete or undelete volumes, the directory first records the whole request, and then has the cells carry it out.
If a cell fails in between, the command says so, and that cell does its part when it is back.
Until then, a lookup of a new name is refused as `busy`. So is an attach or a change of a setting, if the volume is to be deleted.
A rename that gives [revisions](../docs/guide/api.md#preconditions) is not left for later. The directory only holds the new name while it asks the cell, which checks them.

A deletion without `--force` has one more step before that. Each cell checks that its volumes are unused, and marks them so that
a client that asks for one waits. The deletion is recorded only if every cell has done so. Otherwise the marks are removed. A cell that has not heard from the directory
for two minutes removes them itself, and then keeps those volumes even if their deletion was recorded.

### When it starts or fails over

The directory does not take its own store's word. A process that becomes active gives out no name, denies none and lists none, until it has heard from every cell.
With three cells or more, all but one will do, if none of them has been restored or casts doubt on the store. For that, a second cell records each change before it is carried out,
so no name is given while only one cell is up. A tenant that asks for an unknown name still waits until every cell has been heard.
It deletes no volume until it has heard from that volume's cell. It takes no word from a new cell until you have run `weir metadata begin --cell N`, since that cell may have [lost its store](../docs/design/metadata-store.md#if-the-store-is-lost-or-goes-back). `WeirCellUnusable` pages meanwhile, so begin a new cell at its own controllers before you tell the directory of it.
If a cell is gone for good, start a controller with its `--cell` on an empty store, and run the `weir metadata dismiss` that status then gives. A gateway that knew the cell goes on serving the other cells, and needs a restart only to join the new one.

### Wrong stores, and restored cells

Each cell records which store its directory has, and how far that has come. If the store turns out to be empty or to have gone back in time, the directory learns
the names again, and gives up what it had pending in the cells that know better. With three cells or more, it also gives up the names that were coming in any other. A request acts only on the volume that it was recorded for, whatever has the name by then.
While one directory keeps calling, a cell turns away any that has another store, and status says so. It accepts one after 4 s of silence.

The directory also records each cell's store, and changes nothing in a cell that has another, unless that one is new and empty or has obeyed it last. So another cluster that takes a cell's
address is left alone, also by the gateways and commands that can ask the directory. A directory that is told of fewer cells than a cell has known gives out no name.

A cell that goes on from a backup, without its nodes' copies of the metadata, opens no volume until the directory has compared its names with those of every other cell. If a name has gone to
another cell since the backup, it stays there, and the restored volume becomes `NAME.restored-1`. If two cells have a name for any other reason, or both have been restored, no client can open either
volume, and status says so. `weir volume rename` then renames the one that `weir volume show` describes, and leaves the name to the other.

Until the directory has checked a cell's names, a gateway asks all other cells before it opens one of its volumes. If one of them has the name too, the client waits, and the
gateway logs that. If one is down, the client waits unless the directory has heard every cell since it became active.

### Tenants

The directory knows which tenant each name may belong to, and denies it to all others without asking its cell. So only the directory can then change a volume's tenant, or make a tenant's volume larger.

The directory also keeps the tenants' [quotas](../docs/guide/volumes.md#tenants-and-quotas). Every cell has a copy, so they outlive its store, and it takes over those of a cluster that has become cell 0.
A new directory process checks and lists quotas as soon as it gives out names, and changes one only once it has heard every cell.
A tenant that has a quota gets no new or larger volumes while any cell is down, since nobody knows what it has there.

A gateway joins a cell when a client wants one of its volumes, and connects to a node when it needs it. It also joins one cell when
it starts, and any cell that has fewer than two gateways, so that there is always a gateway to take over a volume that has no owner.

A gateway asks the directory for the list of cells every 10 s. It closes a connection to a node, a controller or another gateway that has gone unused for one to two minutes. It leaves a cell two minutes
after its last client there, once the volumes that it owns there are unused and need no more background work, and gives those volumes up. It does not leave its last cell, nor one in which it owns a shared volume, nor
one that would then have fewer than two gateways. It remembers the cell's metadata version, so that when it returns it refuses a store that has been rolled back.
