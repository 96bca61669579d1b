# An outage of ten seconds threw the journal away (L4)

**How it showed.** An independent review filled the file system under nodes with two flash devices for 15 s, or failed all their disks for as long.
Every disk kept what it had synced, and yet acknowledged writes were lost, in up to 20 of 20 seeds.

**The cause.** After ten failed checks the journal moved to the spare device, whatever it held, and even if its own device worked again by then.
A fault that all copies' nodes shared therefore destroyed all copies.

**The fix.** `store/move_journal.rs` has two ways to leave a journal. An operator who removes or replaces its device gives it up. Otherwise it moves only if, under the
commit lock, it holds no slot, every record is in its table, and the reason to move still stands. Pieces whose slots cannot be read are listed as short, so the
controller rebuilds and deletes them, which empties the journal. Adding flash at another path no longer gives up a failed journal either.

**The tests.** The scenarios in `flash_outage.rs`, and `flash_that_is_added_beside_a_late_or_failed_journal_does_not_cost_its_slots`.
`the_journal_moves_to_other_flash_when_its_own_dies` asserted the loss, and now asserts that the journal stays until its piece is deleted.

**The cost.** A node whose journal has died takes no appends until those pieces have been rebuilt, where it used to after 10 s. If the flash can be read but not written,
slots that share a page with a destaged one cannot leave it, and the node waits for `weir disk remove`. Status says that it takes no new data. No format or protocol changed.

**What was not done.** Copying the slots to the spare would end that wait, but needs a second way to start a journal, which must itself survive a crash.

**An independent review** read the move for a device that recovers meanwhile, for a start on the old journal alone, and for the check of a spindle whose journal has died. Only the last [did harm](unwritable-region.md).
