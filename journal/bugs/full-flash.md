# Flash on a full file system

An independent test of the nodes' disks at 4c34823a filled the file system beneath a sparse flash file. If it had the journal, the node became `lost`, all on its good spindle was rebuilt, and the flash was listed as `active`.
If it had only the copy of the metadata, it failed and recovered 5,000 to 7,000 times a second in an idle cell, and the node logged 2 MB a second.

## The cause

"Full" was a condition of its own, which meant trouble for the whole node. A spindle escaped it only because the error's kind was lost on the way.
And the check of flash wrote only pages that had their room already, so it passed. The recorder then at once repeated the write that had failed.

## The fix

That condition is gone: a full disk is one that can be read but not written. The check of flash repeats a failed write in the cache's region, as that of a spindle does.
A disk that passes its checks and still fails 50 times in a second is out of service for 10 s, whatever the cause.

The tests are `flash_on_a_full_file_system_fails_alone_until_there_is_room` and `full_flash_with_the_copy_stays_failed`.

## What it cost

A write of the cache that finds no room now takes the journal on the same device out of service too, although that may have all its pages.
