# A snapshot forgot its last writes when the map's memory was short

**How it showed.** In the first 300 seeds of `--tiny-blocks`, at 5bb3ce7b, seed 7100279 read a block of a snapshot as zeros, and later with its data. Four others failed because the new load took no refusal of a schedule for lack of room, which it now does.

**The cause.** A block that is written just before a cut may be deferred, so that the checkpoint has it beside its leaf. The snapshot's owner enters it when it reads the leaf, which has then changed and cannot be evicted.
When memory was short, the gateway asked the volumes with changed pages for checkpoints, snapshots too. One then began beside a merge, took the leaf off the list of changed pages, and failed at the snapshot's closed log.
The volume closes at that error, but only once the merge has ended, which took 87 ms. Meanwhile the leaf was evicted, and read again without the block. A merge that had asked for it then would have dropped it for good.

**The wrong guess** was the checkpoint that a volume takes without controllers. That can reach a snapshot too, but it closes the volume at once.

**The fix.** A snapshot begins no checkpoint, whoever asks. And any volume closes in the very step in which its pages fail to be stored.

**The test.** With the first rule, that seed passes at that commit, and its snapshot begins no checkpoint. Later commits shift the seed. A scenario with a small cache and no controllers did not reach the bug, so the beginning of a checkpoint asserts the rule. Without the fix, seed 0 of `clusters_with_tiny_blocks_holds_and_schedules_keep_every_promise` fails at that assertion.

## Release 0.3.1 does not have this bug

That comes from reading its code at 1f80aa91, and was not run. A snapshot there can begin a checkpoint, but gives no wrong answer, so users need do nothing.

- It has no cleaner's task, which is what answers a request for a checkpoint beside other work. It replays no record, so leaving takes none either.
- That leaves `Volume::tick`, which starts one in a task of its own while the controllers are away and memory is short.
- The checkpoint's image pins the changed leaves until the append has failed, and that task closes the volume in the same step. So no leaf is evicted in between.
- A volume with an unfinished checkpoint hands no pages to its next owner.

The snapshot's readers then wait until a controller is back to open it again.
