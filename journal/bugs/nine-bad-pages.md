# Nine bad pages that held nothing cost a whole spindle

An independent test of unreadable sectors at ab93cc0d spoiled 36 KiB behind the end of a spindle's table. At the next start the disk was unusable, and reads waited for the other copy, which was away. With eight pages all was read.

## The cause

A start searches 1 MiB beyond a table's last frame, and took more than eight bad pages in one read for a dead device. The same limit held for each segment of a journal.

## The fix

The limit is gone. A sector counts as bad only while the device answers other reads, so a dead device is already told apart. A read of which no page at all is left is still an error.
The test is `many_bad_pages_behind_a_table_cost_no_piece`. The fix costs nothing, since all those sectors were tried before they were counted.
