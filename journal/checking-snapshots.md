# Checking snapshots: an exhaustive model, and random operators in the simulator
<!-- Finding out whether it is right: every ordering of cuts, clones and deletions, and snapshots checked as reads -->

A wrong rule for deleting shared extents loses data long after the mistake, and in another volume.
The rules were therefore searched exhaustively before they were built, and the search now runs the controller's own tree.
The simulator checks each snapshot as one read of all its blocks at an unknown instant. Six planted bugs show that it notices.

## The model

`crates/testing/model/src/versions` has a volume of two blocks, with a map of one page and a summary. Its steps are writes, sealing, the cleaner's copying and
its installing, storing and committing a checkpoint, fixing and committing a cut, takeovers, clones, rollbacks, flattening, deletions, and the beginning and
end of a review, which deletes and squeezes. Every version must always read as it should, both from memory and as a successor would recover it.
Every extent must have one keeper, and a version that owes no review must keep nothing that it does not need.

The first model had its own plain tree (fa85c51). Since 66c966b it runs `VersionTree` itself, and rebuilds it from its records in every state. Neither broke a promise.

| Writes | Snapshots | Clones and rollbacks | Cleanings, checkpoints and takeovers | States |
|---|---|---|---|---|
| 1 | 2 | 1 | one of each | 8,003,064 |
| 2 | 2 | 0 | one of each | 6,972,136 |
| 1 | 3 | 2 | none | 4,742,098 |

Those take ten minutes of processor time, so they need `--ignored`. `make test` searches three smaller spaces, of 916,160 states in all.

| Flaw | The shortest history that shows it |
|---|---|
| An extent straddles the cut | Fix a cut, write, commit the cut, clone. The clone replays the later write |
| Cleaning straddles the cut | Copy, fix a cut, install, commit the cut, review. The snapshot deletes the cleaner's output |
| One of several children inherits | Snapshot, clone, delete the snapshot, delete the heir |
| A summary looks unused | Snapshot, review |
| A checkpoint is committed ahead of a cut | Fix a cut, checkpoint, commit the cut. The checkpoint has deleted what the snapshot needs |
| Replay begins below the cut | Two checkpoints, of which a takeover loses the second; snapshot, review. The head's replay meets a squeezed slot |
| Any review clears the mark | Store a checkpoint, delete the snapshot, commit. Nobody looks at what was inherited, and it leaks |

The last three were missing from the proposed rules. I had expected the replay to break at once, but it takes a dead slot after the replay point, and so a
second checkpoint. The model has no stripes, full cells or deferred blocks, and does not take volumes together. The simulator has those.

## The simulator

    cargo run --release -p weir-sim -- sweep --snapshots [--cells]
    cargo run --release -p weir-sim -- sweep --full
    cargo run --release -p weir-sim -- sweep --checked
    cargo run --release -p weir-sim -- sweep --crowded

Up to three operators take snapshots, alone and together, and read, compare, clone, flatten, roll back and delete them, through every fault of the
[other seeds](simulator.md). They also rename clones, delete them and bring them back, evict clients, and change policies. Clones get workloads of their own.
These are separate seeds, so the plain ones cover what they did: adding the operators left the digests of the three that I compared unchanged.

**A snapshot is a read.** Keeping a copy of the expected contents does not work, because nobody knows which of the unanswered writes got in. Instead each register
is checked against its volume's history, as a read that lasted from the request to the answer. That alone would pass a snapshot that has a write but lacks one that was
acknowledged before it. So the start of the read moves up to the latest sending of any write that is found in it, or in those taken together with it (`check/cut`). A snapshot
can be read in pieces and long afterwards, so many are first read after they have been squeezed. A clone's history starts with the snapshot's contents, and a rollback is a write of every block.

At the end, snapshots and all volumes but one of each family are deleted in random order, with reads in between. The survivors must then keep every extent, and give it back when they are trimmed.

Not checked by the seeds: how well snapshots are squeezed, what the list says a deletion would free, rollbacks of attached volumes, and renaming a volume that has snapshots.
A snapshot is always read in full before its clones are used.

## Planted bugs

| Patch | A seed that fails, from 0 on | How |
|---|---|---|
| `snapshot-straddling-extent` | 0 | A snapshot's read hung |
| `snapshot-straddling-pages` | 4 | A snapshot's read hung |
| `snapshot-straddling-cleaner` | 2 | A snapshot's data was lost |
| `snapshot-one-heir` | 1 | A clone's data was lost |
| `snapshot-old-summary` | 1 | A clone lacked an acknowledged write |
| `snapshot-no-hold` | 7 | Snapshots that were taken together disagreed |

The last passed 200 seeds at first. Owners fixed their cuts within one round trip of each other, which leaves no time for one write to follow another, and the volumes were mostly resting.
Now their workloads run during a snapshot, and a nudged owner fixes its cut 20 ms late.

## What the hunts found

| Commit | Seeds from | Clean | Failed |
|---|---|---|---|
| 832f114, without waiting for flattening, which was not built yet | 8,000,000 | 600 | |
| 66c966b, with `--cells`, likewise | 8,000,000 | 150 | |
| 4669125 | 8,020,000 | 1,542 | 8020619, since fixed |
| With that fix, just before 0a929f9 was rebased | 8,030,000 | 851 | |
| aadca5e, without and with `--cells` | 8,050,000 | 342 and 372 | |
| 3c218e1, with every kind of command, without and with `--cells` | 8,070,000 | 373 and 220 | |

That is few seeds, on a machine whose load was two or three times its cores. None found a fault in snapshots. One seed of a trial run, 8040000 with `--cells`, failed by a mistake in the
checker: a renamed clone took its history away from snapshots that still needed it.

**Seed 8020619 lost an acknowledged write, for a reason that is older than snapshots.** A node was killed while it wrote the label of its empty flash. The next run read that label from the
drive's cache and trusted it. The journal makes only its own writes durable, so the label never was, and a power cut 27 s later removed it. The node then formatted its flash again, just as the other copy's
node was destroyed. A device that has a label and is not yet a member now gets the label written again. The test is
`a_node_that_is_killed_while_it_formats_its_disks_loses_nothing_in_a_later_power_cut`.
