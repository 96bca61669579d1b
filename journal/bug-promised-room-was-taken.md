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
