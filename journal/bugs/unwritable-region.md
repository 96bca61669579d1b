# A spindle with an unwritable part stopped its whole node (R6)

**How it showed.** An independent review made 32 MiB of a spindle refuse writes. The spindle stayed active, its node silently took no new data, and writes hung during another node's maintenance.

**The cause.** The check after a failure wrote the table and one random page, but not the place that had failed. So it passed at once, the same destage failed again, and its slots filled the journal.

**The fix.** The device remembers the write that made it fail, and each check reads those pages and writes them again, first with the last byte of each changed, and then as they were. Until that succeeds the spindle counts as read-only, so its pieces are moved.
It leaves out every page that holds a part of a destaged slot.

**The test.** `a_spindle_with_a_part_that_takes_no_writes_stays_out_of_service_until_that_part_does`.

**The cost.** One page that never takes a write now costs the whole spindle. After a restart of the node it is used until it meets that page again.

**What failed.** Writing the pages back unchanged passed on the review's disk, which accepts a write that changes nothing. Resting a spindle after twenty failures needs a rule for when to trust it again, and would rest a good disk after a passing fault.

**An independent review** found that the first fix could damage a durable slot. The check also wrote the page in which the last destaged slot ends, and counted on the journal's copy of that slot.
If the flash died and the power then failed during a check, the page was torn, whether or not the write changed it. Such pages are now left out, and
`a_power_cut_during_the_check_of_a_spindle_costs_no_destaged_slot_although_the_flash_has_died` shows it. So a bad part that lies only in such a page is not noticed by the check.
