# The simulator
<!-- Finding out whether it is right: whole clusters from a seed, planted bugs, and what the hunts found -->

The promises concern orderings that real processes seldom reach and cannot repeat.
All roles therefore run unchanged in one thread from a seed, with a checker for each promise.
This entry lists the bugs that it found, the bugs that were planted to test it, and each large run of seeds.

**Problem.** The promises are about orderings that real processes reach once in a long while, and then cannot
repeat. So all three roles run unchanged in one thread, from a seed: `weir-world` is the machine, and `weir-sim`
the cluster, its clients and its checkers.

    cargo run --release -p weir-sim -- sweep --from 0 --count 10000
    WEIR_LOG=debug cargo run --release -p weir-sim -- seed 42

## Choices

- **An executor of our own, not turmoil.** The roles reach the outside only through `weir-host`, so no tokio
  runtime has to be imitated, and flash needs timers finer than tokio's millisecond. Turmoil was not tried.
- **Tasks of one process keep their order,** as on the real host, except in the half of the seeds that let them overtake.
- **Each part of a block is a register, and each write a value of its own.** That makes the check of
  linearizability a comparison of pairs instead of a search. It is exact except for reads of zeros.
- **Durability is checked from outside:** all power fails as a client hears of a write, and all copies but one
  are destroyed.
- **Load comes in bursts,** one just before each fault, so a minute of virtual time is cheap.
- **A process for each seed,** so that a hunt outlives an abort or an endless loop.

## What it does not check

- A write left in an abandoned connection may land late where [no gateway could tell](../docs/design/abandoned-writes.md).
- Nothing is limited by CPU or bandwidth. A store is rolled back only in a scenario. Several cells have seeds of
  their own (`--cells`), which leave the nodes alone.
- Except in [crowded cells](#crowded-cells), extents have 16 to 256 slots, so reserves are thinner and padding weighs more than in any real cell.

## Bugs found

The first 2,298 seeds all passed. That said more about the seeds: these came once they forgot destroyed nodes,
overwrote full clusters and trimmed at the end. Seeds are as they were then; each bug has a test.

| Seed | Bug | Test |
|---|---|---|
| | A link took a large frame on a slow network for silence | `a_large_call_that_is_still_crossing_a_slow_network_is_not_taken_for_silence` |
| 1 | A takeover waited for ever, and silently, to rewrite its tail with too few nodes left. Reads hung | `a_volume_is_read_though_too_few_nodes_are_left_to_write_on` |
| 25 | A round of cleaning could fill one extent only, and was skipped if that gained too little. Overwrites hung beside megabytes of garbage | `garbage_that_is_spread_too_thin_for_one_extent_to_pay_for_a_checkpoint_is_still_cleaned` |
| 2693 | Repair after two losses filled the survivors. With the nodes back and empty, no checkpoint fitted, so trims hung. Pieces now move off full nodes | `survivors_that_a_repair_has_filled_are_relieved_when_the_lost_nodes_return_empty` |
| 2116 | New blocks were let in against room returning to large nodes, which lifts no level, and stripes' padding took the rest of the reserve. My first guess, that encoding itself lowered the level, was wrong | `copies_that_await_deletion_on_large_nodes_are_not_taken_for_room_to_grow` |
| 2013 | A two-copy volume grew into the reserves of three-copy ones, whose upkeep then broke the headroom | `a_volume_of_two_copies_does_not_grow_into_the_reserves_of_one_with_three` |
| 2841 | The first write forwarded over a link to a long-restarted owner cost its client the connection | `an_owner_that_restarted_long_ago_costs_an_attachment_no_connection`. The plain URI [loses it again](replaced-tests.md) |
| 5847 | A shared volume held data again after a trim. A forwarded write could outlive its client, and be overtaken at the owner or on the way there | `a_forwarded_write_that_waits_at_the_owner_does_not_land_on_the_trim_of_a_new_connection` |
| 183 | A takeover tried only once to even out its copies. With too few nodes to write on, reads hung beside a node that was up | `a_takeover_with_too_few_nodes_to_write_on_goes_on_when_the_copy_that_it_missed_returns` |

Only 5847 could give a wrong answer. The seeds changed along with its fix, so it is the scenario that shows the cause.
[Its fix](abandoned-writes.md) took two attempts.

## Planted bugs

Each is a patch in `crates/testing/sim/plants`. `scripts/plant` applies them one at a time, and hunts from seed 0.

| Patch | First seed to fail | How |
|---|---|---|
| `early-acknowledgement` | 0 | A stale read |
| `unsynced-journal` | 0 | A read hung |
| `unsynced-destage` | 2 | Too few good pieces were left |
| `unsynced-pieces` | 2 | Too few good pieces were left |
| `unsynced-table` | 5 | Lost data |
| `shortest-copy` | 12 | A stale read |
| `no-lease` | 280 | A stale read. It had passed 400 seeds, until migrating clients left readers behind and leases were made to lapse |
| `blind-adoption` | 2 | A stale read |
| `sibling-repair` | 0 | Pieces share a domain |
| `blind-switch` | 13 | Leaked space |
| `closed-connection` | 0 | An abandoned write landed late |
| `orphans` | 2 | Leaked space |
| `no-ticket` | 2 | A superseded connection wrote. It had passed 400 seeds, until the checker asked for that outright and clients left unused connections behind |
| `no-rivals` | 199 | An abandoned write landed late |

The bugs that were planted since are listed with [unaligned writes](unaligned-writes.md#checks), the [checked counts](gateway-floors.md) and [snapshots](checking-snapshots.md#planted-bugs).
That run was made just as [withdrawals](abandoned-writes.md#lines-that-grew-faster-than-they-moved) were added. Five patches had to be brought up to date first.
Seeds 199 and 280 pass without their patches.

Seven patches were brought up to date after 0.3.0. They ran together with seven that had been updated before and never run, in one debug build with a switch for each fault. All were caught, and each of these seeds passes without its fault.

| Patch | Seed | How |
|---|---|---|
| `no-fence`, `no-ticket` | 2, 1 | A superseded connection wrote |
| `no-rivals`, `no-second-claim` | 2, 41 | An older write was seen |
| `snapshot-straddling-extent` | 1 | A command never ended |
| `snapshot-old-summary` | 6 | A snapshot had older bytes |
| `unsynced-table` | 1 | A read hung |
| `unsynced-journal` | 4 | Too few good pieces were left |
| `early-acknowledgement` | 8 | A node could not be forgotten. Seed 0 used to show a stale read |
| `outages-late-gateway` | 1 | A write waited for the controllers |
| `orphans` | 3 | Leaked space |
| `blind-switch`, `uncounted-move` | 0, 1 | An assertion of the product |

## Hunts so far

Each on the code of its moment, on a machine whose load was two or three times its 32 cores.

| Commit | Seeds | Clean | Failed |
|---|---|---|---|
| | 500 to 2,729 | 2,229 | 2013, since fixed |
| | 2,700 to 4,444 | 1,744 | 2841, since fixed |
| 7811956 | 4,500 to 6,194 | 1,694 | 5847, the reason for rounds |
| With rounds, drains and mass failures | 0 to 367 | 366 | 133 and 179, by the wall clock only |
| With several cells too | 175 to 199, 400 to 2,091 | 1,716 | 183, since fixed |
| 5eb19c2 | 0 to 199, 2,100 to 4,018 | 2,119 | |
| 5eb19c2 | 0 to 182, with `--cells` | 183 | |
| cdee3a7 | 0 to 199, 5,000 to 7,516 | 2,717 | |

Seeds 133 and 179 need 13 s and 15 s of CPU, and were given a tenth of a core. The limit of 120 s is now on CPU time.

The first 40 seeds took 0.74 s of CPU each, with a long tail. A profile had 18% in copying bytes, 17% in the C
library's allocator and 5% in the history checker. The allocator was the only easy part, and is now mimalloc. The
machine was too busy to time the gain.

## 10,000 seeds at 2954a52

Seeds 2,000,000 to 2,009,999: 9,999 were clean. Seed 2005367 got ENOSPC on a nearly full cluster where it expected none. Another volume's
spare extent had taken the room: see [space accounting](space-accounting.md#enospc-beside-free-bytes).

With that fix and the [metadata versions in appends](rollbacks.md), seeds 3,000,000 to 3,005,240 were clean. The machine was too busy to finish the 10,000.

## 100,000 seeds at 552b937

A trial of 2,000 seeds just before found one bug, in seed 4901647. When a round of a node's drain failed, the others
were cancelled. Recovery waited for ever for a cancelled write to end, so the node stayed out until it was restarted.
The test is `a_node_whose_disk_fails_under_several_rounds_of_destaging_serves_again_once_it_works`.

With that fixed, on 28 eight-core VMs:

| Commit | Seeds | Clean | Failed |
|---|---|---|---|
| 552b937 | 5,000,000 to 5,099,999 | 99,990 | 10 |
| c3a90d1, with the fix for 5043815 | 51,202, in 25 ranges from 6,010,000 on | 51,200 | 2 |

No read gave a wrong answer. **Seed 5043815 lost data, and is fixed.** A stripe was being built with a piece on a node
whose drain had just begun. The list of extents showed nothing on the node, so it was wiped. Then the layout was switched to
the stripe, and a second node was destroyed before the repair. `weir node drain --wait` goes by used bytes, which count such
a piece, so it would have waited. A drain now abandons the node's jobs. The test is
`a_stripe_that_is_being_built_as_a_drain_begins_leaves_no_piece_on_the_drained_node`.

These are fixed too:

| Seeds | What happened | Why, and the fix |
|---|---|---|
| 5092628, 5096827, 5097930 | A write to a shared volume took 15 to 82 s after the last fault | It waited behind forwarded writes whose clients had gone. [They are now withdrawn](abandoned-writes.md#lines-that-grew-faster-than-they-moved) |
| 5038555 | A gateway refused a connection, because the volume had 1,024 | Abandoned reads were retried for ever, and kept their seats. They now end |
| 5015657, 5074409, 6273083, 5043509 | With no fault, a full cell of small nodes broke its headroom by 145 to 369 KiB, or refused overwrites | [Four ways to take the reserve and not give it back](space-accounting.md#why-the-reserve-ran-out). The tests are in the scenarios of capacity, and the controller's `tests/reserve.rs` |
| 5009527 | ENOSPC for one block, where status had offered three | [The wait for room ended at a bad moment](space-accounting.md#enospc-beside-free-bytes). The test is `new_blocks_go_on_waiting_while_a_cleaners_output_is_sealed_and_its_victims_are_not_yet_garbage` |
| 5001907 | Killed on the slowest VM | The history checker looked at every write of a block for each answer. It now stops where no earlier one can matter: 8 s of CPU instead of 40, on a busy machine. A test compares it with the full search |
| 6251605 | A read took over 15 s. Given more time, redundancy missed its bound | One node had thousands of reads pending, and repair's reads waited for cache fills in that queue. [They no longer do](repair.md#nothing-else-may-hold-up-a-repair), and with only that changed the seed passes. A client's own read still waits its turn in such a queue |

With the fixes for 5092628, 5038555 and 5001907, seeds 7,400,000 to 7,407,662 were clean: the first 5,000 just before f0d37f2 was rebased, and the rest at afb1a31. The machine
was too busy to finish 15,000, and so few would probably have missed a failure as rare as these.

With the fixes on space, before they were rebased, 14,761 of the seeds 7,000,000 to 7,014,761 were clean. Seed 7009688 was killed at the limit of CPU time, most of
it spent on a long line for range locks. It was slow without those fixes too, and has not been run on later code. The four seeds
that lost their reserve failed just before those fixes, and passed with them. 5009527 no longer replayed, so its fix rests on its trace and its test.

## 100,000 seeds at 56a8218

From 8,000,000, on 32 eight-core VMs. One failed. In 8102189 a trim waited for ever on a full cell: it was told to wait for room on its way, but the only room in prospect was what encoding
might gain, and no stripe could be placed. A trim now borrows the last reserve when nothing is being freed. That seed passes with the fix alone.
An overwrite in that state waited for ever too, and is now [refused](space-accounting.md). The controller's `tests/reserve.rs` has both.

A second hunt, at 66c7337, was cut short after finding 9100441, in which a read waited for ever. By its trace, a claim that a partition had held up was granted a second time, so the
controller named an owner under an epoch that the gateway had never heard of. A gateway that is asked for a later epoch than it has now claims again. That seed passes.

That fix was too narrow, as `scenarios/late_claims.rs` showed. A gateway that had handed the volume over meanwhile did not claim again, so reads still hung. And with no reader, nothing told
it at all, so the volume's open extent was never repaired. It now also claims a volume that it is told to close an extent of, and a pressed cell reminds owners of their volumes with garbage.
Refusing stale claims at the controller would take a number on every attempt, remembered across failovers.

100,000 seeds from 10,000,000 were clean at f675588, which had only the first of those two fixes. So were 100,000 from 11,000,000 at b4160df, which has both.

## 100,000 seeds at 6b81270

100,800 from 16,000,000, on 14 eight-core VMs. One failed: in 16116760 a rebuild missed its bound. Each of one node's jobs took half a second, because an order to limp had been held up, and reached it
after the storm was over. So the test was wrong, and it now cancels such orders. The first attempt waited for that, which an independent check found to start the checks' clocks late.
The twelve fuzz targets ran for ten minutes each on the same commit, and found nothing.

## After snapshots

At 531475d, 10,650 seeds ran: 6,000 plain, 3,000 with snapshots, and 1,650 with snapshots and several cells. One failed, when [a conversion lost its room](changing-policies.md#promised-room-was-not-kept).
With that mended, at 65e08e0, that seed and 7,121 new ones were clean, 3,273 of them with snapshots.

## Harsher seeds

Several planted bugs had come to pass 400 seeds, since other fixes had narrowed the ways to them. So clients now write again what got no answer, amend their own writes,
and fall back from a new connection that stalls. A node can lose power with the gateways just as a write is acknowledged, snapshots that were taken together are read at once,
and half of the migrations refuse late writes. `late-sharer` has taken the place of `unfenced-sharer`: the rule that it undoes also stops what the older patch let through, except on attachments that accept late writes.

At 5349066 each of the 28 patches was caught, by seeds that pass without it. All but two were run in the debug profile. These took longest:

| Patch | First seed to fail | How |
|---|---|---|
| `bare-tail` | 182 | A stale read |
| `no-lease` | 59 | A stale read |
| `snapshot-no-hold` | 54 | Snapshots that were taken together disagreed |
| `late-sharer` | 33 | An abandoned write landed late |
| `no-rivals` | 29 | An abandoned write landed late |

Over 8,000 seeds were run on the way, of which 3,800 had only a part of the faults, or only full cells. None gave a wrong answer or lost data. Eight failed:

| Seeds | What happened | Cause |
|---|---|---|
| 31 with `--snapshots` | An overwrite on a full cell was refused | [An idle extent kept the last reserve](bugs/idle-reserve.md) |
| 82240138 with `--checked` | A trim was refused while nodes came and went | [Short outages added up](bugs/early-refusal.md) |
| 82260164 with `--full` | A trim of a shared block was refused with no fault | [Its floor was too high](bugs/trims-of-shared-blocks.md#their-floor-lay-where-new-data-may-stop) |
| Two with only faults of disks and nodes | A blank disk was never taken, and a takeover waited for one | The end of a drain made the controller forget the node's mounts. [It no longer does](bugs/late-disks.md), as `the_end_of_a_drain_does_not_keep_such_a_node_from_taking_the_blank_disk` shows |
| 82000504, 82100257, and 82140172 with `--checked` | The trial write to a shared volume got no turn | [The trial was wrong](replaced-tests.md) |

## The first sweep of version 10

These seeds were run at 572303e4, on a busy machine.

| Kind | From | Run | Failed |
|---|---|---|---|
| Plain | 7000000 and 7100000 | 464 | 2 |
| `--snapshots` | 7010000 and 7110000 | 206 | 3 |
| `--cells` | 7020000 | 64 | 0 |
| `--checked` | 7030000 | 125 | 0 |
| `--full` | 7040000 | 179 | 0 |

None read wrong bytes, lost data or made the product panic. The five failures had [two causes](bugs/old-store-speaks.md), which cb76739e mends.
They pass with the fix, but other changes had shifted the seeds by then, so the named tests are the evidence. No sweep followed the fix.

Another 98 seeds ran on a working build from just before, and one failed. Two failures are thus left.

| Seed | Shown at | What happened | What is known |
|---|---|---|---|
| 6900022 | 572303e4 | A read got EIO | One copy had rotted, and the extent was salvaged while other nodes counted as lost. Once one was back, a job found every slot, but the next faults kept the extent from being mended. [The nemesis did not count such an absence](lost-slots.md#what-is-left) |
| 58 with `--snapshots` | 5556b1b2 | It ended with "n0 has no spindle" | Two later seeds showed the same, and [its cause](leases-on-nodes.md#what-the-new-faults-found) is mended |

The first, which was 1 seed of 1,136, is beyond the policy: the rotten copy and the lost nodes were more failures than it survives, and blocks then give errors until they are mended. That was judged from its record above, and it was not run again.
Settling before and after all rot would stop rot from meeting takeovers, and a long `rebuild_after` would stop it from meeting repairs. So from the first flipped bit on, the nemesis notes every node that status shows as lost or without a disk.
An I/O error is excused only if those and the harmed nodes exceed the tolerance, and every block must still be read once the faults are over.

## The last sweeps of version 10

These failures were traced after the last change to the product. None read wrong bytes, or lost data within the policy.

| Seed | Shown at | What happened | Verdict |
|---|---|---|---|
| 81170245 with `--snapshots`, 81200255 with `--signed-late` | 16328f8d | A snapshot gave EIO | Each had a rotten piece beside a lost node, which was beyond the policy. Both pass on that commit with [the check of 290f01c6](replaced-tests.md) |
| 81180220 and 83080264 with `--beyond` | 870a5e6e | Blocks under a rotten page gave errors that the check did not excuse | The check is wrong, and has not been changed |
| 81180287 with `--beyond` | 16328f8d | Status named 64 lost blocks of a snapshot, and only 32 gave errors | It [has been mended](bugs/rare-seeds.md) |
| 83020210 with `--snapshots` | 870a5e6e | The recovery of a store waited for one blank node of seven | It [has been mended](bugs/rare-seeds.md) |
| 1035 with `--upgraded` | fe50132f | Two blank nodes of five could not rejoin, and nothing was served | It [has been mended](bugs/rare-seeds.md) |
| 83180090 with `--snapshots` | 870a5e6e | A rejoin succeeded on an old store, which was recovered 0.3 s later. The node was then turned away again | It [has been mended](bugs/rare-seeds.md) |

**The check of `--beyond` forgets deferred blocks.** It takes a page for replaced once a block under it has been written again. In both seeds blocks 288 to 319 were still deferred when the volume was closed, so the older pages were still the map.
The errors were right, and those 32 blocks could be read. The check errs only towards false alarms. To be exact, it would have to read each version's summary.

**Seven recorders were becoming three.** Credit was the first suspect, since it was new, and had no part. During a one-way partition the leader began to change the recorders to n0, n2 and n3.
That change had not ended 5.6 s later, when the store went back. By then n2 had new disks, and n0 and n3 restarted afterwards. Of three recorders, the blank one and one whose disk has gone back could have saved a later change, so the wait is right for that roster.
The nemesis lets these faults overlap because the cell has seven domains. A fix would call off such a change once a better set is at hand, which needs the model first.

**Two rejoins and an inventory waited for each other.** All 45 extents of the refusal had a piece on n1, whose disks had failed for 7 s. Its 102 pieces still counted as faulty, because the disks returned just after the leader began to validate its store again.
Two guesses were wrong: that n1 counted as emptied since an earlier rejoin, and that a `weir disk add` had given up its journal. The known issue first advised `weir node forget`, which a scenario showed to be refused too.
A new term forgets those faults, and so ends the wait, as `--lose-data` does. The scenario read every block after either. A fix would let an inventory clear faults before validation, while it still deletes nothing.

## The sweep of 9ec143b3

Of 4,200 seeds of all kinds, eight failed.

| Seeds | What failed |
|---|---|
| 83240381 with `--snapshots`, 83320239 with `--signed-late` | A gateway found an extent in use below a snapshot's cut, and closed the volume. [A seal had been lost with the store](bugs/seal-lost-with-the-store.md), which could also lose data. It is mended |
| 83260365 | A volume answered no read within 15 s of the last fault |
| 83300212, 83300232 and 83300334 with `--beyond` | More blocks gave errors than the check allows, as in the two seeds where the check was at fault |
| 83310278 with `--nvme` | A node gave up at its start, because its journal belonged to former disks |
| 83320097 with `--signed-late` | A scrub did not end |

## Crowded cells

The other seeds' extents and journals are too small for [the way in which a crowded cell cleans its logs](logs-into-stripes.md), so no fault had raced with that code.
`sweep --crowded` runs the same nemesis and checks on eight nodes of 64 MiB, with extents of 1,024 slots. One volume is overwritten all over, and another takes up room and is only read.
Odd seeds have snapshots. Before each fault, the nemesis keeps up the load for up to 4 s, until a cleaner has opened a long stripe.
Every seed may have crashes, power cuts, lapsed leases and blackouts that destroy nodes. As in other tight cells, writes need not be answered within 15 s of the last fault.

Temporary probes counted the seeds that reached each path, at c099771d. No seed failed.

| Version | Seeds | A fault just after a long stripe was opened | Copies among the victims of a round that takes the log along | A node awaited cleaners | It did so with its journal over half full |
|---|---|---|---|---|---|
| The first, with 32 MiB of flash and no reader | 27 | 25 | 27 | 0 | 0 |
| As committed, seeds 100 to 221 | 122 | 114, with 635 such faults | 122 | 57 | 1 |
| With 16 or 32 MiB of flash, and nodes changed to await cleaners from 300 slots on | 55 | 51 | Not counted | 53 | 37 |

The first version's journals were too small, since a journal gets only 16% of the flash. Half of the seeds now have 160 MiB, and a reader keeps the spindles busy before half of the faults.
**The committed seeds still seldom put off a destage,** which takes a journal that is over half full. The last row covered that once, with a change to the node that was not kept.
The one bug that has been planted for them, `blind-adoption`, gave a stale read in seed 0. In a debug build a seed takes 17 s of CPU time on average, and some take over 2 GB of memory.

## The sweeps after 9ec143b3

The kinds took turns, from seed 84110000 on, without `--crowded`. b4296b2e has the last change to the product, so the goal of 50,000 clean seeds on that build is far from met.

| Build | Seeds | Those that failed |
|---|---|---|
| 9ec143b3 | 3,500 | 84120089, [a lost seal](bugs/seal-lost-with-the-store.md), and 84150132, [a credit of one group](bugs/rare-seeds.md). Both are mended |
| a77f192c | 2,000 | 84200133, a slow scrub, which is mended |
| 4fa8aa29 | 500 | None |
| f59ae17f | 1,100 | 84230073 with `--snapshots`: [kept pieces](../docs/reference/known-issues.md) |
| c099771d | 2,700 | None |
| b4296b2e | 6,400 | 84390271 with `--snapshots`, which also ends with pieces that no record names |

With `--crowded`, 120 more seeds were clean on that code, and 0 failed.
