# One verdict on a store, a backup and a copy
<!-- Control and operation: one verdict on a store, a backup and a copy -->

Five bugs came from two functions that each guessed at a store's past from its present fields. `controller/verdict` now has the only decision, as a pure function of three things: the store's unfinished restore, the copy's, and whether an unheard node could know more.

The formats had to stay. It turned out that the history of terms already records each restore, with the backup's version and a nonce, and that every copy carries that history. So "was this backup taken before that restore?" and "does the copy know of this restore?" can be read and need not be guessed.

| Option | Outcome |
|---|---|
| A whole copy always wins | Safe, but one could no longer try one backup after another |
| A flag on `restore` for another try | The clearest, but it needs a field in the store |
| A restore during a chosen trial, of a backup from before that trial, is the operator's word | Chosen |

Where the trial was never chosen, and the backup is later than the one that the cell went on from, each has something that the other lacks. The cell then waits, and says how to keep either. Another try also needs enough recorders now, since a stale copy may not know that the restore has been finished.

[A test](../crates/roles/decisions/src/verdict/tests.rs) follows every history of seven steps, of writes, backups, moves, an upgrade, finishes, and lost stores with clocks that are right or behind. It knows which writes each state holds. It checks the verdict, and not the gathering of its facts, which the scenarios do.
