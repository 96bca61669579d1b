# Proof in a bucket
<!-- Volumes: what a deletion, a backup and a reader can know of a bucket whose lists and 404s prove nothing -->

[The first design](backups.md#deleting-without-a-lock) found the users of a pack by listing pins and tables. Independent tests of 7384e329 [destroyed backups](bugs/deletion-destroyed-another-backup.md) with one failed `stat`, a list that lagged, and one stray 404.
The simulator's bucket and the model had none of those, so both had passed.

## What can be known

A read that returns bytes is true. A conditional creation that succeeds proves that the object was absent. Nothing else proves an absence. So the set of a family's users must be read from an object, and a creation must show that this object was the newest.

| Option | Why not |
|---|---|
| Better lists: our own for folders, and only `NoSuchKey` for an absence | Both are done, but Swift's lists still lack entries |
| The cell says which backups exist | It knows only its schedules' backups, and no other cluster's readers |
| Each table names its successors | A successor comes after its base is written, so this needs an object that changes |
| One object, replaced with `If-Match` | A folder has no such call, and servers that 0.4.0 accepted may lack it |
| A numbered log with one object for each change | A writer must know of marked damage, and so would read the log back to its last summary |
| **Numbered editions of the whole set, each created conditionally** | Chosen. This is the roll |

Old editions cannot be removed: a paused mover would create a removed number again, and take that for proof. We tried on paper to remove them in order and to check the predecessor afterwards, and that fails once the predecessor is such a false edition itself. They are emptied instead, and stay like tombstones.
A copy of the newest spares the walk from the first, and stands in for an edition that has rotted. If both are lost, the family's backups go on and its room is no longer freed.

A sweep needs a positive read for each member: a tombstone, a table, or a pin. The pin must hold the table that the member has joined with, since a late mover can leave an empty pin where the real one was.
A joiner's proof that its base is alive is a positive read of the entry, and a sweep removes the entry of every member that it drops before it publishes.

`weir_model::vault` was changed first. Its lists show nothing, and any read may miss. It finds each of twelve planted flaws, of which six are new.
It leaves out one case, which the design does not close: a mover that was paused across its own backup's deletion creates the entry again, a joiner gets a stray 404 for the tombstone, and a sweep is paused across that joiner's whole backup.

## Backups of 0.4.0

They are on no roll, and nothing consistent leads to them: an untouched clone has only a table and an entry. To free none of their packs would be safe, but deleted data would stay for good in every family that exists today.
So a sweep also takes a census from every trace: the lists of pins, tables and entries, and direct reads for the writer of each pack that it is about to remove. It first waits until a list shows a marker that it has just written, and does all that at least twice.
What it finds goes on the roll, as does any such backup that is read or built on. At first only the sweep's own lists counted, so a backup that an operator had seen in `weir backup list` could still be lost. Now every look-up puts what it finds on the roll, and so does a schedule's check of its backups, which needs no list. That costs two small reads for each family in a page.

One case is left, and has no safe fix: a backup that no list has ever shown, that no schedule keeps and that nobody has named. Every read that a sweep can think of gives the same answer with it as without it. So a sweep that spares its packs spares those of every family from before the upgrade, for good, and with them the data of deleted volumes.

The same census serves a 0.4.0 mover that shares the bucket, and pins, tombstones and the stamp are written as before, so that mover's own sweep is as safe as it was.
We thought of skipping the census in families that began after the upgrade. Another cluster on 0.4.0 can pin those too, so there is one path.

## Damage

A reader marks a bad pack on the roll, where every later writer of any cluster must see it. A reader stops at the first damage, so a mark also makes each backup from before it suspect, and a writer reads all that it inherits from such a base. Clones thus go on sharing what is sound.
The cell also gives up the volume's base. A read-only or full bucket takes no mark, and the cell then [gives up the whole family's](bugs/unmarked-damage-was-inherited.md).

## A target's identity

0.4.0 cannot read a label with more in it, so the identity is an object of its own. It is named by its random number, and each cell leaves one. Nothing has to be agreed between cells or clusters, and a bucket into which another is copied keeps working.
The leader has it written after the target is added, and the same step serves targets from before the upgrade.

## What it costs

- A backup, a reader and a deletion each write an edition, its copy and one emptied object. An edition grows with the family, and the empty objects stay.
- A backup makes one small read for each pack that it has written, and lists the inherited ones twice.
- A deletion that has something to free lists the bucket's entries twice, and a mover reads each entry once. It reads two objects for each member, where it read one. It waits for twice the lag of the lists.
- An object counts as missing only after eight reads.

None of this has been timed.

## What has been run

`weir-sim sweep --buckets` ran seeds 100 to 399 on the first working build, and 400 to 1,369 on the next, and none failed. The aim was 2,000, and the time ran out. Neither build had the later rule for what a backup takes from another volume's.
A cluster on 0.4.0 and one on this release shared a folder, and deleted and restored that one's backups in turn. The first was then upgraded, taken back, upgraded and finished. Every restore was exact, and the last deletion left no pack.

The testers' scripts show each bug at 7384e329, and pass now, but for the lost cluster's pin. The new tests need the new simulated bucket, and have not been run against the old code. Nothing has been run with Swift or with real NFS.
