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

**What is left.** A store that goes back by no more than its unsaved changes needs no recovery. Such pieces then stay, and status names them.

**Test.** `what_a_repair_has_built_while_nothing_could_be_saved_is_deleted_after_a_recovery`.
