# Cleaning and flattening without the cleaner
<!-- Space and redundancy: what frees garbage until an upgrade is finished, how a clone is flattened through its log, and what the tests of the conversion found -->

[Sorted runs](sorted-runs.md) delete the cleaner, which had two jobs that no merge can do. A cell at version 10 can have no cold extents, and must still free
garbage for as long as its operator leaves the upgrade unfinished. And a clone's outputs would overlap its template's, so no merge can flatten it.
The plan was to do both by appending blocks to the log again.

## Flattening goes through the log

`volume/rewrite` walks the map in order of address, which is also the order of a template's runs. It reads eight leaves' blocks at a time in the background, and logs
64 blocks under each lock, if the map still has the names that it read.

- **The records count as overwrites.** The controller has kept room for them as copies, so they must go on where new blocks are refused. We first stopped them only
  when the cell was under pressure. That lets them take seven eighths of the room for overwrites after a loss, so the controller now says when the promised room is gone.
- **A lock is waited for, for 100 ms.** Filling out takes a lock only if it is free, but a guest that keeps writing to one leaf would hold a flattening up for ever.
- **The order counts garbage as room.** Garbage takes most of a busy cell's spare room, so a flattening of 512 KiB was refused in a cell that was a third full. Its test ignored the refusal, and we first looked for a hang.
- **A checkpoint follows each extent's worth.** Until it hears of the progress, the controller keeps room for the same blocks twice.

## Version 10 does not

We did not build cleaning through the log, because three rules of the controller stand against it. Release 0.3.1 has all three, and it may still be leading.

| In a full cell | What a log that cleans would meet |
|---|---|
| In the GC reserve a log gets extents of 16 slots | Those are too short to be encoded, so data would go from 1.5 to 3 raw bytes for good |
| A checkpoint's extent may take the last byte | The copies would take the room of the checkpoint that frees their victims |
| Young copies are not encoded while there is more garbage than encoding would gain | Cleaning a stripe that is 80% live would take 2.4 and free 1.5, until `encode_after` had passed |

So `gc/sweeper` keeps the one part of the cleaner that those rules were made for. It copies the sparsest extents into new ones and points the map at them.
It has no groups, ages, arranging or sorting, and it goes with version 10.

We ran the 71 scenarios of capacity, cleaning, full cells and the metadata's room with every cell at version 10.

| Sweeper | Scenarios in which a full cell refused overwrites, or trims took room |
|---|---|
| One output a round, which stops before a victim that does not fit whole | 6 |
| Up to eight outputs for thin garbage, each filled to its end, and no stripe that would grow as copies | 1 |

The first turned thin garbage into the padding of stripes, as the old cleaner once had. A volume with one block in each leaf, on a cell that is wholly full, [was mended later](bugs/sweeping-a-sparse-volume.md).
The sweeper also reads whole victims, however few of their slots are live.

## What the conversion found

- **A flush would have signed one node's word.** With credentials, a read of unsigned data compares its pieces, but believes a lone one if the rest are away. A flush
  then stores that under a signature, and deletes the honest copy. So reads in the background now wait for pieces that agree, as a refit does.
- **A snapshot without an owner kept more garbage than one with.** Its owner had a limit of its own, and the controller went by the cell's allowance, which may be over 1.
  Both now use a fifth of the live bytes. With a quarter, the indexes took a snapshot past the 1.25 times that the manual states.
- **Seeds that met their first faults at version 10 waited for ever after a blackout had destroyed a node.** That was the simulator's fault. `weir go-on` reaches no log before version 11, so its operator now forgets the node.

## Units and journals

A cold stripe has units of 4 MiB, as a codec of its own. A policy never has that codec, and allows either. Conversions write units of 1 MiB, which keeps their memory as it was.
The gain is that of [the simulation](sorted-runs.md#what-it-costs-the-spindles), and was not measured on disks.

The journal gets 2.5% of a flash device when that is formatted, which changes only devices of over 44 GiB. Growing it in place would move the cache, so that every node
would come back from its upgrade with nothing on flash. A device in service gets the larger journal when it is drained and formatted again.

## Replaced tests

| Test | Now |
|---|---|
| `a_head_copies_out_of_extents_that_it_hardly_uses_…` | Gone with copying out. A merge leaves no small extents behind |
| `an_extent_is_squeezed_again_and_again_…`, `squeezing_is_finished_whenever_the_power_is_cut` | The same scenes and limits in `snapshots/freeing`, which count merges |
| The tests of false and lost bitmaps, in `snapshots/squeezed_extents`, `lost_summaries` and `unsigned_data` | The same checks at version 10. The test asks for the squeeze, as a gateway of 0.3.1 did |
| `lost_summaries` | Its cell does not flush for age, since it damages summaries in the log. The cold ones have tests of their own |
| `a_squeeze_keeps_the_repeats_that_a_refit_has_added` | `a_flush_takes_a_summary_from_the_repeats_…` loses the same slots, and reads before and after a flush |
| `unsigned_data` | Its gateways restart before the upgrade is finished, and so get their credentials. One without any could not reach a real controller. The disputed extent is looked up by its identifier |
| `deleting_each_snapshot_in_turn_frees_what_the_list_said` | Counts garbage as freed, as status does, and holds it to a fifth of what is used |
| `what_the_first_two_releases_wrote_reads_the_same_once_it_has_been_refitted` | Waits until every extent is cold, and then adds a crash and a loss |
| `on_a_full_cell_a_shared_block_cannot_be_overwritten_…`, `a_flatten_whose_room_is_lost_…` | Their nodes are larger by the room that is now kept for indexes. Each still asserts that the cell is full |
| `clones_take_all_the_space_that_was_offered_…` | Expects 25 slots beyond the offer for each clone, and not 30, since an index takes the rest |
| The seeds' `wait_until_converted` | Lets a cleaner's plain copies rest while the run is younger than `encode_after`, as it does the log's. Seed 1016 `--upgraded` has an hour of rest, and was given 120 s. `the_logs_of_a_hidden_snapshot_and_of_a_deleted_volume_are_flushed` covers the versions that it had left |
| `a_mark_that_one_node_has_forged_loses_no_block` | Looks at status ten times a second, over the same 100 s. At seed 3 the worker refused the job, but that was over before the first look |
