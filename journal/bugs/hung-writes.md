# Flash whose writes hung stayed in service (R7)

**How it showed.** An independent review froze the file system under a node's flash. It still answered reads, so it stayed active, every commit on that node waited, and repair missed its bound.
Flash that hung altogether was failed, but its journal never moved to the spare.

**The causes.** The watchdog had one count of completed requests, which the reads kept rising. And the journal moved after ten failed checks, but the first check of a hung device never ends.

**The fix.** Reads and writes are counted apart, and a device fails if either kind has waited for 30 s with none completed. The journal's move has a task of its own, which goes by the time
since the failure. It moves only a journal that [holds nothing](flash-outage.md).

**The tests.** `flash_whose_writes_hang_fails_although_it_answers_reads` and `the_journal_moves_to_other_flash_when_its_own_hangs`.

**The cost.** A device that takes over 30 s for a sync is now failed even if it serves reads meanwhile. It is used again once the sync ends. Until the hang is noticed, that node still holds up what is sent to it.

**An independent review** looked for a write of a stopped store that could land after those of the next, and found that the device stays failed until it has ended.
