# Overwrites hung on a full cell, and what could not be placed was never refused (H4, and part of H5)

**How it showed.** An independent review overwrote a full cell while a node was in maintenance, and got no answer until it was back. In small cells that happened with no fault at all.
Trims hung after two of four nodes were lost, or when a repair had taken all the room, and so did writes when too few nodes had flash.

| Cause | Fix |
|---|---|
| An absent node confirms no deletion, so every overwrite of a block on it lowered the level | The headroom counts that room as free, as it counts the node's other free room, and as a new controller would. Nothing is placed in it before the node has confirmed |
| New blocks were admitted against the garbage of snapshots, which is not squeezed while it is degraded | It does not count while anything is degraded, and [never for the room that overwrites need](snapshot-freezes-garbage.md) |
| Several volumes each moved a part of a victim, which takes room and frees none | A cleaner says how large its first victim is, and gets the last reserve only if that and a checkpoint fit. Where room is short it begins no victim that does not fit whole. After a refusal it tries smaller ones |
| A checkpoint of two slots got 16 or 32 from the last reserve, and its volume kept the rest | It gets what is waiting, and two more |
| In a small cell the last reserve was less than one extent | It is at least a largest extent and a checkpoint, as far as the GC reserve goes |
| Only admission refused anything, and it refused no trim | `space/refusals.rs` gives up once logs have asked in vain for a minute without progress, whatever the reason. Their clients get ENOSPC, status says so, and it offers no space |

It is 10 s if there is no room even to clean, and nothing is under way. The time begins only when the store is trusted, repair waits for no mass failure, and no node is suspect, apart from those in maintenance. A write that had been sent is refused only once its extent has been sealed without it.

**The tests.** Those in `full_cells.rs` now demand that each overwrite is carried out. The review's trial fix had only the last row, and with the first two as well, 27 of their 168 seeds without a fault
ended in ENOSPC. Three in `endless_waits.rs` have the refusals. `weir-sim --full` runs random full cells with snapshots, clones and a node in maintenance, and its clients never give up.

**The cost.** A trim gets ENOSPC if too few failure domains take writes. It also did when repair had taken all the room, which is [mended](repair-takes-all-room.md). `Opened` has a new variant, so those refusals begin at `weir upgrade finish`.
When an absent node returns, a rebuild can use its written-off room only once it has deleted the pieces. Progress is still argued and not proved, but a mistake now ends in a refusal.

**An independent review** found that writes and trims got ENOSPC 10 s after the nodes of a mass failure counted as lost, while repair and admission still expected them back. They now wait with those, for up to six times `rebuild_after`.
It had writes refused in flight in 77 seeds, around cuts, pauses, failovers and blackouts, and none appeared later. In the 43 other seeds a new leader could save nothing, and the writes waited until the nodes were back, which has been [mended since](refusals-without-witnesses.md) (P21).
Redundancy returned in all of 8 seeds in which the largest node died just as an absent one returned to a full cell.
The guests of random seeds took the refusal of a trim for a bug, even with two of four nodes destroyed. They now accept it while nodes that were destroyed leave fewer failure domains than the volume has copies.
At first they excused it throughout the faults, whether or not anything had been lost, which an independent review found too lenient.

## Why a refusal can take over a minute

The minute runs from the last progress, as the promise says. Progress is a level higher than any since the wait began, or a cleaner's extent within two minutes of that, or an extent for a writer of the same kind.
So a wait is prolonged only while room is being made. A fixed limit would give ENOSPC to an overwrite that is about to fit, and its guest would stay paused until an operator resumed it.

## One log was passed over for good

An independent review at d50c1057 objected that room being made does not show that a given log gets any. Room went to whichever log asked first, and that put off everybody's refusal.
`a_log_gets_its_turn_although_another_always_asks_first_when_room_comes_back` showed it on the controller's state: one log was neither served nor refused for 90 s. It has not been seen with real gateways, whose order of asking varies.

A log now stands back while there is room for one that has waited 20 s longer. That costs it the time until the other asks again, which is 80 ms, or a second if that one has gone.
A strict queue would let many logs that have waited together go on only one by one. A limit for each log would refuse overwrites that fit.

## Trims with two nodes left of ten

[An audit](../promise-check.md) had trims refused while eight of ten nodes took no writes, although the volume had 2 copies. The simulator shows the same, and status then says that too few nodes can save a change.
An extent that the recorders have not saved would be lost with the store, and the trim with it. That is the stated limit on recorders.
The test is `a_trim_that_has_nodes_for_its_copies_is_refused_while_too_few_can_record_its_extent`.
