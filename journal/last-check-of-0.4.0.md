# The last check of 0.4.0
<!-- Finding out whether it is right: the older bugs' scripts, upgrades, the last fixes, and recorded clients under faults on the last builds -->

A tester ran the real programs as separate processes. It was a language model, independent of the authors, and changed none of the product's code.
The machine was overloaded throughout, so nothing here says anything about speed.

**No run lost a write or read wrong bytes, and no older bug has returned.** Three deletions gave a false answer, and are mended. It also found two ways in which a full cell refuses overwrites. The one that did not end by itself is mended, and **the other is open.**

## The finds

The first four were in bd80021f, and came from checking dd549610. None needed a race, and each of the first three has a control without the move, which passes.

| | What happened | What it took | Runs | Now |
|---|---|---|---|---|
| 1 | **A snapshot's deletion was confirmed, and it lived on** | Its identifier from before a move, as the Cinder driver sends it | 3 of 3 | [Mended](bugs/moved-taken-for-deleted.md) by d897ec0b. The scene passes |
| 2 | **A purge was confirmed, and the volume was still kept** | The same, for a volume that had been deleted since | 2 of 2 | The same |
| 3 | **A volume's deletion was confirmed, and it lived on** | Its identifier from 17 moves before | 2 of 2 | The same |
| 4 | A repeated deletion failed after 17 s. dd549610 had weakened the promise to allow that | An unrelated cell that was down | 1 of 1 | The same. Only a volume that has moved now needs other cells |
| 5 | **A full cell refused all overwrites for good,** with every node up and nothing degraded | Two of its eight nodes were lost for 8 to 12 s, and returned | 3 of 3 at 41313385, and 1 of 1 each at bd80021f, at eeea3c71 and in 0.3.1 | [Mended](bugs/returned-nodes-stop-overwrites.md) |
| 6 | A volume's overwrites were refused, although they were no larger | A neighbour in a full cell came to compress worse, with 256 writes in flight | 1 of 5 at 41313385. Before 44d4759c, 1 of 1 | **Open** |

What dd549610 had set out to mend held: renames, namesakes, rollbacks, undeletions and restarts after a move, and 15,000 deletions that raced with 45 moves.

**The fifth** showed in a recorded run, where no write was taken for over three minutes and snapshots timed out. Reads went on, all data was right, and deleting the volumes gave the room back. A smaller scene has it too, and its control without the loss passes:

1. Start four nodes of 300 MiB and four of 200, with `--rebuild-after 4s` and `--encode-after 2s`. Fill them with noise until 20 MiB are free.
2. Overwrite a volume of 96 MiB at random. Kill two of the small nodes for 10 s, and start them again.
3. After 500 to 1,500 further overwrites, the next waits for a minute, and from then on all get ENOSPC. Deleting the other volume ends that.

The repair has filled the six other nodes, to 87 and 96%, and the two that return are left at under half. In the recorded run the controller refused 6,681 outputs of flushes and merges, while its own figure was 19 MB of free room, and 122 MiB were garbage.
So that figure and the placement disagree, and nothing was rebalanced. The cause has not been traced further. Status blames too few nodes.

**The sixth** has four nodes of 96 MiB. An image that compresses well is overwritten with noise, while a neighbour at another gateway overwrites its own noise. The control, whose image goes on compressing, passes. No block was wrong in any run, also after a blackout.

One smaller thing is open too. In the audit's `full-snapshots-3`, the cell took 0.4% less than it had offered before six volumes and four snapshots were made in it. The offers after those were kept.

## The scripts of the older bugs

All 156 ran on bd80021f, those of the bugs before 0.3.1 with `WEIR_AFTER_BLACKOUT=go-on`.

| Bugs | Passed | Failed | Scene not set | Of those two, a copy passes |
|---|---|---|---|---|
| L, lost data and wrong answers | 9 | 0 | 2 | 2 |
| S, stopped guests | 8 | 1 | 0 | 0 |
| D, disks | 23 | 0 | 1 | 1 |
| B, lost stores | 15 | 0 | 2 | 2 |
| A, attachments | 4 | 1 | 9 | 10 |
| V, the drivers | 13 | 3 | 6 | 9 |
| T, tenants | 6 | 0 | 1 | 1 |
| O, outages | 12 | 0 | 1 | 1 |
| E, room | 12 | 0 | 2 | 2 |
| G, gateways | 4 | 0 | 7 | 7 |
| U, upgrades | 10 | 0 | 4 | 1 |
| All | 116 | 5 | 35 | 36 |

**The one true failure is S14,** the gap in the log of changes, which is a known issue. The other four came from the scripts' own clients. The three scripts of U8 to U10 install packages, and were not run.
The controls of L and of S1 to S5 pass, those of L4, L16 and S3 as copies. So do those of 19 other grave scripts.

The copies share one shim, which does what the changelog asks of users, and changes no trigger, limit or verdict:

- Each node has a label, a new cell is begun, and a client that has finished says goodbye.
- An NVMe host has one identity on all its paths, and its addresses are declared.
- A change through the API carries the latest tag. It is repeated after 412 or 428 only while its caller still waits, so one that is given up still arrives late with a tag that was good.

| Script | What else its copy changes |
|---|---|
| L4 | 0.3.1 begins the cell, without which the script passes and shows nothing. A path that is closed at a change of paths connects again |
| L15's deletion | The name must be held, and the guest must get errors |
| L16 | It interrupts `weir backup` instead of the recipe, by a restart of the gateways, a killed mover or a cancellation |
| S3 | It writes noise |
| D6 | `tar` may see a file change |
| A10 | The second host's refusal counts as a pass, if the first goes on |
| E5 | It waits for nine tenths of the extents to be stripes, since there are fewer now |
| U7 | It takes the recipes from 0.3.1's guide |

A script can also pass because a request was refused, or because its data compressed. So all of A, V and T ran again through the shim, and all of E and six of D with compression off. They pass.

**These passes prove less than they might.** The builds before 0.3.1 were not at hand, so 0.3.1 stood in for them in the scripts of upgrades, and no copy was shown to fail on a build that has its bug. Cinder's calls were replayed.

## Upgrades

| Load | Result |
|---|---|
| `scripts/try-upgrade` from 0.3.1: `plain`, `etcd-tls`, `cells` and `tls-cells` | Pass |
| Recorded clients under faults, forward, back, forward and through the finish, without credentials | Held in 1.03 million requests and 62 faults |
| The same with credentials | Held in 910,000 requests and 53 faults |

All 77 commands of 0.3.1, and each of their flags that its help shows, are still there. One default differs, that of `--io-threads`.
About 130 command lines from its documents were given to both releases, once with one cell, and once with two cells and credentials. Every exit status was the same, and no field of an answer was gone.
Its recipes for importing, for full and incremental backups, for a second site and for moving an unused volume ran word for word, and gave the right bytes.
The API's need for `If-Match`, and the other changes that the shim makes up for, are in the changelog. `weir join`, `weir top`, and the recipes that need libvirt or systemd were not run.

## The promises, and what checked each

The recording clients keep every request and its answer, and a checker judges each sector's history. Nodes, gateways, controllers, etcd and the mover were killed, paused, cut off and slowed. Disks were wiped, rotted and set back, and stores erased and set back.

| The brief and [the documents](../docs/reference/promises.md) promise | Checked by | Result |
|---|---|---|
| A write is acknowledged only once it is durable on its full count of nodes | Power cuts that lose unsynced sectors, and destroyed nodes | Held |
| No acknowledged write is lost with one node, or with two | Every volume's history, and its last reading | Held |
| A read returns the latest write. One that was given up or fenced never lands later | The same, over NBD and NVMe/TCP | Held |
| Pieces never share a node, and the headroom is kept | Samples of all extents each second, and the audit's test of the headroom | Held |
| Redundancy returns within the stated bound | A wait after each round of faults. Most repairs ended before status stated a bound | Held |
| Volumes answer soon after the last fault, and a full cell takes overwrites | The same wait | **Broken by the fifth and sixth finds** |
| No error but ENOSPC, no process that ends by itself, and no leak | Every answer, the logs, and the deletion of everything | Held |
| Free space that is reported is accepted | The audit | Held, but for the 0.4% above |
| Snapshots are one instant and never change. Clones, rollbacks and changed blocks are exact | The checker, under load | Held |
| What is in use is not rolled back or deleted, and an eviction ends a use | The older scripts, and 207 rollbacks after evictions | Held |
| A restore is exactly its snapshot, and a hydrating volume reads as its source and its writes | Backups and restores under the recording clients | Held |
| A move loses nothing, and a deletion says the truth | A model of three cells, and the scenes above | Held since d897ec0b |
| A lost or old store loses nothing, and guests go on without controllers | Those faults, and the audit's trials of credit and leases | Held |
| Requests to the API can be repeated, and none lands late. Tenants reach only their own | The copies of A, B, T and V | Held |
| The CSI driver gives a disk to one node, takes none from a connected node, and calls none blank that holds data | Two controller plugins under faults | Held |
| An upgrade can go back until its finish | See above | Held |
| Mirrors, flash, latency, keys at rest and alerts | Not checked here. [The last check](check-of-merges-and-moves.md) has the first two | |

| Build | Recorded run | Requests | Faults | Result |
|---|---|---|---|---|
| bd80021f | Credentials, a nearly full and merging cell, and a mover that failed five times | 830,000 | 76 | Held |
| c1def48e | Evictions and rollbacks, with everything frozen at times | 120,000 | 19 | Held |
| 41313385 | As the first | 510,000 | 47 | Held |
| 41313385 | Credentials, and a cell that was filled to 20 MiB | 860,000 | 42 | **The fifth find.** No wrong answer |
| 41313385 | 34 volumes with every kind of client, credentials and a nearly full cell | 980,000 | 58 | Held |
| 41313385 | An upgrade with credentials on the new curve, which 0.3.1 also read | 270,000 | 29 | Held |
| 41313385 | Four nodes, slow and killed, whose power cuts took back 124,000 sectors | 40,000 | 53 | Held |
| eeea3c71 | As the first | 410,000 | 43 | Held |
| 304e1816 with b74fb1c9 | The same, but shorter, and without blackouts and freezes | 200,000 | 30 | Held |

Thirty of [the audit's](../audit/README.md) trials that had not run on this release did so at bd80021f, for 40 s each, and 47 of its promises held in them. Three broke P20 at [stated limits](../docs/reference/promises.md#limits):
`full-snapshots-3` trims parts of shared blocks, and `small-3` and `outage-3` trim without enough failure domains.

## The last fixes

| Commit | Check | Result |
|---|---|---|
| 0b3fbc9d, a use after an eviction | 207 rollbacks right after `evict --all`, under faults | None was refused |
| d897ec0b, the pin | 30 instant restores raced with their backup's deletion in another cell, while movers and controllers were killed. Six were sent four times through the API | 23 whole volumes and 7 refusals with none. No pack was left |
| d897ec0b, moves | 31 moves, 8 undeletions and 8 restores in three cells against a model, with 38 faults and 3 erased stores | Held |
| b9c1f9b8, disks of two identities | Blackouts after which two to seven nodes had another's flash or an old one, mostly with the store erased | Reads waited, and were right once the flash was back. Lingering spindles were not tried |
| 44d4759c, swollen volumes | The sixth find's scene | Better, but not mended |
| bbb68009, the CSI driver | 115 claims went through their lives, in 5,700 calls of which many were doubled or given up, and 97 faults | Held |
| cc829209, shared lookups | 40 clients kept connecting by name and by anchor through 10 pauses and kills of the directory, cells and a gateway | 4,497 reads were right, and no volume was denied |
| 09a2d945 and b74fb1c9 | Read, and in the last run. The salvage's own scene was not set with real processes | Nothing found |
| 13f439b7 | **Only read.** No build with it was ready in time | Nothing found |
| The changes to decoding, rewarming, garbage, sending and the order of nodes to avoid | Read, and in the runs of 41313385 | Nothing found |

## Changed tests

| Test | Verdict |
|---|---|
| `any_harm_to_any_object_…` | As strict. For a damaged table it demands the same error from the command, no volume, and a whole one after the mending |
| `hundreds_of_trickling_pieces_…` | The same load, limit and other assertions. It bounds the mean of four seeds, and no longer any single run, so it is a little less strict about that |
| `clones_take_all_the_space_…` | Stricter about the promise, since eight seeds must take the offer and keep the upper limit and the headroom. **Less strict about the margin beyond it,** whose floor falls from 25 slots to 20 for all but one seed |
| `a_log_that_needs_a_late_node_…` | Stricter, since the dead node now has most room. It is new in this release |
| `the_records_of_idle_pieces_…` | It went with the change that it tested, which was reverted |
| The two in `spare_blocks` and `heap_pages`, and that of `code_pages` | The same claims about the new interfaces. The second now passes its own limit on time |
| `scattered_changes_are_backed_up_…`, `a_volume_that_has_swollen_…`, `check_takes_overwrites_of_blocks_at` and the NVMe guest | Only their setup has moved. The assertions are the same |

## After the last mending

Another reader, who had written neither change, checked the code of 2d26d327. The fifth find's scene passed with a new seed, and took 9,900 overwrites in each 12 s.
The recorded run that had shown it was repeated, and held in 730,000 requests and about 50 faults.

`a_client_that_gives_up_during_its_handshake_…` now lets 100 ms pass between the client's close and the heal. Its assertion is the same, and it no longer covers a close that crosses the last reply, which a gateway cannot see.

## Not tried

- Speed, real machines and disks, a real bucket, and the installation of packages.
- The CSI driver's node plugin, which was only read, and Kubernetes itself.
- Two cells under the recording clients during an upgrade. `try-upgrade` reads its load back, but has no faults beyond its restarts and a blackout.
- Imports under faults.
- 13f439b7, and whatever followed this entry.
