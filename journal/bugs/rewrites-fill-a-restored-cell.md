# The conversion of old data filled a cell whose restore was unfinished

**Who found it.** An independent test of upgrades at 7384e329.

**How it showed.** A half-full cell went on from a backup of its metadata, and its upgrade was finished. Within ten seconds it used 926 of its 1,024 MiB, and refused every write.

**The cause.** Until a restore is finished, the pieces from before it are kept. Narrowing, encoding and refits ask about that, and the conversion of old extents into runs did not.

**The fix.** No old extent becomes due while its pieces must be kept, so the conversion waits for `weir metadata finish-restore`. The test is `old_data_is_not_converted_into_the_room_that_is_on_offer`, which was not run without the fix.

## What is open

Merges and flushes of kept extents still take room and give none back, and by reading so does their encryption. `merges_take_no_room_that_is_on_offer` is expected to fail.
The fix for the kind would refuse such an output as it is opened. It was not tried, since the planner must then learn to leave those sources out, or one of them would hold up every later flush.
