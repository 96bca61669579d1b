# A spindle that went back with no error counted as whole

**Who found it.** It was admitted with [an earlier fix](returning-disks.md#what-remains), and an independent test at 7384e329 showed it on real processes.

**How it showed.** An earlier image was put over a spindle of a running node. Its pieces counted as copies until a read or a scrub met them, so the next failure could have lost data. No wrong byte was served.

**The cause.** The node read the label every 5 s, which an old image has too. It looked for the landmark, which is the last frame of the spindle's table, only after a failure.

**The fix.** It now reads a landmark every 5 s as well. That is the one which was the latest a turn ago, since a busy node adds to the table after the spindle has gone back.
If it is missing, the node reads the last slot of each of the spindle's pieces, which reports those that are damaged, and writes the table afresh.

To fail the device, and let the check of a failed disk do the rest, was the other option. But that trusts a table with a newer landmark, and a rotten frame would take a sound disk out of service.

**The cost** is one more read of 4 KiB from each spindle every 5 s.

**What is left** is [a loss of only the last seconds, and flash](../what-cannot-be-fixed.md#a-disk-that-changes-with-no-error).

**The test** is `the_pieces_that_a_spindle_loses_by_going_back_with_no_error_are_reported_before_anybody_reads_them`.
