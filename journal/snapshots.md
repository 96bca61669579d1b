# Snapshots and clones
<!-- Volumes: snapshots and clones as a tree of versions, in which each extent has one keeper -->

Sealed extents never change and the block map is copy-on-write, so taking a snapshot is easy, and getting its space back is not.
Versions form a tree in which each extent has one keeper, whose own map says what is live there, so nothing counts references and no read walks a chain.
Deleting a version only changes records: its extents are freed, or pass to its one child, which then looks at them.

## The problem

Fifty VMs from one template cost 355 GiB and ten minutes, and a running disk could not be backed up. We wanted a snapshot that makes
no write wait, a clone that costs one record, reads that are as fast at any depth, and free space that stays true.

## Who decides what is live

| Option | Verdict |
|---|---|
| A layer for each snapshot, as in qcow2 or Ceph's clones | No. A read walks the chain, and a deletion merges layers |
| A count of references for each extent | No. It frees only whole extents. With Zipf writes and seven snapshots, a small model used 15 times the ideal space |
| A count for each slot | No. A clone would touch every count, and the store cannot hold them: 1.6 PB is 400 billion slots |
| Pin extents, and let the head clean as before | No. The head copies blocks that snapshots still hold: 1.8 to 2.4 times the ideal in that model |
| **One keeper for each extent** | Chosen. 1.1 to 1.2 times the ideal in that model, once frozen extents are squeezed |

A *version* is a snapshot or a writable *head*. A snapshot's *cut* is an extent number: it refers only to extents below that, and its
children create extents only from there on. A child starts with its parent's map, and can only drop references to older extents. So
the oldest version that can see an extent uses all of it that anybody does. That is its *keeper*, and a version keeps exactly the
numbers from its parent's cut up to its own. The gateway needs one number to know what it may clean or delete.

A clone continues its parent's extent numbers, so locations keep their format. Its *lineage* says which volume created each range.
Lineages are stored whole, since following parents would cost a step for each snapshot. They grow only with clones and rollbacks, and
ranges that have no extent left are dropped when a head is made.

| A version is deleted that has | What happens |
|---|---|
| No child | Its extents are freed |
| One child | The child keeps them from now on |
| Several children | It is hidden, and goes on keeping them until one child is left |

`controller/versions/tree.rs` has these rules and no I/O, and `crates/testing/model` checks them exhaustively.

## A snapshot is a volume that is never written

It has an identifier, a record and an owner like any other. So lookups, tenants, forwarding, adoption and the check for clients needed
no second path. A rollback is a clone that takes over the name, and so has a new identifier. That fences every old connection and
every old owner without a new mechanism.

## Taking one

| Question | Choice | Why not the other |
|---|---|---|
| Does a volume without an owner need a gateway? | Yes, it is adopted first | The controller cannot read a checkpoint, and so cannot tell whether a log follows it. A short cut would be a second path for a few milliseconds |
| May a snapshot have a log to replay? | No, it has a checkpoint at its cut | The cut would be quicker, but each of a thousand clones would replay up to 64 MiB, and those extents could never be squeezed |
| Is a request durable? | No, the command repeats it | A recorded request outlives its caller, and needs its own clean-up and its own format |
| How are many names all or nothing? | Each is recorded unlisted, and all are listed with the last | Holding every volume's commit back until all are ready would stop their cleaning for as long as the slowest takes |

With `--together`, owners meet twice at the controller: when they are ready, and when each has fixed its cut. Between fixing its cut and
hearing that all have, an owner acknowledges no later write. So whatever a guest does because of a write above one cut is above all
of them, and no clock is involved. The meeting does not wait for the store. An owner that cannot wait gives up, and all start again.
The volumes must be in one cell.

## Getting space back

An heir must read its summary to find what it no longer needs, so it is given an owner and asked for a *review*. News can be lost, and a
second deletion can overtake the first review. So there is no flag to clear: an owner reports its *holding* together with the bounds by
which it measured, and a review is due while those differ from the tree's.

The holding also says what deleting a snapshot would free: its live bytes in its own extents, less its child's live bytes in them. That
takes two numbers from summaries, and compares no maps. It is exact as data. As raw space it is an upper estimate when the child is a snapshot,
since an extent that stays over 80% live is not squeezed.

Free space allows for the leaves of the map that writes copy: 6 bytes for each block that a volume shares, and at most one leaf for each write.

When a shared extent moves, each gateway that reads it is told once, whatever its number of clones.

## Several cells

The directory records clones' names as it does other volumes', in the snapshot's cell. It records no snapshots, because a snapshot's name
begins with its volume's. If the snapshot is deleted before the cell hears of the clones, or a volume turns out to have a snapshot when its
forced deletion arrives, the cell declines that part, and the directory takes it back.

## Wrong guesses

- We first let the checkpoint of a cut go into extents with skipped numbers, which needed a second counter in the controller. The room that is
  left in the log's open extents does as well, and is on flash.
- The directory was first to learn from a volume list which snapshots exist. A volume list that is delayed is older than a snapshot that was just taken, and
  would have withdrawn its clones. Only the answer to the order itself is recent enough.

## What it costs

- A hidden snapshot keeps all that it held, even blocks that every child has overwritten. Status counts it, and flattening the clones frees it.
- A trim of a shared block frees nothing and copies a leaf, so [a full cell limits them](bugs/trims-of-shared-blocks.md).
- A clone's first grant lists every extent of its lineage, whether or not its map uses it.
- A new controller must find each extent's keeper. With 1.5 million extents, one run on a busy machine opened an extent 1.47 s after the kill, against
  0.62 to 0.87 s in earlier runs. Keepers are now looked up once for each span instead of each extent, and that has not been measured again.

## Room for trims of shared blocks

This is the detail behind [the manual's page](../docs/guide/snapshots.md), as it stood at release 0.4.0.

**The first overwrite of a block that a snapshot holds takes new space.** A full cell refuses it, as it refuses a new block. It also refuses
new snapshots and clones, and so may a cell that is full but for the volume's garbage, up to the moment at which the snapshot is taken. A trim or a zeroing of a part of such a block is a first overwrite too.

A trim of whole blocks frees nothing while the snapshot exists, and makes the volume store its own copy of a part of the map. Room for that is kept from new blocks: 0.15% of what each volume shares, and 96 KiB. If the snapshot was taken just after writes of parts of blocks, it is up to 16 MiB more.
A snapshot or a clone is refused if the cell cannot keep that room for it, and so is a drain that would take the room. A deleted volume keeps its room until it is purged. A loss can take that room, and none is kept
in a cell that an older release has filled. Such trims then stop before they take the room of overwrites, and are refused if that lasts for 5 s, or after a minute in which the room has come and gone. Reading, rolling back and deleting need no room.

## Keepers and heirs

This is the detail behind [the manual's page](../docs/design/volumes.md), as it stood at release 0.4.0.

Snapshots and volumes form a tree of **versions**. Every extent has one **keeper**, which is the oldest version that can refer to it, and
only the keeper flushes, merges or deletes it. No rectangle crosses a cut.

A deleted snapshot with no child loses its extents. With one, that child is its **heir**, and keeps them. With several, it stays as a
**hidden** version until one is left. The controller cannot read a map, so it asks the heir's owner for a **review**. Most of the space
therefore comes back after the deletion.
