# Sorted runs
<!-- Space and redundancy: cold data in sorted, compressed runs under names that never change: the design, its model, and the plan for building it -->

In an old, full cell each byte that a guest writes costs the spindles 11, and a backup costs them 522 ms for each MiB. Cleaning, arranging, sorting,
squeezing, copying out and encoding each rewrite data for a reason of their own, and none can sort what a snapshot keeps.

So a location becomes a name that never changes, and cold blocks live in runs that are sorted by address. One operation, the merge, does all rewriting.
In simulation at 85% full, writes then cost 45 ms for each MiB instead of 89, and a scan 17 instead of 522.

**The format, the rules, the planner and the model exist. No role uses them yet.** [The plan](#the-plan) says what remains.

| What exists | Where |
|---|---|
| A cold extent's bytes, and compression | `format/extent` |
| Rectangles, a gateway's table, the controller's check, and the planner | `format/runs` |
| The model, which calls those rules and the real tree of versions | `model/runs` |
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

`ageing` runs the real planner on a single volume, which is the harder case, for 200 days. The brackets have the earlier simulator's figures.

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

## Records and calls

```rust
enum Origin { Log, Cleaner, Cold(Gate<11>) }

struct Extent {
    // ...
    /// What it still answers for. Without this, that is `Rectangle::of_log(number)`.
    rectangle: Added<11, Rectangle>,
    cold: Added<11, Cold>,
}

enum Cold {
    /// The extent is open, and has the order's rectangle. It is no source, and is in no grant.
    Writing { volume: VolumeId, epoch: Epoch, is_flush: bool, serial: u64 },
    Committed(Contents),
}

/// `plain_bytes` is what the map counts for the entries: 4,096 for a block, and a page's own length.
struct Contents { shape: Shape, plain_bytes: u64, lost_entries: u32, is_fresh: bool }

/// The reply is `Opened`. `least_slots` is what the first key needs.
struct OpenOutput { gate: Gate<11>, volume: VolumeId, epoch: Epoch, is_flush: bool, serial: u64, rectangle: Rectangle,
                    slots: u32, least_slots: u32, avoid: Vec<NodeId>, garbage: Garbage }
struct DropOutput { gate: Gate<11>, volume: VolumeId, epoch: Epoch, output: ExtentId }

/// The reply is `Result<Option<Extent>, Objection>`, once the batch is saved.
struct Replace { gate: Gate<11>, volume: VolumeId, epoch: Epoch, replacement: Replacement,
                 output: Option<(ExtentId, Contents)>, garbage: Garbage }

/// The reply is a page of the extents that the version sees there, in order of number.
struct DescribeRectangle { gate: Gate<11>, volume: VolumeId, epoch: Epoch, rectangle: Rectangle, after: Option<ExtentNumber> }

enum Notification { /* ... */
    Replaced { gate: Gate<11>, creator: VolumeId, rectangle: Rectangle, output: Option<Extent> },
    /// A node's journal is filling, or the log has rested. These extents are due.
    Flush { gate: Gate<11>, volume: VolumeId, below: ExtentNumber },
}
```

- The cell's record gains `next_cold_number: Added<11, ExtentNumber>`, which a restore raises by 2^32. `Open` refuses numbers from `FIRST_COLD_NUMBER` on.
- A version has at most one open output for flushes and one for merges. The same `serial` gets the same extent, a higher one deletes the old, and a lower one is refused.
  The controller deletes an open output when its epoch ends, when its version stops keeping it, and when it objects. `CommitCut` ignores open outputs.
- `Replace` checks the epoch, that the output has the replacement's births and fits its capacity, and the objections. `Keeper::replay_from` is in the committed root.
  A repeat is known by its sealed output. One without an output meets `OtherSources`, after which the owner always asks for the rectangle again.
- A source that is still open is refused, as `StillOpen` does. A job on a source that is cut down goes on, so it must switch only the layout and keep the new rectangle.
- `Replaced` goes to the keeper's readers as `SharedMoved` does, and the sources' pieces are freed as after a move. A gateway applies it to each volume for which
  `rectangle.creator_in(lineage)` is the creator. A log extent leaves its table when nothing is left of it.
- The controller indexes cold extents by anchor. **`keeper_of`, `within` and `skip_extents_below` must never see a cold number,** since a head's span has no end. Assert that, end `ExtentSpan::ids` at
  `FIRST_COLD_NUMBER`, and go by the anchor in grants, `pass_extents`, freed spans, remains, policies and the `has_extents` of `branch`.
- `weir-samples` needs examples of `Rectangle` and `Shape`, which check their values. The calls' own samples then make `samples/11/runs.txt` needless.

## How space is accounted

**The summary's counts stay by birth,** so holdings and the end of a flattening work as today. It gains `folds: Added<11, Vec<Range<ExtentNumber>>>`. All births in a fold share the row of its first.
A head folds the births of each run that it sees, once no other extent is left among them. Runs are never split, so the live bytes of any later run are a sum of rows, even in a snapshot's old summary.
No extent within a fold is ever deleted by its count.

**A run's garbage** is its stored bytes times the share of its `plain_bytes` that is not live. For a run of several extents, the planner needs that for each. Its owner counts them from the map
once it is over its allowance, and then takes off each block that is overwritten. These counts are in memory, and only guide the planner.

**The allowance** is the cell's, in stored bytes. A version that has less garbage than its share leaves the rest to the others. Snapshots get shares like heads.

**Room.** Placement counts stored slots, and free space assumes that nothing compresses. Outputs come from the cleaners' reserve, and `Limits::room_bytes` is what the controller would grant of it.
A flush frees three copies for one stripe, and a merge of one run needs one output. An extent's index, twin and gap take 4 slots at least, and up to four more for each data piece. So outputs under
64 slots are copies, and those under 32 MiB are 4+2 at most. An overwrite that compresses worse takes free space, which changes the promise that a full cell takes every overwrite.

## Traps for the builders

- Ask the leaf and the deferred blocks at one instant. A block that moves from one to the other in between would look dead. Any earlier state of the map is safe, if the sources were sealed and in it by then.
- The live summary is that of the last root that was stored. File it under the root's own names, even if it was read from a refit's repeats.
- Under a lost page that may yet return, every version of every key is live, and so is the page.
- A source is pinned while it has a live slot that cannot be read. Once that is lost for good, the survey names its blocks, and `push_lost` records them. One lost slot now takes several.
- Check a flush against the counts, as `map/live_slots` checks a squeeze: it must have copied what is still counted in its sources, less the old places of deferred blocks.
- The checkpoint that an output waits for must not delete its sources, or the output meets `OtherSources`.
- A log that rests is ended, and a checkpoint whose replay begins in the next extent lets all of it be flushed. `Checkpointer::reuse_last` makes that.
- [Entries of the nodes' tables run out too](bugs/resting-volumes-fill-the-tables.md). `gc/tidying` stays, and the keeper calls it at each rest. Its merge is then a flush of the short log
  and a merge of the short runs, and the limits of 48 and 128 runs count only for runs that are worth their entries. The seeds of `--resting` check it.
- A slot holds several blocks. So an overwrite must not evict it from flash, and an output's slot gets the heat of its hottest entry. `Packer::push` returns the place for that.
- Decompressing takes up to 9 µs. Cache plain blocks, and decompress long reads on the pool.
- No job may build a stripe for which `Shape::is_safe_in` fails. The keeper rewrites that extent instead, with an order for its own rectangle.
- Extents of version 10 count as log, and are due one flush at a time when nothing else is. One of 1 GiB takes several outputs, so read its tags first.

## The plan

The first commit adds the records and calls above to `wire`, with their samples. After that the four parts touch different files. Nothing writes a cold extent until 1, 2 and 3 have landed.

| Part | New | Changed | Deleted |
|---|---|---|---|
| **1. The controller**, in `decisions` | `state/outputs.rs` for the four calls, and `background/flushes.rs`, which has resting and old logs adopted and flushed | `extents.rs`, `state/{extents,log,sessions}`, `ownership/log`, `versions/{clones,cuts,readers,deletion}`, `records/restore`, `space/{placement,reserve,garbage}`, `background/{fragility,conversion,salvage}`, and status with the progress of the conversion. `background/encoding` keeps only version 10 and cold copies | `background/squeezing`, `ownership/backups`, and the refits once conversion covers them. `Squeeze` is answered with `NotYet` |
| **2. Reading**, in `engine` | `fetch/cold.rs` for the lookup and twins, `fetch/index_cache.rs` in the manner of `bitmap_cache`, and `read/places.rs` for hot blocks | `extents/{mod,table,descriptions}`, `fetch/{retry,heat,lost}`, `read/{mod,gather,ahead,hints,rewarm,template}`, `map/{paged,scan,neighbours,lost_reads}`, `volume/{read_summary,survey}`, and the gateway's `shard/notifications`, which only passes `Replaced` on. Tests make their extents with `Packer` | |
| **3. Writing**, in `engine` | `gc/flush.rs`, `gc/merge.rs`, `gc/keeper.rs` for the one loop of heads and snapshots, and `map/liveness.rs` | `gc/{mod,output,checkpoint,accounting,pace,cutter}`, `map/{summary,invariants,recount}` for folds, and `scheduler/classes` | `gc/{cleaner,round,victims,arranging,scatter,sorting,zones,merging,page_victims,squeezer,squeeze_plan,cut_priority}`, `map/{references,page_counts,live_slots}` |
| **4. Around them** | `volume/rewrite.rs`, which flattens, and cleans the sparsest extents while the cell is at version 10. A `Codec` with units of 4 MiB | `core/stripe`, `erasure`, `jobs` and `fetch/preferred` for that unit. The node's journal of 2.5% of flash, and its requests for flushes. The simulator's checkers and seeds, and the manual | `gc/copying_out` |

Part 4's `volume/rewrite.rs` must land before part 3 deletes the cleaner. `fetch/squeezed` and the `Build` job stay, since old extents are read and repaired until they are converted.
Until an upgrade is finished, snapshots then free only whole extents, and cleaning needs room for copies. Test a full cell in that state early, because it is the plan's weakest point.
