# Sorted runs in the controller
<!-- Space and redundancy: how the controller keeps outputs, asks for flushes, and keeps a full cell's promises now that cold data has indexes and may compress -->

[Sorted runs](sorted-runs.md) has the design. This entry has what building the controller's part decided, and what the scenarios of full cells found.

## Outputs are deleted, never repaired

Nothing refers to an open output. So when its writer loses the volume, a cut takes its births, the policy changes, or one of its nodes restarts or must be left, the controller
deletes it and the owner writes another. An output that lacks a piece is not committed either, so that whole sources are never traded for it.
The other way was to seal and repair outputs as logs are. That would save at most one extent of work for each fault, and need every state of a log a second time.

A cold extent's number says nothing of its place in the tree of versions. So the table of extents has a second order, by an *anchor* among its births, and grants,
deletions, clones and rollbacks find cold extents by the spans that they use for logs.

## The controller says when a log is flushed

Only it sees the journals, the clock of the cell, and the logs that have no owner. `background/flushes.rs` derives all that is due from the records, so a failover loses nothing.
A `Flush` names two ranges. The young one is urgent. The old one holds what an earlier release has left, and grows at the pace of optional work. With a single bound,
the first young extent would have made a whole volume of version 10 due at once.

Squeezing and refits stay, for as long as a cell can be at version 10. The controller starts no squeeze at version 11.

## Indexes take room

A cold extent has about four slots of index however short it is, so a flush makes data that does not compress larger. Cells that had been filled to the brim then refused overwrites.

| Change | Why |
|---|---|
| An output's piece may have 64 slots, however short the log's extents are, and the reserves follow | A flush of 32 live slots took 36 |
| Free space keeps room for indexes: 17% with pieces of 64 slots, 2.8% with 256, 0.1% with 4,096 | Extents shrink to half before two fit in one, so it is twice a full extent's share, less 1.3% that the room for overwrites can bear |
| Short cold extents count as garbage, and are merged | Otherwise nothing bounds the number of indexes |
| No output is cut below 48 slots, unless the cell stands still | In the last reserve, merges were cut into outputs of 16 slots, a quarter of each being index. Trims then failed after two losses |
| What an unfinished flush has copied counts as garbage | A flush frees nothing before its last key, so clients took the room that it needed to end |

**What lost:** keeping room for each unfinished flush to end in. A loss, or a node in maintenance, takes that room whatever the accounts say. A flush or merge that lacks
the room to end now narrows itself to one source instead, which needs no promise.

Five fast fills still stalled for 2.4 s when all their flushes ran out of room together. A flush asked for a second before it narrowed, and now asks three times: 1.7 s.
Then its held-up clients seemed to rest, so it waited a second for their log to end. The rest of a flush no longer does.

Work is planned with room that clients may take a moment later. It then spent the last reserve on an output that freed nothing, and the cell stopped for good.
The controller now refuses such an output if all sources reach the end of the work and the rest does not fit, so the owner goes on with fewer sources.
A planner that finds nothing else offers an unfinished merge again.

## After losses that cannot be repaired

Repair leaves two extents on each node for trims and cleaning. Two things used them up.

- **Flushes that free nothing.** A flush into copies adds an index, and the pieces that its log has lost. Those took the bare room from 895 KB to 156 KB before the first trim.
  While a fault has left less than the growth reserve, the controller now withdraws what it has asked for, unless stripes would gain.
- **Trims.** Their floor lay below that of cleaning, and their pages stay. With 21 MB of garbage in one volume, 74 KB were left and no output fitted. While there is garbage,
  trims now leave the room to clean one extent, until they have waited for a second in which cleaning has made no progress.

When trims had just restored the headroom, merges were limited to the few free bytes above it, so none was planned and trims waited for them in vain. Until the last reserve
is back, both may use bare room.

### What is left

A merge whose sources end at different keys is exempt from that refusal, since its first output may free one. If it does not, the cell still stops: in seed 116 of
`cleaning_on_a_small_full_cell_…`, 79 slots were left to write and 69 were free. Which seeds fail changes with any change of timing. A fix needs the owner to say what an output will free.

With that refusal, the longest wait of the fast fills is 1.16 s, where their test allows 1 s. Narrowing at the second attempt passes it, but makes
`a_volume_that_outruns_its_cleaner_…` wait for over 100 ms. Without the refusal both pass, and a full cell with one block in each leaf stops for good.

A full cell that loses a large node while another is away for maintenance may fill its small nodes with repairs, and leave nothing for trims once that node is back.
On `[16, 16, 8, 8, 8, 8]` MiB eight seeds pass. At one and a half times those sizes the first trim is refused, and at twice the sizes six extents stay degraded.
Version 10 passes at twice the sizes. Planning the extents of the node in maintenance first changed nothing. [Making way on that node](merge-turns.md#a-loss-beside-maintenance) has mended it.

## Data that compresses worse

Free space is that of data which does not compress, so it stays true. But an overwrite may be larger than what it replaces, and no one can tell before the flush.
The controller remembers what each volume stored when the cell became full. One that has swollen by more than 1 in 128 waits for its flushes once the cell is down to its promises,
and counts as *swollen* if they do not shrink it. Others go on, and so does a volume within its reservation. The baseline is in memory, and a failover takes a new one.

A swollen volume was first refused every write. Its owner is now told, with each extent and in its grant, and weighs each overwrite: it reads the old blocks, and compresses both sides.
One that is larger counts as new blocks, so no new rule refuses it. The writes that were queued when the verdict came at first went in unweighed, which [was a bug](logs-on-flash.md#refusals-that-took-a-minute).

| Option | Why not |
|---|---|
| Weigh in every full cell, with no verdict on the volume | Each overwrite would wait for a read. And half the writes of a database are a little larger than the last, while its size stays the same |
| Take the old size from the index | It spares a seek, but blocks in the log have no stored size yet, so it would be a second way |
| A new grade of extent | Every comparison of grades in the log would get a case, and queued writes would have to be sent back |

## Not built

- Every output has the policy's stripe. Short ones do not get a narrower one.
- A cold extent of copies whose twins would share a row of a stripe stays as copies, until a merge takes it.
- `--compress off` leaves what is compressed as it is.
- A cell that is full at version 10 has kept no room for indexes, and the check of a change of policy does not count them.

## Replaced tests

| Tests | What changed, and why it is as strict |
|---|---|
| In `weir-decisions`: `encoding`, `squeezing`, `histories`, two of `failure_domains`, three of `rogue_workers`, two of `snapshots`, and one each of `repair`, `reserve` and `space` | They are about logs that nodes encode or squeeze, so they run at version 10 with the same assertions. `flushes` and `outputs` have their successors |
| The rig of `weir-decisions` | It counts promises after each opening, as a tick would. No assertion has changed |
| `trims_go_on_when_a_node_is_lost_while_another_is_back_…` | Its nodes are doubled, as the pieces are. At four times the former size it fails, and that is a test which is expected to fail |
| `a_full_cell_refuses_only_the_volume_that_compresses_worse_…`, now `…_finds_swollen_only_…` | It expected the answer `Nowhere`, and now the mark on the extent. `space::swelling` checks which writes a client is refused |
| The sample `runs.txt` of version 11, and its test | Its records and calls are among the other samples |
| `space::{capacity, full_cells, promised_room, narrowing, metadata_room}` | Nodes and amounts are resized, since reserves are of 64 slots and room is kept for indexes. The scenes had stopped being full, or fitting. The sizes were found by trial, and the assertions are the same but for the next rows |
| `trims_of_shared_blocks_whose_room_has_been_lost_…` | It runs at both versions. Only at version 10 must a trim be refused, since no size made them lack room at 11. `trims_of_shared_blocks_give_way_…` has that refusal at 11 |
| `trims_of_shared_blocks_give_way_…` | It tries losses from 12 MiB up until a trim is refused, and fails if none is. The window is about 1 MiB wide, and moves with the indexes |
| `a_node_that_returns_ends_the_narrowing_…` | It waited for the former number of stripes. Now every extent must be a stripe again, except one too short to be encoded |
| `squeezed_stripes_of_a_snapshot_…`, now `cleaned_stripes_…`, and `shared_extents_have_the_strongest_policy_…` | They wait for the snapshot's garbage to be cleaned, and not squeezed |
| `about_as_much_fits_as_status_expects_…` | The fleet without stripes rests before its second figure, which does not count on logs that have just been flushed. The bounds are the same |
| The scenarios of restores | Their blocks do not compress, and they name extents anew, since cold ones sort last. `restored_leaves` stops its gateway before that can flush the backup's checkpoint away |
| `copies_out_of_extents_that_a_lost_leaf_keeps_alive_…` | It bounds the growth of all extents, and not the size of the new ones. The two were the same while the old ones could not be replaced |
