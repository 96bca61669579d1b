# A deletion took what had moved for gone

**How it showed.** A deletion by identifier succeeds if that volume or snapshot is gone, so that it can be repeated. A move gives new identifiers. After [two earlier fixes](../moves.md#what-tests-by-somebody-else-found), an independent tester still found these:

| Request with an identifier from before the move | Answer | Truth |
|---|---|---|
| Delete a snapshot | Done | It lived on in the other cell |
| Purge a volume that had been deleted since | Done | It was still kept, and could be brought back |
| Delete a volume that had moved 17 times | Done | It lived on, and remembered only 16 identifiers |
| Repeat the deletion of any volume while an unrelated cell is down | Unavailable | It was gone |

A purge also left the copy that the move had kept in the old cell.

**The cause.** The old cell forgot what had left it. So the command guessed from its absence, and searched other cells for evidence against the guess.

**The fix.** The old cell records the identifiers of the volume and its snapshots, in the step that deletes them. A deletion that finds nothing asks that cell, and only for one that has left does it search the others.
A volume keeps all its former identifiers, and is refused its 4,097th move. A purge goes on to the old copies, and says so if one of their cells does not answer.

| Rejected | Why |
|---|---|
| Former identifiers in each snapshot too | Every repeated deletion would still need every cell |
| A record in the directory | Its store may be empty or old |
| Refusing every identifier that has left | A deletion could not be repeated after the moved volume had really gone |
| Purging the old copies before the deletion | A deletion that is then refused would have changed something |

**The cost.** Each move leaves one small record in the old cell for good. A deletion that finds nothing goes through those records.

**The tests** are in [`moves/contents.rs`](../../crates/testing/sim/tests/scenarios/moves/contents.rs).
