# Upgrades with no outage
<!-- Control and operation: releases that work side by side, by writing each value in the oldest format that holds it -->

Any change to a message or a record stopped every VM, because a peer of another version was refused and postcard cannot skip a field.
Now each value is written in the oldest format that can hold it, and types keep new fields, variants and calls from being made before the operator switches their version on.
It costs one byte and about 30 ns in each message. Samples that are made up from the types, and a real upgrade to a patched build, hold it to that.

## How to add a field

Only the last option was built. The others were turned down on paper.

| Option | Verdict |
|---|---|
| A format that describes itself, or protobuf | No. Every field of every read and append would pay for a tag, and journal headers have a fixed budget. Worse, an old process would skip a field in silence and then write the record back without it |
| New fields only at the end, and ignore what follows | No. It works only for the outermost struct, and most changes are to nested ones such as `VolumeInfo` |
| A copy of each type for each version, with conversions | No. One field in `VolumeInfo` would copy a dozen messages |
| Agree on a version for each connection | No. Records and forwarded values outlive the connection, and the first call would wait for a round trip |
| Encode in the cluster's version, held in each process | No. A process that has not heard of the switch would drop a field that it has just been given. A gateway is also in several cells at once, and the simulator has all processes on one thread |
| **Encode in the oldest format that holds the value, and guard the making of new values** | Chosen |

The encoder has no state, and what is decoded is always what was encoded. The danger is a developer who fills in a new field too early, so the constructors ask for the cluster's
version. A value that uses an addition is encoded twice, since the need is found on the way. Nothing does so yet. Serde has no way to hand the format down to a field, so it is
in a variable of the thread; an addition that meets plain postcard is an error rather than a guess.

Encoding and decoding a `Read` takes 84 ns this way and 55 ns with plain postcard (the best of 40 rounds, without LTO, on a busy machine).

## Making an old binary refuse

A `ClusterVersion` is itself written in its own format. It lies in the cell's record, in the directory's record of each cell, in every frame on a node's disks, and in what a
controller tells nodes and gateways. So one rule makes all of them unreadable to the old release, with both numbers in the error.

Two things stood in the way. A node took a frame that it could not decode for damage, and stepped over it: an old node would have started on new disks and lost the newest
writes. And a standby found out that it could not read the records only after it had taken over. Rewriting the nodes' labels at the switch was the other choice for the first, but a
node can be handed a new field before it hears of the switch, so the frames had to be checked in any case.

The real test found that an old command took 15 s to be refused: the standbys told it to ask elsewhere. That refusal is now a kind of frame of its own.

## Who must have it

Nodes and sessions have records, so their releases are durable, and a node that is away counts. Standbys have none. Recording them would need a command to forget one, so
`weir upgrade finish` asks every address instead. A standby that it was not told of does no harm: it stops when it reads the new record.

The directory has no version of its own, because one that has lost its store could not know which to begin with. It takes the lowest of its cells'.

## Samples

Samples written by hand would miss the next variant. `serde-reflection` makes them up, but finds its way past a type that checks its values only by a container's name, and
`Layout` and `Policy` are sent as bare tuples. It would also have to be taught to leave out what a later version added. So a small deserializer of our own makes up values, takes every variant
at every place, and writes down the names and types that it was asked for. The bytes alone would not notice two numbers that change places.

## The second build

A cargo feature would have left test code in every file that it touches. A patch leaves none, and reads as the change that a developer would really make. Its price is that it must
be kept applying, and a second build of the workspace: 7 minutes of processor time from nothing, and under a second when nothing has changed.

## What refuses which release

This is the detail behind [the manual's page](../docs/guide/upgrading.md), as it stood at release 0.4.0.

| Who | What happens |
|---|---|
| An old controller or directory process, after the finish | It stops before it can take over, and writes no record |
| An old node | It stops before it writes to its disks. One that was away during the finish starts, and is refused by the controller |
| An old gateway or command | The controller refuses it. Such a gateway serves nothing |
| A node whose disks are two versions behind, since it was away during a finish | It stops before it writes to its disks. Run it with the release in between until it is `up` |
| A release two versions beyond the cluster's | It is refused likewise. Upgrade one version at a time, and finish each |
| A controller whose store has gone back to two versions ago | It stops. Start the controllers on an empty store, which they [recover from the nodes](../docs/design/recorders.md#recovering-a-store) |

### Watching it

`weir status --json` has `upgrade.cluster_version`, and each process in `upgrade.processes`. The metrics are `weir_cell_version`,
`weir_cell_process_version`, and each process's own `weir_process_version`.

## Rarer changes

This is the detail behind [the manual's page](../docs/design/changing-formats.md), as it stood at release 0.4.0.

| In | It is |
|---|---|
| A controller | `cell.cluster_version()` |
| A gateway | `cell.settings().cluster_version`, of the volume's own cell |
| A node | `store.metadata_versions().cluster_version` |
| The directory | `volume_index.cluster_version()`, the lowest among the cells |
| A command | `status.upgrade.cluster_version` |

What an earlier version has added needs no check, since a release runs only in cells that have that version. Fill it with `Added::always` or `Gate::ALWAYS`.

### After raising the version

1. Implement `AlwaysOn` for the last version, and delete its checks.
2. Delete what only a cell of the version before that needed, with its tests, flags and documents.
3. Keep every reader of a stored format. Keep too what the last release may have left half done when it switched, such as the record of a node that was away.

Data is not converted by a switch, so a reader can go only one release after `weir upgrade finish` has rewritten all that needs it.
Until then the simulator must be able to make such data. `Cluster::with_old_data` has gateways write slots as 0.2.0 did, and `Cluster::before_upgrade` begins a cell at the last version.

### A call that needs no new version

A call to a controller or the directory is stored nowhere, so a release may add one within a version, if its caller can do without an answer.
Number it from 1300 on, give it a `Gate<11>` from `Gate::early()`, and run `make samples`, which must only add lines.
`admin::Client` sends such a call on a connection of its own. If the leader's release lacks it, the command is refused with `needs_upgrade`, so it must be the command's first change.
Whoever else sends it asks `LinkError::shows_lack_of`. What the call stores must fit the cell's version, as ever.

- A rename changes no byte, but it changes the samples' text. Make the same rename there.
- The node's label and geometry, and the envelopes of `metastore`, have numbers of their own and cannot take an `Added`. A node's flash cache may change freely, if the old pages are ignored.
- A field in a journal frame's header must be counted in `BASE_HEADER_BYTES`.

## Version 12

Several fixes after 0.4.0 needed new fields and records, so the version was raised once more. The usual next step is to run only in cells of 11 or 12, and to delete all that a cell of 10 needs.
We let this release open a cell of version 10 as well. A cluster may have run 0.4.0 without ever finishing, a backup of the metadata may have that version, and about 90 tests make their old data in such a cell.
Its processes cannot be 0.3.x, since releases two versions apart refuse each other's frames. So a rolling upgrade from 0.3.x goes by way of version 11, and the calls and fallbacks that were only for those programs can be deleted.
