# The check of sorted runs
<!-- Finding out whether it is right: what an independent tester found in sorted runs, encryption and backups, what held, and which replaced tests are less strict -->

A tester read the code for races, and tried to break the promises with real processes. It was a language model, independent of the authors, and changed none of the product's code.
It used the development profile on an overloaded machine, with builds from 23519b4b to b7e40803, and the simulator at fcb668e9. **Later commits were not tested.**

## The finds

| | What happened | What it took | Runs | Now |
|---|---|---|---|---|
| 1 | **A read returned its blocks in another order, with success** | No fault. Blocks that compress well, in a cold extent whose index page had been cut down to its hot blocks | 3 of 3, and the recorder saw it too | Mended in f98e6d1d. The same script and the same recorded load pass |
| 2 | The changed blocks listed 31 MiB for 32 writes of 4 KiB, and missed nothing | A clone of a former clone, after a run had joined the births of both ancestors | 1 of 1 | Mended. The script passes |
| 3 | The nodes' copies of the metadata could not be opened | The store and every controller's files were lost, and the new credentials came from a successor under which the cell had never run | 1 of 1 | Mended |
| 4 | **A full cell refused trims,** and stayed degraded. This was in the simulator | One large node is lost, and the other is back from maintenance but not resumed | 2 of 4 sizes | Open at fcb668e9 |

The first was in `read/spans`, which joined two spans if no slot lay between them. One slot can hold a hundred blocks, so a span that waited for its index page was put after a later one.
The only sign in a log was a rare `a slot holds another block`. Flattening and backups read through the same code, so they could have stored such bytes. That was not tried.
Ordinary mixtures of data gave that line twice in 3 million requests, and no wrong read. **A load needs blocks that compress to under 100 bytes, and a small map cache.**

In the second, a lineage had dropped a span that no longer had an extent, although a run still had its births. Each snapshot then gave those names its own identifier.

In the third, status says which secret is lacking, and nothing is destroyed. But the guide says that a successor's credentials open every store, and that holds only for the root key.
A cell that had run for seconds under the successor recovered. A controller that lacks a root key also prints its reason twice in one line.
A successor now inherits every secret of its predecessors, and not only the first of each, from which the root key follows. That takes the place of a second kind of section in the key files.
It lets in nothing new, since credentials already had every earlier secret of their own authority, and a cell retires those once it has run. The test is `the_successor_of_a_successor_alone_recovers_a_cell_that_has_run_under_neither`.

The fourth is the scene of `trims_go_on_when_a_node_is_lost_while_another_is_back_from_maintenance_and_not_yet_resumed`. It passes where the two large nodes have 8 or 16 MiB, and the test was last set to 16.
With 24 or 32, seed 0 gets ENOSPC for a trim, also five minutes later. With 32 it passes at version 10, so sorted runs have brought this about. The cause was not traced, and resuming the node was not tried.

## What held

| Load | Counts |
|---|---|
| Eleven recorded runs, with random and compressible data, trims and partial blocks, over NBD and NVMe, with and without credentials. One had a full cell | 5.4 million requests, 512 faults, 395 snapshots, 144 clones and rollbacks. Nothing was wrong but the first find |
| Of those, the runs after its fix | 1.7 million requests and 113 faults |
| Of those, two upgrades from 0.3.1 with stripes and squeezed extents. Each went forward, back and forward again, and was finished and converted | 1.0 million requests |
| Of those, 2 copies with power cuts that lose unsynced sectors, and rot | 324,000 requests and 196,000 lost sectors |
| Four runs that grew trees of versions at rest, against a model. Three began on 0.3.1, and two of those got credentials later | 441 snapshots, 185 clones, 207 rollbacks, 113 lists of changes and 79 faults. Everything was converted and encrypted |
| A volume of 900 MiB from 0.3.1, in extents of up to 225 MiB, converted under kills | Every byte |
| A cell that was filled with compressible data, and then overwritten with random data | The reserved volume took it all twice, the other was refused with a reason, and trims freed room |
| Backups to a folder, beside restores and deletions, with killed and paused movers | 133 backups, 64 restores, 66 deletions and 84 faults |
| Restores from a folder with removed, shortened, changed and exchanged objects | 10 were right, and 14 failed and could not be opened |
| Root keys | 16 steps left all data readable. They included rotations with the store erased at once, a store that went back, a purged template, a successor and an unrelated authority |

The faults were kills, pauses, partitions, slow links and disks, drains, blackouts, wiped nodes, and stores or disks that were erased or went back.
One rollback at version 10 needed a second eviction after its gateway had restarted, which the design states. The unrelated authority needs `kept-root-keys`, which by default lies among the credentials that are replaced.

## The cipher

The construction was compared with the tester's knowledge of IEEE 1619, NIST SP 800-38E and RFCs 3394, 5869 and 8452, whose texts were not at hand. No flaw was found. This is no cryptographer's audit.

- **A real slot was computed from the format's page,** with Python's `cryptography`, from the operator's key and the wrapped key in the store. All 4,108 bytes were on the nodes' disks.
- XTS has two independent keys, a little-endian tweak and data units of 256 blocks, where 2^20 are allowed. Each extent has its own keys.
- GCM-SIV's tag is AES of a POLYVAL that includes the lengths. So the mask, which has no data, is independent of the signatures, and a repeated nonce shows only equality.
- HKDF's salts and texts keep its uses apart. A wrapped key has 40 bytes, and is checked against its name as well.
- **No guest's bytes and none of seven keys were found** in any disk, store or log, or in the output of status. Four runs under load were searched for guests' bytes too. The search was not shown to find them in a cell without credentials.
- A signature has 32 bits, so a node that answers falsely billions of times is believed once. Compressed sizes show how well data compresses, as the help says.
- The keys of backup targets are not under the root key. So the store alone opens every backup in a bucket that its reader can reach, and a purge erases no backup.

## Replaced tests

The tester compared the tests of 14bbf5b8 with those of b7e40803. These successors are less strict about something that is still promised.

| Test | What is no longer checked |
|---|---|
| In `decisions`: `histories`, the tests of racks in `failure_domains`, the parity checks in `encoding` and `repair`, and `a_clone_outlives_its_snapshot_…` | They now run only at version 10. The random histories and those checks of racks do not meet cold extents. The promises cite three of them |
| `trims_go_on_when_…_back_from_maintenance_…` | Its size is one at which it passes. See the fourth find |
| `trims_of_shared_blocks_whose_room_has_been_lost_…` | At version 11 it no longer requires that room is short |
| `deleting_each_snapshot_in_turn_frees_what_the_list_said` | It counts garbage as freed, up to a fifth of what is used. So the room need not come back |
| `layout::…_at_any_step_of_{arranging,sorting}_…` | They also deleted a snapshot at each step. None of the eight faults of `space::runs` does |
| `layout::writes_that_need_a_checkpoint_do_not_wait_…` | It shows only that a cold extent exists, and not that a flush is under way. It also pauses between its writes |
| `layout::a_scattered_volume_is_put_in_order_…` | It waits for 60 s, and not for 30 |
| `a_lost_block_within_which_the_volume_ends_…`, `a_read_that_finds_one_extent_after_another_moved_…` | Neither case is tried in a cold extent |
| `a_cell_serves_although_its_store_is_erased_when_the_nodes_have_only_their_first_copies` | It may dismiss a second objection and erase nodes, in any seed. So it would not notice if that became the usual case |
| `old_clusters::assert_is_converted` | It looks for the code `fragile_data` among messages, where that never stands |

The scenes of full cells got nodes of up to five times the size, which was found by trial. At f98e6d1d we ran 25 of those tests with their former sizes, and 16 passed.
The other nine no longer reach their scene: such a small cell now offers less, or is no longer short of room after a loss. No trim was refused and no byte was wrong. But only one scene was tried at further sizes, and that gave the fourth find.
The scenes of `look_alikes.rs` that now choose their seed assert what they did before. The other replacements are as strict, or belong to mechanisms that are gone.

## Not tried

- S3, schedules of backups, several cells, and a restore of the metadata from a backup.
- A restore that loses to a deletion. No run happened to have one.
- A disagreement of several controllers about the root key.
- Lost slots and pages beyond the tolerance, stripes wider than 4+2, real disks, and any speed.
- The nodes' and gateways' batches were under all these loads, but their code was not read.
