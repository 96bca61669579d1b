# Backups
<!-- Volumes: the mover, the bucket's format, deleting without locks, and the pace of shipments -->

Backups were recipes with `qemu-img`. They had no checksum, schedule or catalogue, an untouched clone needed a full copy, and [one built on a broken file](bugs/backup-on-a-broken-one.md).
[Shipping](shipping.md) has the identities, holds and lists of changes that came first. This entry has the mover and the bucket.

## Who does what

| Question | Chosen | Rejected |
|---|---|---|
| Who reaches the bucket? | Only movers. A list or a look-up is passed to one by the leader, and is not stored | The command: it and every API server would need the keys and the mount. A port on the mover: one more server to secure |
| Where are the keys? | In the target's record. With a root key, that is sealed under a key of its own, which is stored, replaced and erased like a volume's | Files on each mover, as first planned: a mover is then no longer stateless, and one with an old file fails at night |
| Are leases stored? | No. The bucket is safe from two movers, and a restored volume has the fence. A new leader gives everything out again | An epoch in the record. It would guard nothing, since a bucket cannot check it |
| Who takes the snapshot? | The leader, as for a schedule, with the hold in the same step | The mover: it would need the right to take and delete snapshots |
| Is the base held? | No. It is opened by its anchor, so it is that snapshot or none. If it is gone, the backup is a full one | A hold, as first planned: it would stop every deletion of a volume that has ever been backed up |
| Who knows what to delete? | The schedule's record lists its own backups | A list of the bucket by name and time: a rename or a wrong clock would delete the wrong ones |

`copy` is the one loop. A source lists changes and reads blocks, and a sink says which blocks it needs, writes them and saves. A backup, a restore and a verification differ only in those two.

## The format

| Option | Why not |
|---|---|
| Chunks named by their hashes | Clones share only after all of each has been read. 50 MiB of scattered changes touched all 512 chunks of 2 MiB in an earlier trial |
| An index object for each section, pointing into packs | Twice the objects, and a deletion must read every index to know what is needed |
| **A table that names up to eight packs for each section** | Chosen. A deletion reads only tables, and an untouched clone is one table and one entry |

When a section has eight packs, or half as many blocks again as it can hold, the upper ones are merged by reading those blocks from the snapshot. The lowest stays, so a clone goes on sharing its template's.
A clone's first base is the last backup of its template, or else of any sibling. Clones that start together wait for the first. Any snapshot is a correct base, so this choice can cost only room.

Reading a backup back cannot show a change that was never listed. So each backup compares every 32nd section of what it inherits with the snapshot, and the next backup the next ones. The same finds rot.
It also lists the packs that it inherits, since one that is missing would otherwise be missing from every later backup.

## Deleting without a lock

This design trusted lists. [The roll](proof-in-a-bucket.md) has since been added to it.

A lock in a bucket needs an expiry, and so a clock and a limit on pauses. Counts of references cannot be changed together with the table. So a backup announces itself and then looks, and a deletion withdraws a name and then looks.
The first design had only that, and was wrong twice:

- **A list is not an instant.** A sweep passes the place of a new pin, the pin is written, its base is deleted by somebody else, and the sweep then misses the base too. The stamp shows that a table has gone meanwhile.
  Naming tables by generation would do without it, but only where lists are ordered, and a folder's is not.
- **A paused mover could bring a deleted backup back,** with its packs gone, and the next backup would build on it. A tombstone now keeps the name for good.
  At first that was an empty entry, which was removed after a week so that lists stayed short. That limited a pause. The test is `a_mover_that_is_paused_for_a_year_brings_no_deleted_backup_back`.
  A paused mover's last request creates an object, and only an object in the bucket can void that. A folder has no other condition, and a look before the request can be followed by the pause.
  So tombstones have a folder of their own, which nothing lists. That costs one empty object for each deleted backup and one more request for each entry that is read. It saves a list in each deletion, and nothing reads the bucket's clock any more.

`weir_model::vault` checks two movers beside two deletions, and finds each of six planted flaws. It was written after the design and the first code, and found nothing more.

## A restore that is not whole

A temporary name needs a rename at the end, which can fail, and which the mover would need the right to make. Marking the volume after its creation leaves an empty one if the command dies in between.
So the shipment is recorded first, and the cell marks the volume in the step that creates it under the shipment's number. The mark goes once the mover's attachment has been fenced.

## Pace

A mover's reads are in the nodes' background class, and promote nothing to flash. A guest's read still waits for a seek that is under way, so the leader also gives movers a share of the spindles:
a tenth at first, up to a half while guests feel nothing, a fiftieth at least and during repair, and no limit without guests.

In the simulator a guest beside a backup and a restore had a p99 of 23.8 ms at first, with reads in the clients' class and a write charged as one copy. With both changed it is under 10 ms. They were not measured apart.
A read is charged as a seek, or as its own time if that is shorter, so that changes which are still on flash are not paced as if they were on spindles.

## Speeds

These are single runs on eight throttled nodes of four spindles. The real ones used a debug build on a machine with two to three times as much work as cores.

| Work | Real processes | Simulated |
|---|---|---|
| A client fills a volume with 1 MiB writes | 115 to 195 MiB/s | 226 MiB/s |
| A full backup, to memory | 400 MiB/s | 197 MiB/s |
| A verification | 2.3 to 2.9 GiB/s | |
| A restore | 120 to 187 MiB/s | 242 MiB/s |
| Scattered changes, just after a guest has stopped | 14 to 24 MiB/s | 41 MiB/s |
| The same, 4 s later, when they are not paced | 60 to 75 MiB/s | |

The aims were 250 MiB/s for a restore and 30 MiB/s for scattered changes, and the real runs miss both. A restore is as fast as the cell takes any client's writes, and the mover uses a quarter of a core for it.
Those seem to be bound by the journal's room, since a log's extent is destaged to one spindle at a time. In the simulator a client wrote 218 MiB/s, 573 with eight times the flash, and 384 with extents of 4 MiB in place of 16.
More requests in flight gained nothing. With real processes, neither did more spindles or faster flash. A guest counts as present for up to 3 s after its last request.
Data that compresses by half took 0.54 of its size, and an increment 0.48 of what had changed.

With an optimised build on eight quiet cores, scattered changes went at 25 to 31 MiB/s right after a guest had stopped, and at 47 once it no longer counted as present. A restore got 147 to 226 MiB/s, and a client that filled one volume 206.
So both aims are still missed. Beside a backup and a restore of 1 GiB, guests with 2,000 requests a second had a read p99 of 5.6 ms, and a write p99 of 5.2 and 8.2 ms.

We tried doubling the share each second until guests first feel it, in the commit "Double the shipments' share until guests first feel it". Scattered changes rose to 29 MiB/s in one run of a debug build.
But the simulated guest's p99 rose to 10.3 ms, and a real one's writes to 11.9 ms beside a restore, so it was taken back. The unpaced read is bound by seeks, and only reading in the log's order would leave room for both.

**Most of the scattered changes' time was spent sparing a guest that had gone.** Of 77 MiB, 17 took the first 2 s, and the rest 0.7 s. A guest now counts only while it is connected, which gave 83 to 106 MiB/s in four runs, against 20.
Beside a guest that stays, the pace is as before.

**A restore is bound by journals of 20 MiB,** which status showed to be full. An extent of 16 MiB does not fit beside the last, so it arrives at the speed of one spindle. We tried shorter extents for streams, on twelve quiet cores.
The second restore runs beside the flushes of the first.

| A stream's extent | First restore, MiB/s | Second |
|---|---|---|
| The cell's largest, as it is | 201, 220 | 161, 175 |
| A half of that | 286 | 205 |
| A quarter | 318 to 334 | 182 to 227 |
| A quarter, from a tenth of a stream's speed on | 352, 364 | 245, 225 |
| An eighth, likewise | 366, 367 | 226, 226 |

None meets the aim both times. A node of true size has a journal of a gibibyte or more, where this would change nothing, so it was left out. A restore that wrote sorted runs itself would need neither journals nor flushes.

## What remains

- A deletion reads every table of its family. With thousands of clones of one template and a deletion for each backup, that grows with the square. It has not been measured.
- Reads are in the order of addresses, not of the log. They count against the snapshot's caps, and are a client's reads if another gateway owns the snapshot. A restore's writes are a client's, held back only by the pace.
- A mover that is killed while it writes to a folder leaves a partial file, whose name ends with `#1`. Nothing removes it. Packs that arrive after their family's last deletion stay too.
- A volume's disks are not backed up at one instant, and there is no schedule for a whole tenant.

## Replaced tests

None. The package's test of watchdogs under 0.2.0 leaves the mover's unit out, as it does the API's, since that release has neither.
