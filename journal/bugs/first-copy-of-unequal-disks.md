# A mirror of a small and a large disk never got its first copy (J7)

**How it showed.** A review of 7384e329 suspected it, and an independent test of mirrors showed it over a slow link. The large disk's copy began again every hour.

**The cause.** The small disk's shipment was forgotten an hour after its end, and its round then failed.

**The fix.** No timer forgets a shipment that a round, a move or an unfinished volume still names (`may_forget`). A failed restore therefore also stays in the list, with its reason, until its volume is deleted.

**Cost.** A copy that is over an hour old is looked for among all mirrors at each visit.

**Test.** `a_round_keeps_the_copy_of_a_small_disk_while_a_large_one_takes_over_an_hour`, which fails without the fix. The tester's script takes 65 minutes, and I did not run it.
