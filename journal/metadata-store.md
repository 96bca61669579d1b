# The metadata store
<!-- Control and operation: a log of batches on etcd or a file, and failover -->

A cell's three million records must change atomically and survive a failover, on etcd or in one file.
Each batch of changes is one entry of a log, and is committed by swapping a small head record.
The head never holds the same value twice, which also fences a deposed leader.

**Problem.** A full cell has about 3 million records of 100 bytes, and changes thousands a second. Every extent
opening waits for a commit, a failover must take under 5 s, and a deposed controller must neither commit nor
renew a lease. The same code must run on etcd, on one file, and in the simulator.

## A log of batches, not a key for each record

etcd takes 128 operations and 1.5 MiB in a transaction, so a key for each record cannot make a large change
atomic. That ruled it out, and it was not measured. Instead a batch is one log entry, committed by swapping a small
**head** record. The leader merges the old snapshot and the log into a new one, from the store and a chunk at a time,
so the controller's state never has to stand still. Standbys poll the head; watches would be a fourth operation
for every store to get right.

The head never holds the same value twice. That one rule fences a deposed leader, makes a repeat or a straggler
harmless, settles an unknown outcome by one read, and stops a leader whose store was rolled back under it.
Making commits conditional on a leader record alone would have let that leader write beyond a gap.

`cargo run --release -p weir-stores --example measure -- etcd` (or `embedded`). One 32-core VM that was compiling
other things (load 5 to 9), with all three members on its one virtual disk, whose syncs are fast. Ranges are over
two runs on etcd and four embedded; the full store ran for 12 to 20 s, and once for 180 s on etcd.

| | etcd 3.4.23, 3 members | embedded |
|---|---|---|
| One writer, median commit | 1.2 to 1.5 ms | 0.3 to 1.0 ms |
| 256 writers, changes a second | 101,000 to 103,000 | 155,000 to 338,000 |
| 5,000 changes a second on 3 million records, with snapshots: median | 2.4 to 3.2 ms | 0.7 to 1.2 ms |
| p99 | 27 to 59 ms | 21 to 34 ms; once 923 ms |
| The store's file afterwards | 643 to 735 MiB | 688 to 1,378 MiB |
| Cold start: reading and checking alone | 0.5 to 0.8 s | 0.15 to 0.2 s |
| Cold start into a B-tree | 1.5 to 2.4 s | 1.1 to 1.9 s |
| Takeover by a warm standby | 30 to 160 ms | |
| Longest commit with one member frozen | 0.03 to 0.62 s; once 1.24 s | |

These leave out what the controller then builds from its records. The 923 ms came during heavy builds on the same
disk. Three further runs, with slow commits traced, did not show it again, so its cause is unproven.

## Confirming is a write

The first version confirmed leadership with a linearizable read. Then we found etcd's own report of stale reads
after a member is paused (etcd-io/etcd#20418, fixed in 2026 and marked for 3.4 too). We have not reproduced it, but
pausing members is in our fault model, and a stale confirmation renews a lease wrongly. So a confirmation now swaps
the head, and shares the round with whatever is being committed. The median was 1.2 ms as a read and is 1.2 to
1.4 ms as a write, and the code lost a task. No other read can do harm by being stale: it leads to a failed swap,
a reload, or a backup that is a moment older.

## Two witnesses for a takeover

Not an etcd lease: it would make a crash cost the whole lease, and the other two stores would have to imitate it.
Pings alone notice a crash at once, but two controllers that cannot hear each other would duel, and a leader that
has lost the store would still answer. So the leader also pulses the head four times a second, and says there whether
anyone has asked it for anything. A silent leader that others still reach is left alone. `election/failure_detector.rs` has the rules.

## A rollback must not catch up

A count of commits cannot tell: a rolled-back store keeps committing, and passes what its peers saw. Putting the
term in the count is worse, since the first takeover leaps past them. Each term therefore draws a random identifier,
a metadata version names it, and the store lists where the last 4,096 terms began. `Leadership::follows` is exact within those.
A restore leaps to the wall clock, because a fixed leap would put a second restore of one backup behind the first.

## Do the tests bite?

Each of these was planted, and caught in the simulated world: no read-back after an unknown outcome; a confirmation
that joins a round already under way; unconditional swaps; no check of an entry's predecessor; the parts of an
unfinished batch left in place; trimming one entry too many.

## The flags of etcd

This is the detail behind [the manual's page](../docs/design/metadata-store.md), as it stood at release 0.4.0.

| Flag | Why |
|---|---|
| `--heartbeat-interval=50 --election-timeout=1200` | Commits wait for an election when etcd's leader fails. But a member answers nothing while it syncs, so with a shorter timeout, disks that take a second leave etcd with no leader at all |
| `--pre-vote=true` | A member that comes back does not force an election |
| `--snapshot-count=10000` | etcd holds this many requests in memory, and some of Weir's are 255 KiB |
| `--quota-backend-bytes=4294967296` | Room for a full cell, with slack |

## The records' fields at version 11

This is the detail behind [the manual's page](../docs/reference/formats/metadata.md), as it stood at release 0.4.0.

| Key | Describes | Fields |
|---|---|---|
| `cell` | The cell | Identifier; cluster version; next volume serial; next session; the lowest piece identifier that may be issued; who has seen a later state of this store, if anyone. From version 9: who else has; whose word has been dismissed; the level of its failure domain; the metadata version of its directory; whether that has yet to check its names after a restore, the names that another cell has too, and among how many cells it has compared them; the revision of its copy of the quotas; the identifier below which pieces that it never issued have been given up |
| `p/FIRST` | A range of piece identifiers that one term issued | One past its last identifier |
| `n/NODE` | A node | Profile (release and version, name, address, labels, capacity, usable bytes, flash, spindles); its disks' identity; incarnation; whether it is lost; whether it is draining; time left in maintenance; whether it is forgotten; each disk's error counts. From version 9: the last 8 identities that its disks had before; a field that is no longer used; the newest piece that it had when its disks last changed; the disks that it left, until it is known that few nodes did so at that time; its downtime, saved every second while it is suspect; the mounts that its files lie on, and the disk that was last in service at each path; the disks that it has left or given up on trust, and whether its new ones must wait |
| `s/SESSION` | A gateway's session | Release and version; name; address; address for clients; a random identifier of the process |
| `l/SESSION` | The lease of a gateway that is silent | The most that was left of it when this was committed |
| `c/SESSION` | Since version 10, the session's [credit](../docs/design/credit.md) | First piece identifier; holders; groups with their room; incarnations; notes taken and allowed; volumes with a new third copy; key; share of the room; whether it is ending; holders given up |
| `target/NUMBER` | Since version 11, a target of [backups](../docs/guide/backups.md) | Name; folder, or bucket with its access key; the backups' key |
| `shipment/NUMBER` | Since version 11, a job for a mover | Target; what is to be done; how far that is; how it has ended |
| `remote/NUMBER` | Since version 11, another cluster | Name; addresses; credentials |
| `mirror/NUMBER` | Since version 11, this site's half of a [mirror](../docs/guide/mirrors.md) | Its part; volumes; RPO; the states that it has; the present round |
| `backups/NUMBER` | Since version 11, a schedule of backups | Volume; target; plan; next time; its backups |
| `jury` | A number that releases before 0.4.0 kept until the cell had recorders | It is no longer used |
| `u/SESSION/CELL.SERIAL` | Before version 11, a volume that has clients under a session, which may have ended | The name of the gateway |
| `uses/CELL.SERIAL` | From version 11, who [uses](../docs/design/uses.md) a volume | Each client's connection and gateway, and its session unless it is absent |
| `held/CELL.SERIAL` | From version 11, the names that a volume or a snapshot has lost under a client | Those names |
| `roster` | Since version 10, [the recorders](../docs/design/recorders.md) | The present set, and the next during a change (for each: the names, how many share a domain, and those that have been given up); whether the last backup that was restored is believed over their copies |
| `reach` | [Dead links](../docs/design/control-plane.md#dead-links) | A term; how many nodes reach its leader directly, and through relays or only with small packets |
| `quotas` | Tenants' quotas. If the cell is one of several, they are a copy of the directory's | For each tenant: its name, its most volumes, and their greatest total size |
| `clock` | The cell's own clock, from version 10 | Its reading. It runs while a controller is active, and is saved every hour, and up to once a second while extents wait to go cold. An extent has the second at which it was sealed |
| `growth` | How much data the cell has had, from version 10 | The live raw bytes at each hour of that clock, for 14 days |
| `trash` | The clock by which deleted volumes are purged | Its time. It runs only while a controller is active, some volume is kept and could be brought back, and is saved every 10 s |
| `v/CELL.SERIAL` | A volume or a snapshot | See [below](#the-records-fields-at-version-11) |
| `t/CELL.SERIAL` | Its place in the tree of versions | Kind (head, snapshot or hidden); parent; the first extent number that it keeps; its cut; its lineage (for each span: the creator, the first number and the end) |
| `x/CELL.SERIAL.NUMBER` | An extent, under the volume that created it | Number; origin (log, cleaner or cold); state (if open, its capacity and the nodes' incarnations; if sealed, its slots); version of the layout; layout (the scheme, then each piece and its node); its original length, if it has been [squeezed](../docs/reference/formats/volume.md#squeezed-extents). From version 9: its key, and the signature of its bitmap, if it is [signed](../docs/reference/formats/volume.md#signatures). From version 10: the runs of its [lost slots](../docs/reference/formats/volume.md#lost-slots-and-pages), whether all of those are garbage, and each former layout that is kept, with its lengths and its absent and dropped pieces; when it was sealed; whether its bitmap has a twin; the slots of a summary that a refit has repeated, from which number on, and how often. From version 11: its rectangle, unless that is a whole extent of the log; for a [cold extent](../docs/reference/formats/volume.md#cold-extents), who is writing it, or where its parts lie and how much they hold |
| `key/CELL.SERIAL` | From version 11, the [key](../docs/reference/formats/volume.md#encryption) of the extents that a volume has created | Its name; the root key's name; the wrapped key. It is deleted when the volume and all those extents are gone |
| `i/CELL.SERIAL.NUMBER` | A stripe whose data disagrees with all of its parity, or a signed extent whose pieces disagree at all. Or an unsigned extent whose pieces have no majority | None. It is deleted with the extent, or when a gateway has found which pieces are true |
| `d/CELL.SERIAL.NUMBER` | Since version 9, an extent whose pieces a repair or a move has found to disagree | None. It is deleted when the false piece is known, or the extent is rebuilt or deleted |
| `w/PIECE` | Since version 9, a parity piece that a scrub has found wrong, or any piece that a gateway has found false | None. It is deleted when the piece leaves its layout |

| Fields | Meaning |
|---|---|
| Identifier, name, size, policy, shared, caps, revision, tenant | What the operator has set, and a count of changes. From version 10 there is also its reservation, and a copy of the tenant's default caps |
| Is a snapshot | |
| Keeping | The first extent number that it keeps, and the first that its parent keeps |
| Is flattening, is deleted | A volume that is deleted may still be kept, so that it can be brought back, and a snapshot for its clones |
| Request | The request that created it, so that a repeat is recognized |
| Epoch, owner | The current ownership, and the session that has it |
| Writers | Its attachments (revision, holder, successors, and since version 9 the sharers of a shared volume, and whether each accepts late writes), the lowest fencing token that may write, and since version 9 the last claim of each writer |
| Must release | A session that may still be writing for an attachment that has ended |
| Is marked for deletion | It must stay unused while the directory decides whether to delete it |
| Has a new policy | Its policy has changed in this epoch, so its owner may still use the old one |
| Next extent | A number above every extent that has been deleted |
| Committed, checkpoint | The serial of this epoch's last commit, and the checkpoint's [root](../docs/reference/formats/volume.md#checkpoints) |
| Garbage, stored bytes | What cleaning would give back, and the size of the blocks that the volume holds |
| Holding | The *keeping* by which it was last measured, and its live bytes in its own extents, in all inherited ones, and in its parent's. From version 10: whether its map has lost entries |
| Is listed | Whether its name leads to it |
| Time, origin | When a snapshot was asked for, and the name of the snapshot that a clone was made from |
| Purged at | If it is deleted and still kept, when it will be purged, by the `trash` clock. Zero marks the remains of a large version, whose extents are being deleted in slices |
| Next tenant | Since version 9. The tenant that it gets as soon as no gateway can serve the present one |
| Accepted loss | Since version 9. The request that last [accepted a loss](../docs/design/repair.md#when-the-end-of-a-log-is-lost), and the extent number below which it applies, which is zero once the volume has gone on |
| Named by | Since version 9. The request that gave it its name, if it has been rolled back since |
| First identifier | Since version 9. The one that it had at first, if it has been rolled back since |
| Tenure | Since version 9. For a shared volume, the claimant that has had all its latest epochs, and the first of those |
| NVMe hosts | Since version 11. Each attachment has its host's NQN, identifier and addresses, and the gateways at which it has connected. Before the switch, those bytes are kept among the last claims |
| Identity, holds | Since version 11. A snapshot's 128 random bits, and the name and the owner of each hold on it |
| Scheduled by | Since version 11. The identifier of the schedule that took a snapshot |
| Schedules | Since version 11. Each of a volume's has a name, a random identifier, its interval, how many it keeps, when it is due by the cell's clock, and the number in its last snapshot's name |
| Former hosts | Since version 10. The sessions that may still serve the hypervisor or NVMe host of an attachment that has ended |
| Unsaved growth | Since version 10. It is present from when the volume grows until a leader has seen that [saved](../docs/design/recorders.md#saving-a-change) |

A restore also puts each volume in doubt, by giving its accepted loss the request number 2^64 - 1. That becomes 2^64 - 2 if the backup turns out to lack nothing.

| Key | Describes | Fields |
|---|---|---|
| `c/CELL` | A cell whose names have all been recorded once | Its cluster version, as of its last volume list |
| `complete/names` | Since version 9, that the records have all names and quotas, unless a cell shows otherwise | The number of cells |
| `n/NAME and purge` | That the volume which is being deleted is to be purged too. Release 0.3.0 drops it | As for `n/NAME` |
| `n/NAME` | A volume's name | Cell; the request that gave the name, if known; stage |
| `h/CELL` | Since version 11, the names that a cell holds | Each with the volume or the snapshot that had it |
| `q/TENANT` | A tenant's quota | Its most volumes, and their greatest total size |
| `s/CELL` | Since version 9, a cell's store | Its identifier |

| Stage | Means | Holds |
|---|---|---|
| Coming | The volume is being created | What the cell needs to create it |
| There | It exists | |
| Going | It is being deleted | |
| Cloning | It is being created as a clone | The snapshot, and what the cell needs |
| Renaming | It is being given this name | The old name |
| Undeleting | It is being brought back | The volume, its size and its tenant |

In a cell that has a directory, the next volume serial also rises each time that the directory lists the cell's volumes. That
invalidates any earlier request of the directory's that is still on its way.
