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

**Cost.** Stripes within a reservation free nothing for others. [That was once the reason for counting slots](watching.md#reservations).

**Left.** Overwrites of an unreserved volume whose stripes have become useless grow too, and may take reserved room.

**Tests.** `a_reserved_volume_that_gives_up_its_stripes_has_room_to_be_written_as_copies` and `a_reservation_that_a_rollback_has_cut_does_not_grow_with_its_volume`.
