# Pieces without a record stayed after a recovery

**How it showed.** Random seed 77002226 at 9ec14322 ended with 112 KiB on one node that the store had no record of. Status named them, and `weir metadata finish-restore` would have deleted them. Nothing was lost.

**A wrong guess.** The seed put in an old store twice, and that was taken for the cause. One recovery is enough.

**Cause.** Three of four recorders were cut off just before the store was lost. The leader ran ahead of them, and by its log must have given out piece identifiers that their copies lacked.
The recovered store had never issued those, and such pieces are kept, because they may belong to a later state.

| Option | Verdict |
|---|---|
| A job waits until its identifiers are saved | No. Repair would stop just when most nodes are away |
| Each term records its identifiers far ahead | No. A store that has gone back unnoticed would then delete the later state's pieces |
| A recovery finishes as a restore does | No. It would also give up the pieces that an unfinished restore keeps |
| **A recovery from a sufficient copy counts the next 2^43 identifiers as issued** | Chosen. Only there is it known that no later state was ever saved |

The record is written together with the recovered state. It is left out after an unfinished restore or a dismissal, since unknown pieces may then be another store's.

**Test.** `what_a_repair_has_built_while_nothing_could_be_saved_is_deleted_after_a_recovery`.

## Without a recovery

A store that goes back by no more than its unsaved changes needs no recovery, and a second recovery claims the same range as the first. Pieces stayed in both cases.

No term can tell those from an ordinary failover, so now every term gives up the pieces that it has no record of. It waits until it is saved, and until every node that has not been forgotten has accepted it.
A node saves the version that comes with an append, so one that has a write of a later state objects. The range ends 2^44 above the term's own identifiers, which leaves out the pieces from another restore.
Nothing is stored for this. It does not apply after an unfinished restore or a dismissal, nor in a cell without recorders.

So such pieces still stay while a dead node has not been forgotten, and status names them. A quorum's word would have deleted them sooner, but also in a cell whose store has gone back unnoticed.

**Tests.** `what_a_repair_has_built_between_two_recoveries_is_deleted` and `what_a_repair_has_built_is_deleted_if_the_store_goes_back_only_to_what_was_saved`.
