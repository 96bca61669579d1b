# Moves between cells
<!-- Volumes: moving a volume that has no client to another cell, and draining a cell -->

A volume could use only its own cell's space, so a cell that filled up could not be relieved, and none could be retired. The recipe lost snapshots, settings and the sharing of clones.
A move uses the [one copy](mirrors.md#one-copy) of mirrors for each snapshot in turn, and last for a snapshot of the closed volume.

## Who decides

| Question | Chosen | Rejected |
|---|---|---|
| Where the state is | In the two cells. The directory looks at one and then at the other, and asks for the step that follows | In the directory, whose store may be empty or old, and is relearnt from the cells |
| The point of no return | The source's `Departed`, which names one attempt of the target | The directory's record, for the same reason |
| When the source deletes | After the directory has found the name in the target | At the arrival, which leaves the name free for a moment |
| Clients | None from the order on | Reopening during the first copies. That is the better design for large volumes, and the first half of a live move |
| The volume's identifier | A new one, since it contains the cell | A table of forwardings in every cell |
| A template | One closed volume for each template and cell, found by identity, and deleted after its last clone | Flattening each clone |
| Relief | Status proposes a move | Moving unasked, since a moving volume cannot start its VM |

The source closes the volume (`Closing`), takes its last snapshot and describes it all (`Offered`). The target copies into a closed volume with a name of its own (`Copying`, `Whole`).
The source gives up (`Departed`), the target takes the name and opens (`Arrived`), the source deletes, and the target forgets.
From its departure on, the source holds lookups of the name instead of refusing them, and the directory names the target as soon as it has seen the arrival. A gateway whose cell denies a name asks the directory once more.
Without all three, a client that came in the last step was told that the volume is closed, or that there is none.
The last snapshot is exempt from the checks for room, since the cell may be full.

## Restored stores

A restored source is `Unsure`, and reopens only when the target has nothing of the move. The directory does not compare a restored cell's names while a move from or to it is under way.
The simulator found the need for the second, and that a name which both cells have for a moment must not count as disputed.
A restored target forgets a move that had not arrived. If the source has deleted the volume by then, it is among that cell's deleted ones, and a whole copy stays as `arriving-…`.

The first design reopened a departed volume as soon as the target had nothing of the move. But the target may have served it, taken writes, and then been restored, while the source was down and could not delete.
The source then served old bytes without a word. The model had not asked for that. It does now, and a volume that is reopened after its departure waits for `weir volume accept-loss`.

[The model](../crates/testing/model/src/moves.rs) has two directories with late looks and steps, and two restores. Each of its nine planted flaws lets two cells serve the volume, lets one serve a stale copy, or puts a volume in doubt for nothing.
[The scenarios](../crates/testing/sim/tests/scenarios/moves) kill each party every 83 ms of a move, and restore each store at each stage to each earlier one. `weir-sim seed N --moves` adds guests that race with it, rollbacks and shared volumes.

## What tests by somebody else found

None of these needed a fault. The seeds had checked data, and had repeated every command and read that was refused.

- **A deletion that met the last steps said that it had deleted a volume which lived on.** The directory recorded it for the old cell, which then no longer had the name. A forced rename said that there was no such volume.
  The directory now refuses both once the copy is whole, and lets no volume depart while one is on its way.
- **So did a deletion by the old identifier,** which took the volume for one that had been deleted already. A volume now keeps its former identifiers, and the deletion fails.
- **After a purge of the moved volume, an undeletion brought back the bytes from before the move.** The old copy now has a name of its own.
- Lists showed the name twice for a moment.

## A volume that has moved is not deleted

A deletion by identifier counts as done if that volume is no longer in its cell. After a move that was false. The volume now remembers its former identifiers, and its old cell remembers that it has left. [It took three tries](bugs/moved-taken-for-deleted.md).

What a copy may build on, and what goes with a volume, has [an entry of its own](copies-as-good.md).

## What remains

- A volume with a running guest does not move.
- A backup's base does not move, so the next backup reads the whole volume.
- A mirrored volume does not move.
- Cinder goes on showing a moved volume in its old pool. Its driver finds volumes by name, so only the scheduler's choice for a clone is affected.
- An emptied cell keeps its number, and the directory still needs its controllers.
- The tenant's quota counts the volume twice between the arrival and the deletion, and the copy's snapshots not at all before that.
