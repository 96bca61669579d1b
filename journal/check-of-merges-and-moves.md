# The check of merges and moves
<!-- Finding out whether it is right: what an independent tester found in parallel merges, classes of flash, repair's schedule, moves and upgrades, and what held -->

A tester read the code for races, and tried to break the promises with real processes. It was a language model, independent of the authors, and changed none of the product's code.
The machine was overloaded throughout. It began with a17a0794, and tried each later change in a build of its author's or of its own.

## The finds

| | What happened | What it took | Runs | Now |
|---|---|---|---|---|
| 1 | **A volume that was in use gave errors for good** | Its backup was deleted while it was being restored instantly in another cell | 1 of 1. In one cell the deletion waits | Mended before it landed, and [later for the time before the pin](bugs/restore-before-its-pin.md). The scene passes |
| 2 | **The last sectors of a restored volume would have become zeros** | It ended within a block, was grown while it hydrated, and was written there | Found by reading, before it landed | Mended. The scene passes |
| 3 | **A deletion was confirmed, and the volume lived on** | It met the end of a move | 9 in 25 moves | Mended. The scene passes |
| 4 | **A purged volume came back with the bytes from before its move** | `undelete` found the copy that the move had left, which the purge had not erased either | 1 of 1 | Mended. The old copy has another name, and [a purge now takes it](bugs/moved-taken-for-deleted.md) |
| 5 | A volume that existed was denied, by a forced rename and to a client of NBD. Lists had it twice | They met the end of a move | 7 of 18 renames, and 12 handshakes in 25 moves | Mended, the rename at the second try. The scenes pass |
| 6 | A volume that had been promised flash did not get it, and 10 to 63% of its reads missed | Another such volume had been deleted and was still kept, or had lost its class while its gateway restarted | 2 scenes of 2. Those with a purge or a running gateway pass | Mended. Both pass |
| 7 | The same, with 5 to 7% | It was a clone, and overwrote its template's blocks. Or it had been rolled back, and overwrote its snapshot's | Every run. A flattened clone passes | **Open,** and among the known issues |
| 8 | A repair took 59 s, where 43 had been stated and others took 25 to 29 | An orderly restart of the leader on the way | 1 of 1 | Mended. It takes 28 s |

Only the last needs a fault. The first five were in the first builds of [moves](moves.md) and of instant restore.

**The model and the seeds of moves had not found the third to the fifth.** They lie in commands that look at a name first and act on it afterwards, while for a moment both cells have it.
Eight loops that repeat one command each, beside a volume that moves to and fro, found them in 40 s.

In the sixth and seventh, nothing evicts a slot that is marked as kept, and only an owner that saw the change took its marks back. The others lapsed after an hour, but the cell promised their flash again at once.

In the eighth, the new leader made its schedule while the nodes that it had not checked still counted as degraded. It then kept twice the time that the work needed.

## What held

| Load | Counts |
|---|---|
| Three recorded runs in full cells with every kind of fault, with snapshots, clones, rollbacks, trims and changes of class and compression | 2.5 million requests. All six helpers of a volume merged at once |
| One with power cuts that lose unsynced sectors | 260,000 requests |
| One in a full cell whose flushes and merges read only live slots | 850,000 requests |
| One in which nodes lent their connections, whose threads made the reads | 1.2 million requests |
| One on a real disk, and one with throttled spindles and credentials | 1.2 million requests |
| One on 21 volumes that were being restored instantly, under faults | 450,000 requests |
| A recorded upgrade from 0.3.1 with credentials, under faults. It went forward, back, forward again, and was finished | 1.0 million requests |
| `scripts/try-upgrade` from 0.3.1 | `plain`, `etcd-tls`, `cells` and `tls-cells` |
| Trees of snapshots and clones in two and three cells, against a model of their bytes, sizes and changed blocks | 76 moves, 23 drains, 85 kills and pauses, and 6 erased stores |
| The same in one cell, with instant restores and growth | 33 restores, and 20 kills and pauses |
| Two disks that were mirrored between two sites | 11 switchovers lost nothing, and each of 17 failovers gave one instant of both. There were 20 rollbacks, and 40 kills and pauses |
| Guests that connected while nothing could be saved, after which the gateway and the store were lost | None was forgotten in 12 rounds. Before 59874ecb, 2 of 3 were |
| Repairs on ten throttled nodes: one loss, a second on the way, two at once, beside maintenance, and with spindles that clients saturated | Every bound that was stated after the last fault was kept, with 6 s or more to spare |
| A full cell whose volume came to compress worse | Overwrites that were no larger went on, and so did the neighbour, a repair and a trim |
| `--flash always` | No read missed beside a busy neighbour, after a node's loss, a blackout or a drain, or when snapshots kept what had been overwritten |
| `--flash never` | Nothing was cached by reads of the volume, its snapshot or its clone, also without a node and after its repair |

The faults were kills, pauses, partitions, lossy and slow links, slow and failed disks, drains, blackouts, wiped and rotten nodes, and stores or disks that were erased or went back.

**Reading the code for parallel merges gave no way to lose a block.** The planner keeps merges apart, but safety does not rest on that. The controller commits an output only if its sources are exactly the extents that its rectangle overlaps, as its owner saw them.
Each worker waits for a checkpoint that began after it had last asked the map. A job's slots are verified on each of the three ways through `derive`.

The tests now have a cluster that 0.3.1 began and left in a crash, `samples/cluster-of-0.3.1.tar.xz`. It has an attachment, a cap, a reservation, a tenant, a rollback, two conversions and a drain behind it.

## The last runs

These used one build of all the round's work, from before the last mendings of the directory and of a restore's pin. No run had a lost write or a wrong answer.

| Load | Result |
|---|---|
| A full, aged cell with credentials and three copies, under every kind of fault | Held in 670,000 requests |
| The same on a real disk, with two copies | Held in 830,000 |
| Twelve volumes with every kind of client | Held in 1.4 million |
| An upgrade from 0.3.1 with credentials, which went back once | Held in 980,000 |
| [The audit's](../audit/README.md) `mixed-3`, `destroy-2`, `blackout-3`, `full-2`, `cells-2`, `power-3`, `sharing-2` and `checked-jobs-3`, for 60 s each | 36 promises held in 490,000 answers and 174 faults. P52 broke at its [stated limit](../docs/reference/promises.md#limits), as in each earlier audit. The other 31 were not exercised |

A second build had those mendings too. It lacked only a move of one module and 49c73d67, which reads as equivalent to what it replaces.

| Load | Result |
|---|---|
| A full, aged cell, a cell with every kind of client, and instant restores, all with credentials | Held in 2.2 million requests and 180 faults |
| The audit's `crash-3`, `rot-2`, `repeats-3`, `tight-3`, `lost-store-3` and `tenants-3` | 270,000 answers and 103 faults. P20 broke at its stated limit: six trims and zeroings that began or ended within a block got ENOSPC in a full cell. The two sets exercised 44 of the 68 promises |
| 30 moves with 17 undeletions and 13 restores, against the model | Held |
| Imports of an image and of an NBD export that end within a block, with writes meanwhile | Held, without faults |
| Instant restores that pin their backup | It stayed whole after two of them. Deleted during a third, it left the bucket at that one's end |

**Last, fbb26545 itself was run,** for 35 to 50 s each. A cell with every kind of client and the audit's `power-3`, `last-copy-2` and `crash-2` held, in 740,000 requests.
**The run in a full cell got stuck before its last reading, and [the cause was traced later](bugs/use-outlives-its-eviction.md).** `volume evict --all` was given while all nodes were frozen, and succeeded when they woke.
The rollback after it was then refused for over 100 s, because of a client that had not said goodbye. That may be a connection which had waited and was let in after the eviction. The run had reported no wrong answer until then.

Two scenes first failed for lack of room, in the tester's own tmpfs and in its own small cell, and passed once they had some. Status had named the cause of the second.

An author's run with twelve volumes had ended as broken, through an error of the tester's. It insisted on resuming a forgotten node a second after that node's repair had ended, which the guide does not promise.
It now accepts that refusal if no extent names the node. The same seed is in the table, but did not come to that fault.

## Not tried

- Speed. The machine was overloaded, and the builds were not release builds.
- More than one machine, real disks that fail, and a real bucket.
- The audit's other trials.
- Imports under faults, or over HTTP.
- Moves under the recording clients. They were checked against a model, with one request at a time.

## The cipher

[The last review](check-of-sorted-runs.md#the-cipher) had none of the specifications. This one had quotations from them in public source code: all the pseudocode of RFC 8452, the steps and the initial value of RFC 3394,
RFC 5869 on salts and lengths, and the limit of NIST SP 800-38E. The whole texts and IEEE 1619 were not at hand. No flaw was found. This is no cryptographer's audit.

- **The pinned slot and wrapped key were computed again from those steps,** with only AES of one block and HMAC from a library. So the library's modes do what the format's page says.
- **The signature then became [an encrypted GMAC](wide-ciphers.md#the-signature-of-an-encrypted-slot).** Its argument holds: GMAC is only a hash there, whose output nobody sees. The new pinned slot was computed from GHASH and AES too.
  GCM's own standard forbids a repeated nonce, so this rests on that argument and not on the standard.
- The tag of GCM-SIV covers the length of the associated data, and both of its keys depend on the nonce. So the four uses under one key are apart, and so are the slots.
- A target's or a remote's record is sealed with a nonce of zeros. Each sealing has a new key, and that mode would bear a repeat.
- An object in a bucket has a key for its path and a nonce for each part.

## Changed tests

Each test that has changed since 8a610585 was compared with what it had been. No successor is less strict about something that is still promised, so none was restored.

| Test | Verdict |
|---|---|
| The three that got a short `encode_after`, and `filling_journals_…` | The same assertions |
| `histories`, the racks, the parity checks, `a_clone_outlives_…`, `first_recorders`, `old_clusters` and the deletions in `space::runs` | Stricter. They mend most of what [the last check](check-of-sorted-runs.md#replaced-tests) had found |
| `a_larger_full_cell_is_repaired_…` | It passes because nothing is flushed in it any more. Its successor with runs is expected to fail, so the bug is not hidden |
| `a_creation_among_blank_nodes_…`, which was expected to fail | Its successor asks for less. A cell that is begun anew no longer has to list the former volume, but must say why its URI fails, and leave it whole |
| The five of a node's health | Their rules are gone. No unit test says when an ejected node returns, but scenarios do |
| The three of the recipes for backups | The recipes are gone. QEMU still reads the changed blocks in `snapshots::changed_blocks` |
| The two of the limit on connections | They count to the new limit, with the same bound on memory |
| The three scenes that [depended on their seed](replaced-tests-0.4.0.md#scenes-that-depended-on-their-seed) | The same assertions |
| The three that now also cut off only the gateway | They keep their former case |
| `no_more_clones_are_made_than_…` | One successor still asks for 20 clones. The other asks instead that no room is left at the refusal |
| `a_full_cell_refuses_only_the_volume_that_compresses_worse_…` | The gateway refuses now, and `space::swelling` checks what clients get |
| The one of the ring's polling thread | That thread is gone. Its successor checks the same bytes on the threads that read now |
| [The seeds' host and operator](replaced-tests-0.4.0.md#the-seeds-host-and-operator) | The same limits. A repeated read's wait counts from its first sending |
