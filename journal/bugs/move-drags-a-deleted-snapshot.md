# A move dragged a deleted snapshot along

**Who found it.** An independent test of this round's fixes to moves. No release has it.

**How it showed.** A volume of 8 MiB shared a deleted snapshot of 400 MiB with a clone. Its move copied all of that first, filled the other cell, and failed. A guest there got ENOSPC during a drain.
A clone that had overwritten all of a damaged, deleted template could not be moved at all.

**The cause.** To [keep clones sharing](moves-take-more-room.md#a-template-for-each-clone), a deleted snapshot was lent whatever the volume still used of it, and even if it had lost blocks. The check for room counted only the used part.

**The fix.** A move names a deleted snapshot as its template only if that is known to be whole, and the volume still uses three quarters of it. The check for room then counts all of it. Otherwise the volume is copied by itself, as in 0.4.0.

**The cost.** Clones that have each replaced over a quarter of a deleted template no longer share it after their moves. A cell that has room for the volume, but not for the rest of its template, refuses it.

**The test** is `a_clone_that_has_overwritten_a_deleted_snapshot_moves_without_it`. `a_whole_clone_moves_although_its_template_has_lost_blocks` has the damaged template.
