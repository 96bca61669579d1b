# While a volume was being arranged, its writes stopped for up to 18 s (G11)

**Found by** an independent test of ageing cells at 4c34823a.

**The cause.** The task that cleans and arranges also takes the checkpoints, and writes wait for one when changed pages fill the map's memory. Each kind of round looked for a due checkpoint at a few places of its own.
Between two of them, arranging waited for up to 4,096 seeks that give way to clients' reads. Sorting, the cleaner's reads and writes, and the wait for a turn to compact had the same gap.

**The fix.** `Checkpointer::keep_up_during` takes due checkpoints beside the whole step, whatever that waits for. The loop that did so for one of the waits is gone.
A checkpoint could already begin at any wait of a round, since a round has several parts at once. The rounds still wait for a due checkpoint themselves, which bounds the pages that they change.

**An option that was rejected** was to take the checkpoint inside `unless_cut`. The round's future would not be polled meanwhile, and it may be reading a page that clients are waiting for.

**The test** is `writes_that_need_a_checkpoint_do_not_wait_for_the_reads_of_arranging`. Without the fix a write waited 3.5 s of virtual time.

**The cost.** Checkpoints come when they are due, so a long round sees more of them.
