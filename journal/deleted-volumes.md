# Deleted volumes, names and quotas
<!-- Volumes: keeping a deleted volume for a while, renaming one in use, and quotas across cells -->

An operator who tried Weir could not take back a deletion, rename a disk, or bound what a tenant is given.
A deleted volume now only loses its name and its clients, and stays an ordinary volume to repair and cleaning until its time is up.
Quotas bound the sizes of volumes and not their contents, so they are checked when an operator asks for more, and never fail a write.

## Keeping a deleted volume

| Option | Verdict |
|---|---|
| Take a snapshot, and delete the head | No. A cut needs an owner and some room, and deleting must work without either |
| Give it a new identifier, as a rollback does | No. That would fence old connections for free, but its open extents and its log belong to the old identifier |
| **Take away its name, and leave the rest** | Chosen |

A real deletion simply forgets the owner. That would be wrong here: the volume may come back and be written elsewhere while the old owner, which still
holds a lease, serves reads. So the owner is made to release it, as when an attachment ends. Afterwards only a gateway that has been asked to adopt it may claim it,
and never for a writer. It must have an owner sometimes, or its open extents would never be sealed and repaired.

The time of its purge is fixed when it is deleted. Otherwise a standby that was started without the flag would purge everything on taking over.
That time is on a clock of the cell's own, which runs while a controller is active. With wall clocks, one wrong clock would purge a day's deletions.
A failover sets this clock back by at most 10 s, which only keeps a volume longer.

A cell that is short of space says what purging would free, and does not purge by itself. A promise that holds only while there is room could not be relied on.

## Renaming

Gateways know a volume by its identifier, so open connections need nothing. The difficulty is a VM that reconnects with the URI that it was started with.
Keeping the old name as an alias would forbid the commonest use, which is to put a restored disk in the place of the old one. Instead an attachment's
identifier, which is random and in the URI already, finds the volume when the name does not.

## Changing the tenant

The controller has every gateway disconnect all tenants but the new one, and [only then changes the record](bugs/old-tenant-keeps-reading.md). A client in the middle of its handshake is marked and turned away. Waiting for such clients instead would have let any tenant
hold the command up by asking for the name.

## Quotas

| What is limited | Verdict |
|---|---|
| The bytes that are written | No. The figure lags by a checkpoint, is shared among clones, and is spread over cells. Its refusal would pause a guest for another VM's writes |
| **The sizes of the volumes, and their number** | Chosen. It is exact, and its refusal goes to whoever asked for more |

Snapshots are not counted. Only operators can take them.

With several cells the directory has the quotas, and asks every cell what the tenant has before it admits anything, one call at a time. It could have kept the sums itself,
but then the cells would no longer have the last word. A growth or a change of tenant that the directory has given up waiting for may still land later, and so
exceed a quota by that one call.

## Finer rules of deletions, tenants and quotas

This is the detail behind [the manual's page](../docs/guide/volumes.md), as it stood at release 0.4.0.

Deleting is refused while a volume has snapshots. It is also refused while it is attached or has a client, unless `--force` is given.
That first disconnects the clients, which takes up to 7 s if one of their gateways is silent. If the command is interrupted meanwhile, the volume may stay.
`undelete` waits until no gateway can serve a client from before the deletion, which takes up to 7 s if one is silent.

A deleted volume is kept for as long as the controllers' `--keep-deleted` said when it was deleted. That is a day by default, and no time in a
[local cluster](../docs/guide/local-cluster.md) unless its spec says otherwise. Time in which the cell has no controller, or takes no commands, does not count.
With several cells, nor does time in which the directory or any other cell is down, and status says so. While a cell is down, `list --deleted` and `purge` cover the others and exit non-zero,
and `undelete` needs `--id`, since that cell may keep a volume of the same name.

`set-tenant` gives a volume and its snapshots to another [tenant](../docs/guide/security.md#who-may-do-what), who can then read all that they hold. The old tenant's
clients are disconnected first, and operators' go on. Clones keep their own tenants. Until every gateway has confirmed that, or has lost its lease, neither tenant can open
the volume, and it cannot be grown or rolled back. A gateway that has died holds this up for 7 s. The controller finishes the change even if the command is interrupted.
The volume is handed over on the way, so an operator's client that is writing to it may have to connect again.
It is refused while a tenant's volume has an attachment, since a hypervisor needs no tenant's credentials. In a cluster without credentials, only those count that serve NVMe/TCP, or were made through the API or with `--hypervisor`.

A quota limits the number of a tenant's volumes and the sum of their sizes, in all cells together. Creating, cloning, growing, undeleting
and `set-tenant` are refused beyond it, so no guest's write ever fails for it. A rollback to a larger size is refused only to a tenant's admin, who with several cells must first grow the volume to that size.
A quota may be set below what the tenant has. A limit that is left out stays as it is, `--size none` lifts one, and `--none` lifts both.

**Snapshots and deleted volumes** are bounded by the same quota. A tenant gets no new volume, growth or snapshot while it stores more than twice the quota's size in all, as `tenant list` shows.
So it takes at most the room of three times that size in copies. Nor does it get a volume or a snapshot once it has 256 snapshots and deleted volumes for each volume of its quota. Deleting and undeleting are never refused for this, and `weir volume purge` gives the room back. With several cells, a snapshot is checked against what the tenant stores in its own cell.
