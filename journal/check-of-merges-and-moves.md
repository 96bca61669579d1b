# The check of merges and moves
<!-- Finding out whether it is right: what an independent tester found in parallel merges, classes of flash, repair's schedule, moves and upgrades, and what held -->

A tester read the code for races, and tried to break the promises with real processes. It was a language model, independent of the authors, and changed none of the product's code.
The machine was overloaded throughout. The build was a17a0794, unless a line names another.

## The finds

| | What happened | What it took | Runs | Now |
|---|---|---|---|---|
| 1 | A volume that had been promised flash did not get it, and 10 to 63% of its reads missed | Another such volume had been deleted and was still kept, or had lost its class while its gateway restarted. Or the volume itself had been rolled back | 3 scenes of 3. Those with a purge or a running gateway pass | Open |
| 2 | A repair took 59 s, where 43 had been stated and others took 25 to 29 | An orderly restart of the leader on the way | 1 of 1 | Open |

In the first, nothing evicts a slot that is marked as kept, and only an owner that saw the change took its marks back. The others lapsed after an hour, but the cell promised their flash again at once.

In the second, the new leader made its schedule while the nodes that it had not checked still counted as degraded. It then kept twice the time that the work needed.

## What held

| Load | Counts |
|---|---|
| Three recorded runs in full cells with every kind of fault, with snapshots, clones, rollbacks, trims and changes of class and compression | 2.5 million requests. All six helpers of a volume merged at once |
| A recorded upgrade from 0.3.1 with credentials, under faults. It went forward, back, forward again, and was finished | 1.0 million requests |
| `scripts/try-upgrade` from 0.3.1 | `plain`, `etcd-tls`, `cells` and `tls-cells` |
| Repairs on ten throttled nodes: one loss, a second on the way, two at once, beside maintenance, and with a load that came to saturate the spindles | Every bound that was stated after the last fault was kept, with 6 s or more to spare |
| `--flash always` | No read missed beside a busy neighbour, after a node's loss, a blackout or a drain, or when snapshots kept what had been overwritten |
| `--flash never` | Nothing was cached by reads of the volume, its snapshot or its clone, also without a node and after its repair |

The faults were kills, pauses, partitions, lossy and slow links, slow and failed disks, drains, blackouts, wiped and rotten nodes, and stores or disks that were erased or went back.

**Reading the code for parallel merges gave no way to lose a block.** The planner keeps merges apart, but safety does not rest on that. The controller commits an output only if its sources are exactly the extents that its rectangle overlaps, as its owner saw them.
Each worker waits for a checkpoint that began after it had last asked the map. A job's slots are verified on each of the three ways through `derive`.

The tests now have a cluster that 0.3.1 began and left in a crash, `samples/cluster-of-0.3.1.tar.xz`. It has an attachment, a cap, a reservation, a tenant, a rollback, two conversions and a drain behind it.

## The cipher

The slots' construction has not changed since [its last review](check-of-sorted-runs.md#the-cipher), which had none of the specifications. This one had quotations from them in public source code: all the pseudocode of RFC 8452, the steps and the initial value of RFC 3394,
RFC 5869 on salts and lengths, and the limit of NIST SP 800-38E. The whole texts and IEEE 1619 were not at hand. No flaw was found. This is no cryptographer's audit.

- **The pinned slot and wrapped key were computed again from those steps,** with only AES of one block and HMAC from a library. So the library's modes do what the format's page says.
- The tag of GCM-SIV covers the length of the associated data, and both of its keys depend on the nonce. So the four uses under one key are apart, and so are the slots.
- A target's or a remote's record is sealed with a nonce of zeros. Each sealing has a new key, and that mode would bear a repeat.
- An object in a bucket has a key for its path and a nonce for each part.

## Changed tests

The tests of 8a610585 were compared with those of a17a0794. Thirteen names are gone. No successor is less strict about something that is still promised, so none was restored.

| Test | Verdict |
|---|---|
| The three that got a short `encode_after`, and `filling_journals_…` | The same assertions |
| `histories`, the racks, the parity checks, `a_clone_outlives_…`, `first_recorders`, `old_clusters` and the deletions in `space::runs` | Stricter. They mend most of what [the last check](check-of-sorted-runs.md#replaced-tests) had found |
| `a_larger_full_cell_is_repaired_…` | It passes because nothing is flushed in it any more. Its successor with runs is expected to fail, so the bug is not hidden |
| `a_creation_among_blank_nodes_…`, which was expected to fail | Its successor asks for less. A cell that is begun anew no longer has to list the former volume, but must say why its URI fails, and leave it whole |
| The five of a node's health | Their rules are gone. No unit test says when an ejected node returns, but scenarios do |
| The three of the recipes for backups | The recipes are gone. QEMU still reads the changed blocks in `snapshots::changed_blocks` |
| The two of the limit on connections | They count to the new limit, with the same bound on memory |
