# Commands took room that had been promised

**Found.** An independent test of repair and space at 4c34823a found all but the last of these. A later test of the data path found that one. None takes a fault.

| The command | What followed | What its check left out |
|---|---|---|
| A drain of a node or a spindle | Every overwrite was refused, a reserved volume got ENOSPC at 92 of 120 MiB, or a conversion never ended | All but the headroom and shared trims |
| A drain beside two nodes in maintenance | Writes stopped in a nearly empty cell | That those nodes take no pieces |
| `volume undelete` | Another reserved volume got ENOSPC at 12 of 120 MiB | It had no check |
| A third copy | The same, at 99 MiB | That an unused reservation grows by half |
| Deleting a striped template, whose clone has no stripe | A reserved volume got ENOSPC | The conversion that this begins stopped only at the floor for overwrites |

**Cause.** Each check added up its own choice of the promises.

**Fix.** `Level::promised_bytes` is the one sum. The floors for new data, drains, cuts, clones and conversions are derived from it. A drain is judged with the reserves of the cell that it would leave,
since those of the present cell could refuse the drain of a large node in an empty one. It shares the count of domains that take writes with maintenance.

An undeletion that lacks the room drops the volume's own reservation, and says so. Refusing it was the other option, but the data could then expire while the operator looks for room.
A deletion is never refused either, so its conversion waits, and status says so.

**What failed.** Raising the conversions' floor did nothing at first. Floors were applied only in a tight cell, and one with much reserved room is not tight. A conversion that grows now always has its floor.

**Cost.** More drains are refused, and more take a dry run. After a loss, reservations go before a conversion that was accepted earlier.

**Left.** `weir plan --retire` still predicts a refusal from the headroom alone. Narrowing keeps only the floor for overwrites, since it is a repair.

**Tests.** `scenarios/space/promised_room.rs`.

## Reservations that grew without asking

**Found.** An independent test of the operator's tools at 1809a7e9 found the first two, and one of room at f44b16f3 the third. Each ended with ENOSPC on a wholly reserved volume.

1. A reserved volume was striped, others filled the cell, and its guest trimmed it.
2. Drains made its stripe useless, and its guest overwrote it. The 16 MiB that had taken 24 MiB as stripes took 48 MiB as copies.
3. It was rolled back to a smaller size, others filled the cell, and it was grown again.

**Cause.** What a volume uses and what is kept for it could add up to more than had been admitted. Its use was counted in slots, so a striped slot stood for the room of three copies.
And the stored reservation outlived a rollback, and was only read as no larger than the volume.

**Fix.** The account is in raw bytes: a reservation is worth its size as copies, less what the volume's live data takes. No trim, rewrite, encoding or rollback changes the sum, so none has to ask.
Every change of size passes through `resize`, which never enlarges a reservation. Refusing the growth was the other option, but a volume that was never rolled back does not get more by growing either.

**Cost.** Stripes within a reservation free nothing for others. [That was once the reason for counting slots](../watching.md#reservations).

**Test.** `a_reservation_that_a_rollback_has_cut_does_not_grow_with_its_volume`. The account in raw bytes has been replaced, as follows.

## An upgrade took the room of a cell with striped reservations

**Found.** An independent test of the disks filled seven reserved volumes under 4c34823a, in a cell with room to spare. With the fix above, a thin volume got ENOSPC as soon as the cell was upgraded.

**Cause.** That fix kept the room of three copies for data that took half as much, and kept it for good.

**Fix.** Use is counted in slots again, and the two cases have fixes of their own. After a trim, the room that came back holds the same blocks as stripes, so a reserved write waits for the encoder for up to a minute.
A policy that takes more for cold data is refused while that volume has unused reserved room and nothing is free. The case of the drain is the next section.

**An option not taken.** The larger account could have applied only while it fits. But filling the cell would then switch it off, and telling old reservations from new ones needs a new field.

**Cost.** Such rewrites go at the encoder's pace, as overwrites of stripes in a full cell do.

**Tests.** `a_reservation_that_stripes_have_used_up_keeps_no_room_for_their_copies`, and the one after it.

## Overwrites of useless stripes

**Found.** It was what was left of the second case above. Another volume's overwrites took the reserved room in the same way.

**Cause.** Once the nodes are so unequal that a stripe holds no more than copies, nothing is encoded. An overwrite of an old stripe then doubles its size, and overwrites are never refused for the sake of a promise.

**Fix.** That growth is a promise too, in `space/promises.rs`. A drain is judged with the stripes that would be useless after it.

**An option not taken.** Converting those stripes would need no account, but every lost node that tips the balance would have the whole cell rewritten.

**Cost.** Such a cell offers less, by up to the raw size of its stripes. That includes a cell that 0.3.0 has left so, as soon as it is upgraded.

**Counted twice.** A stripe counted whole until it had been cleaned, so an overwritten block counted as its new copies and as a promise too. An independent test of the fixes to room at 136461a5 overwrote a quarter of such a volume, and then got 31 MiB of the 53 that had been offered.
From version 12 on, an owner reports with its garbage how much of that growth lies behind it, going by what is certain to be dead in each stripe. `overwrites_of_useless_stripes_take_no_room_that_was_offered` shows it.
A bound from the last checkpoint would have needed no report, but counts plain bytes, and so says nothing about data that compresses.

**Tests.** `overwrites_of_stripes_that_a_drain_has_made_useless_have_their_room_and_leave_what_is_reserved`, and the one after it.

## A flattening that was accepted and never ended

**Found.** Seed 1 of `--signed-late` at fd251637 showed it, and it was then stated as a limit.

**Cause.** The command checked for room, and kept none. Guests or a second flattening took it.

**Fix.** What a flattening has yet to copy is a promise, derived from the volume's record. Its gateway asks for extents even where new blocks are refused, and gets them down to what is promised to others.

**Cost.** Other volumes' new blocks are refused that much sooner. A gateway of an earlier release does not ask, so its flattening waits as before.

**Left.** A loss can take the room. Going on would then take the room of overwrites or the headroom, so it waits.

**Tests.** `a_flattening_that_was_accepted_ends_although_another_volume_fills_the_cell`. It passed with a first version that still gave no extent below the floor for new data, which `a_flattening_gets_its_room_and_little_more_while_new_blocks_are_refused` shows.

## More copies took the room of a flattening

An independent test of the fixes to room at 136461a5 gave a third copy to a clone that was being flattened. Once the cell had filled, neither the flattening nor the conversion ended.
The check of a policy counted the growth of a reservation, but not that of a flattening. It now counts whichever is promised. The test is `a_clone_that_is_being_flattened_gets_a_third_copy_only_if_that_has_room_too`.

## Runs after these fixes

- `--promised-room` passed 522 seeds of 522, from 2000, 3040 and 4000 on. Half of the last 357 could order flattenings. `--full` passed 72 of 72, from 5000 on.
- `scripts/aged-main-job` filled its cell with no cap, once, with a test build. It was stopped after the fill, since the machine was too busy to judge latency.
- The scripts of the independent tests of room passed, with their triggers and without.
