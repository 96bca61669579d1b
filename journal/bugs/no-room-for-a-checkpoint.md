# A full cell had no room left for a checkpoint, or for a trim (P20)

About one seed in 600 of `weir-sim --full` had an overwrite or a trim refused, although nothing had failed. A trace of the level and of the room that was counted on showed three causes.

## The checkpoint did not fit

**How it showed.** Random seed 83500010 found it. Cleaning and a checkpoint took the last room at 11.3 s. No extent could be placed from then on, and ten seconds later an overwrite got ENOSPC.

**The cause.** Cleaning left the checkpoint an eighth of the GC reserve. That allows for the leaves, which grow with the cell. It did not allow for the indexes, the summary, and the page that each piece takes besides its slots.
Here it came to 8 pages. The checkpoint stopped two slots short of its end, and without it nothing is freed.

**The fix.** Cleaning leaves 24 slots more, up to a quarter of the GC reserve. This is a margin and no proof: the controller does not know how large a checkpoint will be.

**The test.** `a_small_full_cell_always_keeps_room_for_a_checkpoint`.

**The cost.** Cleaning, and trims in a cell that has nothing to clean, have up to 96 KiB less of the last reserve.

**An attempt that failed.** Pieces were moved to a node with room once a checkpoint had waited for 3 s. The overwrite was refused all the same, and that was not kept.

## Garbage was counted after a snapshot had taken it

**How it showed.** Random seeds 83500699 and 83502552 found it. A trim of a shared block waited for a minute and got ENOSPC.

**The cause.** A cut passes the volume's garbage to the snapshot. The gateway woke the collector to measure again, but that can be in a pause of up to 2 s. Meanwhile every call repeated the old figure,
so the controller admitted new blocks against garbage that the volume no longer had. They took the room that was kept for these trims.

**The fix.** The cutter measures as soon as the cut is committed.

**The test.** `no_new_blocks_are_admitted_against_garbage_that_has_passed_to_a_snapshot`.

**The cost.** A snapshot takes one more pass over the extents that the volume keeps.

## Deletions were counted on a node that had stopped

**How it showed.** Random seeds 83501416 and 83502317 found it. One of the large nodes of a skewed cell was stopped for maintenance, and a trim of a shared block got ENOSPC some seconds later.

**The cause.** Until the node became suspect, the deletions that it had yet to confirm piled up, and counted as room that was coming back. But the small nodes set the level, so they brought nothing.
Such room was left out only on nodes with twice the median free space, and here half of the nodes were large.

**The fix.** It is left out on every node in maintenance. Once that node is suspect, the level counts the room for what it is really worth, as before.
A node that crashes can still have this effect until it is suspect, which is among [what a loss can take](trims-of-shared-blocks.md#what-is-left).

**The tests.** `new_blocks_are_not_admitted_against_deletions_on_a_node_that_has_stopped_for_maintenance`, and the two seeds.

**The cost.** On a nearly full cell, new blocks may wait until such a node has confirmed its deletions or has become suspect.

## Gateways ask for the room

**How it showed.** Summaries [grew from one slot to three](../lost-slots.md#summaries-and-bitmaps), and a test of trims after a loss failed. A trace showed trims taking the bare room down to their floor of a quarter of an extent, which was 8 slots.
Their checkpoint needed 5 slots and a page for each of its pieces. It stopped short of its end, with 815 slots of garbage that it would have freed.

**The fix.** While room is not ample, `Open` says how many slots the volume's next checkpoint can take once the extent has been filled. Trims and cleaning get an extent out of the last reserve only if they leave that much.
The gateway takes the lesser of two bounds: a slot for each record, since it changes a leaf and an index page, and twice the size of all the stored pages. The first alone would have asked for more than an extent here.

**The tests.** `a_checkpoint_fits_in_what_was_asked_for_before_blocks_were_moved_or_trimmed` checks the bound, and `cleaning_leaves_all_the_room_that_its_gateway_has_asked_for_the_checkpoint` the grant.
That one and `trims_go_on_when_a_node_is_lost_while_another_is_back_from_maintenance_and_not_yet_resumed` fail without the fix.

**What was not built.** An independent review proposed to replace the thresholds by three classes, and to assert that every granted checkpoint fits. No threshold has gone, and nothing asserts that.

- A gateway at version 9 sends no size, so the old margins must stay until that version goes. They are also all that other volumes' checkpoints have, since the room is left for the asker alone.
- The request is capped at half of the GC reserve. It is a worst case, and uncapped it could keep all cleaning out.
- Moving pages of the map opens no extent, so it asks for nothing.

## Checkpoints that freed nothing

**How it showed.** At fd251637, 2 of the seeds from 1000 to 2477 had a request refused. In 1896 the last 46 slots went to one checkpoint after another, of 7 to 10 slots each, while two cleaners were refused.
That is far too rare to compare fixes by. But the same cell and volumes with other timings failed in 40 runs of 100, and those take a second each.

**The cause.** A full cache of the map asks for checkpoints. One that comes between a cleaner's choice of victims and its output frees nothing, and nor does one of a volume without garbage. The longer summaries had made each of them dearer.

| Change | Timings that fail |
|---|---|
| None | 40 of 100 |
| One summary again | 0 of 80 |
| The simulator asks for no checkpoints at random, which was a wrong guess | 29 of 80 |
| The controller keeps volumes without garbage out of the last reserve | 10 of 80 |
| No requested checkpoint within a round while room is short | 2 of 60 |
| Nor before one | 1 of 60 |
| **No requested checkpoint while room is short, unless the volume has 128 changed pages** | 0 of 120 |

**The fix** is the last. From 128 pages on, writes may wait for the checkpoint, so it cannot be put off. The cost is that each volume of a full cell may keep that many pages in memory beyond the cache's limit.
The test is `checkpoints_that_free_nothing_do_not_use_up_the_last_reserve`.

## The recorders' copies took the reserve

**How it showed.** After that fix, of the seeds from 1000 to 2141 only 2086 failed, and it did so in 40 timings of 40. Every node moved its copy of the metadata from flash to a spindle once the cell was full, and the level fell to nothing at once.

**The cause.** The metadata was small. But a copy grew by at least 256 KiB between two compactions, in each of two areas, whatever the node's size. That outgrew a flash device of 1 MiB, and was an eighth of a node of 4 MiB, where the growth reserve is 6%.

**The fix.** The least growth is at most 1/128 of the node. Nodes of 32 MiB and more are as before. The seed then passed in 40 timings of 40, and the same build without the fix failed 10 of 10.
The test is `the_copies_of_the_metadata_leave_a_very_small_full_cell_its_reserves`.

**Options that were not built.** Keeping room for the copy on every node would cost every cell space for a move that hardly ever happens. Compacting first when the flash is full would not help once the flash has failed.

## Garbage that nobody reports

**How it showed.** After that fix, one of 960 seeds failed, among 3000 to 3159 and 4000 to 4799. In 4170 a trim of shared blocks was refused. At rest the cell had 99 slots free and the volume reported no garbage, where new data should have stopped at 228.
Then 93001352 came back with another timing, and had an overwrite refused at 56 slots.

**The cause,** as far as we know it. A volume neither reports nor cleans its first 19 slots of garbage, and can gain them after the cell is full. These cells have 136 slots for overwrites, and up to four volumes. We inferred that, and did not add up where the room went.

**The fix.** New data leaves 24 slots for each volume, as far as those exceed a quarter of the room for overwrites. It is capped at six extents, and takes nothing from a real cell of up to 21 volumes. Where extents have their full size, it takes over 20,000 volumes to begin.

| Timings of 30 that fail | Before | After |
|---|---|---|
| 4170 | 6, and 10 in an earlier build | 0 |
| 93001352 | 5 | 2 |

The test is `a_very_small_full_cell_takes_trims_of_shared_blocks`.

## Two checkpoints that each stopped halfway

**How it showed.** With that fix, seed 15 of `full_cells_end_every_request_and_take_overwrites` failed, in 2 timings of 20. An earlier build had passed all 20, and we do not know whether that was chance.
With about 16 slots left, a checkpoint that needed 17 or more took them all. Another volume's needed 8, and could not begin. The cell had over 200 slots of garbage.

**The fix.** A checkpoint whose stated size exceeds the free room does not get the last reserve while others are drawing on it. That size is a worst case, so it may try after a second in which nobody has. One timing of the 20 still fails, which is too small a sample to size the gain.

## A cleaner that lacks a few slots

**How it showed.** `encoding_that_saves_raw_bytes_at_the_cost_of_the_small_machines_does_not_use_up_the_reserve` began to fail in seed 1, with an overwrite refused.
We suspected de475abf, 4c361c85, d5d19ad4 and d658f77b, but it failed with each of them switched off. The bug is older, and a shift of timing had brought it to this seed.

| Build | Seeds from 0 to 299 that fail |
|---|---|
| da925731, where the test passed | 185, 201, 227, 238, 268 |
| 20d733ec | 1, 160, 188, 255, 276 |
| With the fix | None |

**The cause.** In seed 1, round after round moved 14 live slots and wrote a checkpoint, and gave the level back less than it took. All five seeds came to rest with 29 to 35 slots free, one to six fewer than a victim and its checkpoint were thought to need.
The gateway asked for 20 slots for that checkpoint, which is a worst case. Those in the trace took 7 to 9. There had been no fault, so the headroom stayed closed, and nothing moved again.

**The fix.** Once a log has waited for 10 s without progress, and no extent is open, being built or being freed, a cleaner need leave only half of the room for its checkpoint. A cell that does not stand still behaves as before.
We did not open the headroom instead, since it is promised that only a fault does that.

**What it does not mend.** The write still waits for those 10 s. Rounds can still lower the level, and we did not add up why. A checkpoint that does need its worst case may now stop halfway, in a cell whose writes had already stopped.

## A level that hid wasteful placements

**How it showed.** Seed 93001352 failed in 10 timings of 300, nine times with a clone's trim refused. We had guessed at the page that each piece takes. Adding up one run showed that to be wrong:
the volumes held fewer slots and pages at the end than when the cell had filled, and yet the level had fallen from 278 slots to 102.

**The cause.** One of two large nodes was stopped for maintenance. For 1.5 s, until it was suspect, its deletions were not written off, so the level was low for want of total room. Then any pair of nodes leaves the same level,
and 30 extents were put on the two small nodes together, where none had been before. When the deletions were written off, that waste set the level instead.

**The fix.** Deletions on a node in maintenance are written off at once. That replaces [the earlier special case](#deletions-were-counted-on-a-node-that-had-stopped) for them. By itself it left 0 of 300 timings failing.
The test is `deletions_on_a_node_that_has_stopped_for_maintenance_raise_the_level_before_it_is_suspect`. A node that crashes has the old effect until it is suspect.

## Reserves that shrank with the extents

**How it showed.** Seed 15 still failed in 2 timings of 150, with no node away. Both runs ended with over 170 slots of garbage, and a checkpoint that had stopped halfway.

**The cause.** The GC reserve is four largest extents or 2% of the cell, which here came to 92 slots. A checkpoint does not shrink with the extents, and with fragments of partial blocks it took up to 21.
So a round in the last reserve could move about 23 slots. With two or three dead slots in each victim, that frees less than its checkpoint takes.

To compare fixes in fewer runs, we first cut the reserve to 76 slots.

| Change | Timings that fail |
|---|---|
| None, with 76 slots | 13 of 240 |
| A round must also free as much as the summary takes | 5 of 80 |
| While room is short, victims go by their dead share alone, and not by age | 2 of 160 |
| Both | 1 of 80 |
| **None, with 132 slots** | 0 of 400 |

**The fix** is the last: the reserves count an extent as at least 32 slots. **It changes no real cell,** whose extents have at least 256. It also makes the simulator's tightest cells less tight.
The order by dead share would have changed the cleaning of every nearly full cell, and we had no time to measure what that costs. Those trials were not committed.

## What is left

No seed is known to fail, so the known issue has been removed. That is a margin and no proof: nothing makes a round free more than its checkpoint takes.

The three classes and their assertion were still not built. The assertion could not hold yet, for [the three reasons above](#gateways-ask-for-the-room).

A copy that does move to a spindle still takes at least 1/64 of it, up to 1 GiB, and that room had been offered.

## Rounds that took more than they freed

**Found.** An independent review of 4c34823a objected that the larger reserve above reached no real cell. It is gone again. Without it, seed 15 failed in 5 timings of 200, and
`copies_do_not_take_the_room_that_the_stripes_of_a_full_cluster_need_to_be_cleaned` failed too. Traces of each round showed three ways in which it lost room.

| What a round took | The fix |
|---|---|
| Each summary stored up to 32 KiB of fragments, twice. A checkpoint of 7 slots became one of 21 | While room is not ample, a volume makes no new fragments, and fills out those that it has |
| Victims were cut into runs beforehand, with the map's pages counted as blocks. After one short output all the later ones were short, and 31 blocks of 32 became 31 and a slot of padding | Each run is chosen from what is left by then. A stripe is granted its padding, and fills it from the next victim. Copies are filled too, outside the last reserve |
| Each round left more short extents than it removed. Their headers and padding count as no garbage, so a cell came to rest with none, and with no room | A round that frees under 32 slots takes the two shortest extents along |

Dead extents and scattered garbage were also reported together, but each had to exceed the floor by itself to be freed. While room is short they now count together.

| With a reserve of 67 slots | Timings of seed 15 that fail |
|---|---|
| No change | 6 of 48 |
| Victims by dead share if the first would not pay, and a round must free the summary's size too | 7 of 48 |
| By dead share, and a last reserve for two checkpoints | 1 of 48 |
| **No new fragments** | 0 of 200 |

Only the last was kept. For the stripes, granting the padding changed nothing by itself, and choosing runs late or filling copies each made one of two tests pass and left the other failing.
With the short extents taken along both pass, and [the dense volume with extents of 32 slots](sparse-volume-on-a-full-cell.md) took 8,000 overwrites in 6 seeds of 6. It had been refused after about 950.

**The cost.** In a full cell a write to a part of a block first reads the rest of it. A thin round moves up to two more extents.

**The tests.** `fragments_do_not_make_checkpoints_take_more_than_cleaning_frees` and `a_full_cell_does_not_turn_thin_garbage_into_the_padding_of_stripes`.

**Still left.** Nothing asserts that a round gains. Inherited fragments that cannot be filled out stay in each summary.

## The waste after a crash

A node's deletions are now written off as soon as a batch of them has failed or it has missed a heartbeat, and not only once it is suspect. A crashed process is noticed with the next batch, and a machine without power after 0.6 s, where both took 1.5 s.
Nothing is placed in that room until the node confirms it. The test is `deletions_on_a_node_that_has_crashed_raise_the_level_before_it_is_suspect`.

## The copy of the metadata

A room on a spindle grew in steps of 1/64 of it, however small the copy. That is more than the 1.5% that an offer leaves for block maps, of which they take about a tenth.
Its first part is now 1/1024, and the later ones double. A copy of 100 KiB takes 512 KiB of a spindle of 512 MiB, where it took 8 MiB. The test is `a_copy_that_moves_to_a_spindle_takes_little_more_than_it_needs`.

That is a margin and no account: a cell of very short extents has more metadata for each byte. Earlier releases read parts of any size.

## Extents of 16 slots still run out

With the larger reserve gone, the cell of [the cleaner that lacks a few slots](#a-cleaner-that-lacks-a-few-slots) was run again. Of 277 seeds, three had overwrites refused, one waited for over 120 s, and one for 15 s.

**The cause.** Garbage is spread at about one slot in each victim, and the reserve of 68 slots moves three victims. Their round frees less than the headers and padding of the short stripe that ends it.
In seed 121 the garbage fell from 92 slots to 47, while the level fell from 55 to 17. The program has no setting for the size of extents, and its shortest have 256 slots. Four of those free about 40.

| The same shape with extents of 256 slots | Seeds | Overwrites in each | Refused | Longest wait |
|---|---|---|---|---|
| The same nodes | 60 | 4,000 | 0 | 0.7 s |
| Four times as large | 30 | 4,000 | 0 | 0.7 s |
| Sixteen times as large | 10 | 9,600 | 0 | 5.2 s |

**Attempts that failed,** with seeds 100 to 169 and 16 slots. Choosing victims without regard to age took the longest wait from 14.3 s to 13.8 s. Merging the short extents first, and not last, made the first seed hang.

So it stays, for simulated cells alone. It has no expected failure, since any change of timing moves it to other seeds. For the same reason that test's three seeds will fail after about one such change in 25.

## Overwrites at the brim have become slower

An independent test at 4f884d3a left up to 3,683 requests unanswered in a full cell of 1 GiB, where 0.3.0 answered all. The cell had six unequal nodes and four volumes with two copies, and its largest node was in maintenance.
The test offered 11,875 requests of 64 KiB in 20 s, and gave up 130 s later.

**It is no hang.** With a longer wait all were answered, with no error or wrong answer, in two runs of two, and in two more of a debug build. In a run that gave up, each volume had got at least four extents' worth of room for writes in every 15 s.

| On a busy host | 0.3.0 | 4f884d3a |
|---|---|---|
| Until all were answered | 69 and 91 s | 138 and 160 s. Four runs gave up at 150 s |
| The longest stall | 5.3 and 6.1 s | 9.4 to 13.6 s |
| Slots granted for cleaning, in the whole test | 2.0 million, in one run | 3.3 to 3.6 million, in three |
| Outputs of cleaning in the last reserve, which serves one volume at a time | 16 | 2,019 to 2,491 |

**The change that costs this has not been found.** The guess was that copies are now filled from a victim that does not fit whole. Without that, a debug build took 197 and 202 s instead of 203 and 216, and was granted 4.0 to 4.3 million slots instead of 3.1 to 3.3. So it stays.
