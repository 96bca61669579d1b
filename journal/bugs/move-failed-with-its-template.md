# A move failed whenever the copy of its template did

**How it showed.** An independent test of the fixes at e888aaf1 found that a whole clone could not be moved if [its deleted template had lost blocks](move-drags-a-deleted-snapshot.md). A check before the move mended that case. By reading, the same remained for a template that has not been deleted, or whose damage shows only when it is read.

**The cause.** The other cell took the failure of the template's copy for that of the move.

**The fix.** The move then borrows no template any more, and copies its volume by itself. It still fails if the template's copy has found no room, or has been cancelled.

**What it costs.** Each clone tries the template first. What has been copied of that takes room until no move is under way.

**The test** is `a_whole_clone_moves_although_its_template_has_lost_blocks`.
