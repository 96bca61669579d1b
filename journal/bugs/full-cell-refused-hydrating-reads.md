# In a full cell, a hydrating guest's reads got ENOSPC

**Found by** an independent test of backups at 7384e329.

**How it showed.** A guest read in order, 64 KiB at a time, and 469 of its 1,024 reads failed.

**The cause.** Only reads that were waiting when a supply came got its blocks. The next read of that chunk waited for the supply to be logged, and was given the log's refusal.

**The fix.** The owner keeps a chunk's blocks at hand for as long as their supply lasts, and any read takes them. That costs no memory, since the supply holds them anyway.

**Test.** `a_cell_that_has_no_room_for_the_source_still_serves_all_of_it` now also reads in small steps.
