# The conversion of old data filled a cell whose restore was unfinished

**Who found it.** An independent test of upgrades at 7384e329.

**How it showed.** A half-full cell went on from a backup of its metadata, and its upgrade was finished. Within ten seconds it used 926 of its 1,024 MiB, and refused every write.

**The cause.** Until a restore is finished, the pieces from before it are kept. Narrowing, encoding and refits ask about that, and the conversion of old extents into runs did not.

**The fix.** No old extent becomes due while its pieces must be kept, so the conversion waits for `weir metadata finish-restore`. The test is `old_data_is_not_converted_into_the_room_that_is_on_offer`, which was not run without the fix.

## Merges and flushes

They took room and gave none back in the same way, and so did encryption. The garbage of kept extents also counted as sure to come back.

**The fix.** With its news of space, the controller tells owners below which piece everything is kept. An owner pins those extents, as it does one that it cannot read, so they are neither sources nor garbage. The controller asks for no flush or encryption of them.
`merges_take_no_room_that_is_on_offer` shows it.

**An option not taken.** Refusing such an output as it is opened needs no new field. But the planner would ask for the same merge again and again, and never get to the younger extents that do free room.

**The cost.** The field is of version 12. Overwritten blocks of kept extents take their room twice until the restore is finished, as they did before.
