# Putting a scattered volume back in order
<!-- Volumes: putting a scattered volume back in order -->

**Arranging has been replaced by [sorted runs](sorted-runs.md).** This entry describes it as it was in 0.3.1.

After random overwrites, a scan paid a seek for every few blocks, and nothing ever mended that.
The owner now rewrites scattered leaves in order of address, and finds their blocks through the map. We call that arranging.
An aged volume that has rested reads as fast as a fresh one: 643 MiB/s, where it got 56.

## Options

| Option | Verdict |
|---|---|
| Sort an extent when it is encoded | Not built. Encoding keeps every slot's number, which is why it needs no owner and works for snapshots |
| Sort a whole output of the cleaner | Not enough, by arithmetic. An output of 1 GiB from a volume of 250 GB holds one block of each MiB, so a scan seeks as often as before unless it reads gigabytes ahead. The cleaner sorts 16 MiB at a time |
| Zones of a few GiB that no output mixes | Not built. A victim from the log has blocks of every zone, so the cleaner would keep a hundred outputs open, or make several passes |
| Write back the very bytes that a scan has read | Not built. It saves one read, but holds the scan's data until the volume's background task is free, which may take a round of cleaning |
| **Rewrite whole leaves, found through the map** | Chosen. One pass gives one run for each MiB at any size. It costs the seeks of one scan, in the background class |

A leaf is judged when a checkpoint stores it, on the thread that encodes it, and when a long read passes over it. It counts as scattered from four seeks on.
Slots within 128 KiB of each other count as one seek, so a leaf that was written in shuffled order into one place is left alone.

## What bounds the cost

Under uniform overwrites of 5% a day, every leaf is scattered again within a day. Keeping them all in order would move twenty bytes for each that clients write.
So arranging runs on credit. Each block that is written, or scanned in a scattered leaf, earns two. A moved block costs one, plus what the cleaner will move to free its old slot,
which is about half the inverse of the garbage allowance. The worst leaves go first. Below an allowance of a quarter, nothing is arranged.

At rest, arranging goes before cleaning. The old extents then die whole, and the cleaner has nothing left to move.

## Snapshots

Arranging moves only blocks that the volume itself keeps, and so none of a snapshot or a template. A snapshot can therefore stay scattered.
With a snapshot every night the volume never keeps its old blocks again, so only each day's own blocks are brought together.

**Built in 8c4ff347, and taken out:** copying shared blocks, so that the next snapshot would be in order. A second credit allowed one shared block for each overwritten one, so that snapshots would at most double.
A plain rotation of seven snapshots reached that bound. In `a_rotation_of_snapshots_takes_little_more_than_the_blocks_that_it_refers_to`, they took 2.0 times their blocks, against a limit of 1.3.
Doubling the space of snapshots is not a right default. [Sorting](sorting-for-backups.md) came later, and copies none.

## Measured

`aged-scan.py`, on tmpfs and eight cores of a busy machine, one run. The old figures are those of a study of 21f389c9.

| | Before | Now | Limit |
|---|---|---|---|
| First scan, MiB/s | 56 | 643 | 125 |
| First scan, spindle ms for each MiB | 271 | 9.9 | 55 |
| Second scan, spindle ms for each MiB | 264 | 9.7 | 28 |
| Bytes to spindles for each byte overwritten | | 6.3 | 9 |

That is the best case: the volume rests for a minute before the scan, in an empty cell.

## Left open

- A volume that never rests is arranged by one output at a time, for a fifth of the time, and only in leaves that have gone cold. That has not been measured.
- The list of scattered leaves and the credit are not stored. A new owner learns of a leaf only when it is written or scanned, and a scan of a snapshot tells its volume nothing.
- An arranged block gets its heat from the gateway's read counts, and not from the nodes, since that would take a call for every source extent. One that only a node knew to be hot misses flash once.
- The runs that status shows are estimated from the size of the map's pages. An exact count would have to be kept in the summary.
- Sorting a snapshot's extents when they are squeezed or encoded was not built. Both keep each slot's number, so it needs a stored permutation, which is a change of format.
  Reading further ahead [cannot replace it](one-stream.md), since the window would have to grow with the volume.

One stream's writes are in [their own entry](one-stream.md#one-stream-of-writes).

## The supporting crates, and what each role keeps

This is the detail behind [the manual's page](../docs/design/architecture.md), as it stood at release 0.4.0.

| Role | What it keeps durably | What it rebuilds after a restart |
|---|---|---|
| Controller | In the [store](../docs/design/metadata-store.md): nodes, sessions, extents and volumes. On its own disk: which store it has led | Which pieces are good, the space map and the jobs |
| Node | Pieces, its disks' identity, the newest metadata versions that it has seen, and most of its cache | Nothing, since a restart closes every open piece |
| Gateway | Nothing | Block maps, from each volume's checkpoint and the log after it |
| Directory | The cell of each name, each cell's store, and the quotas | How much room each cell has |

| Group | Crates |
|---|---|
| `logic`, with no I/O | `core` has identifiers, slots, layouts and the versioned encoding. `placement` says where pieces go and how much fits. `erasure` codes stripes, and `cache` says what is kept on flash |
| `platform` | `host` declares the clock, randomness, tasks, network and disks, and `linux` provides them. `device` schedules a node's disks. `metastore` elects a leader and logs its changes, on etcd or a file from `stores`. `buckets` reaches S3 or a folder. `observe` serves metrics from a thread of its own |
| `protocols` | `nbd` and `nvme` have both ends of their protocols. `tls` has the certificate authority and secures streams |
| `roles` | `admin` has the operator's commands as a library, and `api` serves them over HTTP |
| `testing` | `world` simulates the host from a seed, and `sim` runs whole clusters in it against each [promise](../docs/reference/promises.md). `model` checks protocols exhaustively. `samples` holds formats to those of each version, and `bench` makes [checked load](../docs/reference/bench.md) |

- A crate imports only crates on lower [floors](../crates/testing/imports/src/floors.rs). No role imports another, or a part of another.
- No module at the top of a crate imports itself by way of others. Where a crate's first comment has a table of folders, each
  imports only those below it.
- Each crate's first lines say what it may touch.
