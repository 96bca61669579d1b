# Sorted runs
<!-- Space and redundancy: cold data in sorted, compressed runs under names that never change: the design, its model, and what building it changed -->

In an old, full cell each byte that a guest writes costs the spindles 11, and a backup costs them 522 ms for each MiB. Cleaning, arranging, sorting,
squeezing, copying out and encoding each rewrite data for a reason of their own, and none can sort what a snapshot keeps.

So a location becomes a name that never changes, and cold blocks live in runs that are sorted by address. One operation, the merge, does all rewriting.
In simulation at 85% full, writes then cost 43 ms for each MiB instead of 89, and a scan 24 instead of 522.

The design was modelled before it was built. [Building it](#what-differed-from-the-plan) changed no rule of safety, and most of what it did change is about room.

| Part | Where |
|---|---|
| A cold extent's bytes, and compression | `format/extent` |
| Rectangles, a gateway's table, the controller's check, and the planner | `format/runs` |
| The model, which calls those rules and the real tree of versions | `model/runs` |
| Flushes, merges and the keeper's loop | `engine/gc`, `engine/map/liveness` |
| Lookups | `engine/fetch/cold`, `engine/extents/rectangles` |
| Outputs, and when logs are due | `decisions/state/outputs`, `decisions/background/flushes`, and the calls in `wire/control/runs` |
| The figures below | `crates/logic/format/examples`: `ageing` and `packing` |

## The design

**Names.** Maps keep their format. A *name* is a key and the location at which that version was *born*, in the log. A *key* is a block's address, or stands for
a leaf, an index page or a part of a summary. Names are born only in the log, and no map changes when data moves.

**Rectangles.** Each extent answers for a *rectangle*: a range of birth extents and a range of keys. A log extent begins with its own number and all keys.
A *cold extent* holds the live names of its rectangle in order of key. A *run* is the cold extents that have the same births. The rectangles that a version sees never overlap.

**Keepers.** A rectangle's *anchor* is its last birth, with the volume that created that number. Whoever keeps the anchor keeps the extent, and whoever has the anchor in
its lineage sees it. No rectangle crosses the cut of an existing snapshot. A cold extent's identifier is the anchor's creator and a number from 2^43 on, which one counter of the cell hands out.

**A lookup.**

1. Take the name from the map. Only the map can say that a block is zeros.
2. If the extent of its birth still exists, read it there as today.
3. Otherwise `Tiling::find` gives the cold extent, its `Directory` the index page, and that page the `Place`, which is one slot or two neighbours.
4. If the extent is gone or unknown, ask the controller for the rectangle. If the name is absent, ask the map again, and give an error if it still has the name.

**A flush or a merge** makes one output at a time. They differ only in that a flush reads log, which it must sort in memory and compress.

1. The planner gives an `Order`. The owner goes through the sources' tags or indexes in order of key, and copies each name that its map has, still compressed.
2. If the output fills up, its rectangle ends at that key. If nothing is live there is no output, and no room is needed.
3. A head waits until it has committed a checkpoint that began after it last asked its map, unless its committed one is up to date. A snapshot need not wait.
4. The controller checks `Replacement::objections`. In one batch it seals the output, and cuts each source down to the keys after it, or deletes it.

Nothing else is recorded. A new owner sees from the rectangles that a merge is unfinished, and goes on.

**Deletion.** A log extent is still deleted when the map counts nothing in it. A cold extent is deleted only by step 4, or with the span that has its anchor. No count decides that.

**Flattening** appends the inherited blocks to the log again, as `volume/fill_out` does with partial blocks, and then ends as today.

**The planner** flushes the log that is due, up to 256 MiB. It merges fresh runs when there are 128 or a snapshot has frozen them, then the cheapest neighbours above 48 runs,
and then for garbage. A run that is merged alone is rewritten an extent at a time. A merge takes only as many runs as there is room for, at one extent of each.

## What changed from the first sketch

| The sketch | What is wrong with it | Now |
|---|---|---|
| Keepers follow the births, and lookups the lineage | It left open which birth counts, and we first took the first. **The model found a read of another tenant's block:** a volume is deleted while a read is under way, its sibling inherits their template and merges it with its own births, and the two have the same names | The last birth counts. Whoever shares it shares all earlier ones |
| The index lists addresses | A stale reader gets a newer version. Alone that would be a right answer, but it would be cached under the old name and overlaid with older fragments. And under a lost page of the map nobody knows which version is live | The index has whole names, and a key may have several |
| Flattening is a merge that keeps its sources | Its outputs would overlap the template's, have births that the clone does not keep, and be dropped from its lineage when it is detached | It goes through the log, for three writes to flash of each block |
| Abandon an output if a new cut would cross it | No cut can, since births lie below the replay point. Only the keeper changes | The controller refuses the commit. A cut waits for nothing, and at most one output is wasted |
| Commit a flush with a checkpoint | It must be one that *began* after the map was asked, and merges need it too. It need not be the same call | One call serves heads and snapshots |
| Deferred blocks keep their old places live | Nothing ever reads the old place | It is counted, and not copied |
| An heir must recount from its map | Counts by birth add up to any later run. The real trap is that a summary would gain a row for every log extent, for ever | [Rows are folded](#how-space-is-accounted) |
| A summary is filed like a block | Packing would put all its repeats into one slot | Summaries are stored twice with the index, as far apart as the stripe needs |
| No block crosses a unit | Units depend on the scheme, which conversions change, and on the final length | Blocks cross units. About one read in 256 then asks two nodes at once |
| After 16 blocks that do not shrink, try one in 64 | It loses up to 5% on real files, and the same bytes could take more room when written again | A test of each block alone |
| Merges need no room | A source is freed only once it has been passed, so 128 flushes are all freed at the end | The planner is told the room |
| Delete the cleaner | A cell at version 10 cannot have cold extents, and must still free garbage until its upgrade is finished | A [small cleaner](cleaning-at-version-10.md) stays for that version, since a log cannot clean a full cell |

## The model

`tests/runs.rs` of `weir-model` makes 14 searches of 2.2 million states in all, in 30 s of processor time. An owner tries every rectangle, and only the controller's objections stop it.
Overwrites, trims, deferred blocks, checkpoints, cuts, clones, rollbacks, deletions, flattening, takeovers, rival merges, stale tables and stale readers interleave.
Each search has a budget of one to four of each step that it allows, and most begin after a fixed history. One begins with a squeezed extent and a cleaner's extent of version 10.

| Without this rule | The shortest failure |
|---|---|
| The version keeps all the births at the commit (`NotKept`) | A cut is fixed, the head trims a block and merges, and the snapshot loses it |
| The births lie below the replay point (`NotCheckpointed`) | A trim is flushed away, and a takeover brings the block back |
| The sources are all that the rectangle overlaps (`OtherSources`) | An extent that the owner did not know of is deleted unread |
| Sources are taken with all their births (`SplitsBirths`), and from their first key (`SkipsKeys`) | The rest of the source is lost |
| Some extent ends with the last birth (`Unanchored`) | A clone whose lineage had dropped that span cannot see the output |
| A source stays until all its keys are passed | Its later keys are lost |
| A head waits for a checkpoint, and for one that began later | The committed checkpoint lacks a page or a block, so a takeover or `accept-loss` fails |
| Deferred blocks, pages and the summary are live | Each is lost |
| Lookups follow the lineage | A clone reads its sibling's block |
| A clone's lineage keeps the spans that have anchors | A clone of a flushed snapshot has no blocks |
| The anchor is the last birth | A deleted volume's reader gets its sibling's block |
| An absent name is an error | A reader that an overwrite has overtaken gets zeros |
| The index has births | That reader gets another version |
| A squeezed extent's blocks keep their original numbers | They are filed under names that no map has |
| Flattening appends a block only if the map still has the name that it read | An older block lands on a write or a trim |

The model leaves out counts of live bytes, lost slots and pages, fragments, restores from a backup, and the freeing of outputs that are never committed. The rules for those below are reasoned, and the simulator must check them.

## The format

`format/extent` documents the bytes, and `samples/11/cold-extent.txt` has a whole extent. Slots keep their size and have the kind 6, so nodes need no change.
The packer's slots go through `protect`, a reader takes them from `reveal`, and the index lies inside them. So a cipher for slots covers the index too, and the record shows only the rectangle and four lengths.
A merge reveals its sources and protects its output under a new key, and never decompresses. A volume that is not to be compressed gives the packer raw blocks.

These are measured by `packing`, on an AMD EPYC that was overloaded by other work, as the best of five passes over 130 to 256 MiB. Blocks of zeros are left out.

| Data | Ratio | If all are tried | With backing off | Raw bytes in 8+2 | µs to compress a block | µs to read one |
|---|---|---|---|---|---|---|
| Random | 1 | 1 | 1 | 1.256 | 0.4 | 0.4 |
| Half random | 0.505 | 0.505 | 0.505 | 0.636 | 3.7 | 1.4 |
| `/usr/bin` | 0.473 | 0.473 | 0.475 | 0.596 | 22 | 8.6 |
| Shared libraries | 0.440 | 0.440 | 0.442 | 0.555 | 21 | 7.4 |
| `/usr/share` | 0.431 | 0.430 | 0.452 | 0.543 | 13 | 5.1 |
| A build's output | 0.410 | 0.410 | 0.423 | 0.517 | 16 | 8.6 |
| Source code | 0.236 | 0.236 | 0.239 | 0.299 | 15 | 7.1 |

A block is stored raw if 128 of its bytes show 89 values or more. In two runs that took 0.06 and 0.13 µs for a block in the processor's cache, where zstd takes 2.9 to give up.
An earlier measurement of a Debian root chose the codec: LZ4 gave 0.54, zstd 1 gave 0.41, and zstd 3 on 128 KiB 0.35, which a small read cannot use. By that ratio a root image takes 0.52 raw bytes.

| Writes of | One copy of the index, as a share of the plain bytes: raw blocks | Compressed blocks |
|---|---|---|
| 1 MiB | 0.003% | 0.05% |
| 16 KiB | 0.05% | 0.10% |
| 4 KiB | 0.23% | 0.28% |

Packing takes 0.3 to 0.8 µs a block. Checking an index page takes up to 36 µs, and a lookup in it then 0.5 to 1.3. It took up to 18 until the checked page got a bookmark for every 16th stretch.

**A read takes one seek only if its index page is in memory or on flash.** A whole index is too large for a gateway, at 125 to 700 MB for 250 GB of small writes. So index pages go to flash as map pages do,
and hot blocks need their places cached as [excerpts](wide-volumes.md) cache their locations. Without that, every hot read would cost two calls. [Reading cold extents](cold-reads.md) has what was built.

## What it costs the spindles

All figures are simulated, for writes of 17 KiB at Zipf 0.9 that do not compress, and seven nightly snapshots. They omit map pages, indexes and queues.
The first table is from an earlier simulator, which is not kept. It shared one allowance among sixteen zones that each had their own runs.

| Design | ms for each MiB written at 70, 85 and 95% full | ms for each MiB scanned |
|---|---|---|
| Version 10, without sorting | 75, 89, 109 | 522 |
| Streams by lifetime, 8+2, log on flash | 37, 55, 73 | 522 |
| Runs that a snapshot freezes for good | 33, 42, 61 | 56, and 74 after two years |
| Runs with a log that is destaged | 65, 74, 93 | 22 |
| Two levels, always merged whole | 36, 46, 70 | 15 |
| **Runs** | **33, 42, 62** | **22** |

`ageing` runs the real planner on a single volume, which is the harder case, for 200 days. This table is of the planner as it was designed, and [it has since been tuned](#choosing-what-to-merge). The brackets have the earlier simulator's figures.

| Case, in 8+2 with units of 4 MiB | Written | Scanned |
|---|---|---|
| **85% full** | **45** (42) | **17** (22) |
| With today's units of 1 MiB | 50 | 25 |
| 70% full | 34 (33) | 22 (24) |
| 95% full | 69 (62) | 14 (22) |
| Uniform writes | 58 (55) | 19 (24) |
| No snapshots | 57 (48) | 21 (28) |
| Room for only 5 GB | 45 | 25 |
| An allowance for each version | 58 | 16 |

- **Units of 4 MiB are worth building.** A merge of 128 flushes has 4 MiB of buffer for each, which takes four seeks with today's units.
- **The allowance must be pooled.** Young snapshots hold about a third of the live bytes, and little garbage. With a share for each version, the oldest cleans as if the cell were much fuller.
- **One volume without snapshots misses the aim of 55.** It cannot lend its allowance to others while a large merge has emptied it, so it uses only four fifths on average.
  Sparing fresh runs, or taking fewer neighbours along, each gave 56, and neither was kept.
- Over 100 days with units of 1 MiB, pausing a long merge once its cause is gone lowered the cost from 51 to 49, and from 65 to 60 without snapshots.
  Taking no neighbours along cost 50 and 59, but scans rose from 24 to 31 and 33.
- The merge of a day's flushes holds 4.7% of the volume twice, or 1.7% if it is given only 5 GB. The log must stay on flash, and flushes must be large: with 24 MB instead of 180, the earlier simulator gave 63.

## How space is accounted

**The summary's counts stay by birth,** so holdings and the end of a flattening work as today. It gains `folds: Added<11, Vec<Range<ExtentNumber>>>`. All births in a fold share the row of its first.
A head folds the births of each run that it sees, once no other extent is left among them. Runs are never split, so the live bytes of any later run are a sum of rows, even in a snapshot's old summary.
No extent within a fold is ever deleted by its count.

**A run's garbage** was at first, [and wrongly](garbage-in-stored-bytes.md), its stored bytes times the share of its `plain_bytes` that is not live. For a run of several extents, the planner needs that for each. Its owner adds up what dies in each,
and spreads the rest over those that it has not counted. A merge counts its sources before it reads their data, and gives up if it finds under half of what was expected. These estimates are in memory, and only guide the planner.

**The allowance** is the cell's, in stored bytes. A version that has less garbage than its share leaves the rest to the others. Snapshots get shares like heads.

**Room.** Placement counts stored slots, and free space assumes that nothing compresses. Outputs come from the cleaners' reserve, and `Limits::room_bytes` is what the controller would grant of it.
A flush frees three copies for one stripe, and a merge of one run needs one output. An extent's index, twin and gap take 4 slots at least, and up to four more for each data piece. So outputs under
64 slots are copies, and those under 32 MiB are 4+2 at most. An overwrite that compresses worse takes free space, which changes the promise that a full cell takes every overwrite.

## How a flush and a merge run

One keeper for each version takes the checkpoints, and gives out one flush and one merge at a time. Both first find the live names, so that they know how much room to ask for.
The checkpoint that an output waits for is taken while the output is written.

- **A flush** reads its sources a mebibyte at a time, sixteen at once, and compresses each slice on the pool. What it has found in a source must come to what the map counts there, or nothing is committed.
- **A merge** goes through the indexes first. It then reads only the slots that have something live, up to a unit at a time and eight at once, in the order in which they are needed.
- **A raw block is copied once,** from the buffer in which it arrived into the output's slot. The pool does that, and the cipher and the parity work on that buffer. The volume's thread only asks the map.
- **Memory** is 768 MiB for all the flushes of a gateway's cell, and as much for its merges. They are apart so that a long merge holds up no journal.
- **Heat.** An entry has the heat of its coldest slot, and an output's slot that of its hottest entry. With the hottest on both sides, heat would spread to the neighbours with each merge.

In a profile of a gateway that did little but merge, with TLS and encryption, signatures took 10%, parity 7%, copies 6%, XTS 5%, TLS 5% and checksums 4%. No function of the keeper took 0.5%. It was a build for tests, on a loaded machine.

These rules keep a flush from dropping what is needed, and the model does not have them.

| Rule | Why |
|---|---|
| While a checkpoint is under way, only log below the committed replay point is flushed | Its pages are in the log, perhaps in a sealed extent, before the map refers to them |
| No checkpoint deletes the sources of the flush that is under way | The output would meet `OtherSources`, again and again in a hot volume |
| A head's changed pages are not copied, and nor is its summary if the map has changed | The checkpoint that the output waits for replaces them. A snapshot's pages also change in memory, as deferred blocks are merged, but are never stored again |
| Under a lost page that may return, every version of a block is live while its entry says lost | The page may name any of them. Once the block is overwritten they are dead, so they do not pile up |
| A source with a live slot that cannot be read is left out, for up to 30 s at a time | Once a survey calls the slot hopeless, a merge records the entry as lost. An extent whose index is lost goes when the map has no name in its rectangle |

## What differed from the plan

| The plan | What happened | Now |
|---|---|---|
| The keeper knows when log is due | Only the controller sees all journals, and can pace the conversion of version 10 | It names the extents. The keeper adds only those with too much garbage |
| Read the tags of a large old extent first | It would be a second way to read log, for a conversion that happens once | A flush keeps the lowest 256 MiB of keys, and the next reads the extent again |
| Count each extent's garbage from the map | A merge's first pass is such a count | [Estimates](#how-space-is-accounted), which that pass corrects |
| An order is good for one output | Where outputs are small, each would read all its sources' indexes again | One pass serves up to 256 MiB of outputs, which are still committed one by one |
| The planner is told the room, so a flush can end | **Writers took that room meanwhile.** Five fills of a real cell each had half a flush written, which frees nothing, and all writes stopped. Keeping the room for them failed too, since a loss can take it | A flush or a merge that cannot end takes its sources a few at a time |
| An index costs next to nothing | In cells with extents of 64 slots, a flush made 32 live slots into 36, and full cells refused overwrites | Free space leaves room for indexes, which is 17% there, 2.8% with 256 slots and 0.1% with 4,096. Short extents are put together |
| Writers are paced by their garbage | A fill has none, and ran at full speed until its copies had taken the room | In a crowded cell, a log that is longer than two flushes also holds its writer to their pace. The longest wait of five simulated fills fell from 925 to 492 ms, and they took 7% longer |
| The scheduler's duty cycle goes with the cleaner | Eight volumes flushed a few blocks each at the same moment, and a gateway with a narrow link carried a quarter less. Nodes had done the encoding that this replaces | Short flushes and merges that nothing waits for take turns |
| Background work needs no share of the gateway's network | The flushes of floods filled it, and quiet volumes' p99 rose to 110 ms | While a flood is held back, its flushes and merges count with its requests, and send short parts |
| The keeper rewrites an extent whose index would be unsafe in a new stripe | It is rare, and copies are always safe | The controller keeps such an extent as copies |

The simulator's guests wrote one word over and over, which compresses to 1%. So no cell would have filled, and an entry would hardly ever have crossed a slot. They now write random bytes, or in most seeds a mixture.

## Choosing what to merge

The first run of the main job in an aged cell merged 1.6 bytes for each that guests wrote. We took that for a fault of the planner, and most of it is not. With a tenth of garbage and a Zipf exponent of 1,
even a perfect separation of hot and cold blocks moves about 1.7, by a rough calculation. Only more room for garbage lowers it much.

The rest came from judging a run by its average. A long, cold run was merged whole for the sake of a short neighbour, and that unfinished merge then went before better victims.
These figures are from `ageing` without snapshots, over 70 to 120 days, as the bytes moved for each written and the milliseconds for each MiB scanned. The small volume has 512 MiB, flushes of 9 MiB and 10% garbage.

| Rule | Small volume | 250 GB at 85% full |
|---|---|---|
| As designed: a run's average, weighted by the root of its age | 2.11 to 2.21, 14 | 2.28, 20 |
| Weighted by its age to the power 3/4, or 1 | 2.20 or 2.11, 14 or 17 | 2.17 or 2.36, 21 or 19 |
| Power 1, and neighbours need 0.9 of the victim's merit instead of 0.7, or 0.5 | 1.99 or 2.43, 34 or 13 | 2.27 or 2.32, 20 |
| Power 3/4, and no neighbour that is eight times as long or short | 1.93, 17 | 2.37, 20 |
| **Power 3/4, and a run is judged by its best extent** | **1.80, 19** | **1.84, 27** |

Over 200 days, writes now cost 43 ms for each MiB with seven snapshots, 50 without and 57 if they are uniform. Scans cost 24, 28 and 25, where they cost 17, 21 and 19.

A version writes one merge's output at a time, so many tiny merges starved a hot volume with their round trips. Neighbours now go along up to 4 MiB, unless room is short.
In an overloaded simulated cell, both changes together cut the merged bytes by 17%, and the worst write p99 of ten seconds from 1.6 s to 0.6 s.

## What is open

- **Writers can still wait for seconds.** Five deep fills took a real cell of eight nodes of 768 MiB to its last room, on a loaded machine. The longest stall was 1.5 s in one run and 6.9 s in another, in which flushes found no room for 4 s.
  A flush asks for room ten times before it is planned again, which is likely a part of that. That cell had room for 4.5% of garbage, and then merged 7.6 bytes for each written.
- One volume's merges went no faster than one output at a time. [They now have helpers](merge-turns.md).
- A live slot that is lost and may yet return keeps its whole run from being merged.

## Replaced tests

| Deleted | Its successor, and why that is as strict |
|---|---|
| The unit tests of `gc/{victims,merging,page_victims,squeeze_plan,scatter,zones}`, `map/live_slots` and the log's extents that were taken along | Their mechanisms are gone. `format/runs/tests` covers the planner, and `map/liveness` has its own |
| `layout::writes_trims_snapshots_and_crashes_at_any_step_of_{arranging,sorting}_…`, with 6 and 9 moments | `space::runs` has eight faults, each at 25 steps of a flush and of a merge. It also checks that the garbage goes |
| `layout::a_scattered_volume_is_put_in_order_…` counted the bytes that arranging moved | It keeps the layout that users see |
| `layout::scattered_blocks_that_a_snapshot_keeps_are_not_copied` | `…_are_stored_only_once`. They are now moved, and the promise was that they take no more room |
| `layout::a_new_owner_puts_in_order_what_a_scan_finds_scattered` | `…_what_the_last_has_left_scattered` has the same limit, and needs no scan |
| `layout::only_a_volume_that_is_backed_up_has_its_own_blocks_sorted_…` | Every volume is sorted. `the_first_scan_of_a_scattered_snapshot_…` checks what that is for |
| `layout::writes_that_need_a_checkpoint_do_not_wait_for_the_reads_of_arranging` | `…_of_a_flush`, with the same load and limit |
| Two tests of `long_stripes` waited until the long stripes were gone | All cold stripes are long now, so they wait until the garbage is within 10% and 25% |

The scene of `takeovers::hand_over` got more flash. It needs a log without a checkpoint, and a full journal now causes one.
The spindle's half of `blank_disks::no_command_gives_up_last_copies_unasked` now waits for a flush, since a log stays on
flash. Its assertions are the same.

## The flood limit

Flushes and merges first passed it by, and quiet volumes beside a full network had a p99 of 110 ms. They now take turns with
the flood's requests, in small parts. That alone changed nothing. Reads were counted at their size before compression, one
burst at the start set the limit's floor above the link's rate, and a flood whose writes waited for its flush was freed of
the limit. All three are mended. Only the simulator has tested this.
