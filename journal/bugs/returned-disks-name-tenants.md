# A returned disk names tenants

**How it showed.** An independent test of an operator's chores at 7384e329 drained and removed a node's flash, and then found the names of a tenant and its volume on it, in the clear. No guest's bytes and no keys were there.

**The cause.** A recorder's copy of the metadata has those names. When the copy moves, only its two heads are erased. That is all of a very small copy, so a nearly unused cell showed nothing. The pages of a larger one stayed, and so did those of earlier copies and drafts.

**The fix.** Once the removal of working flash has been saved, the node zeroes the copy's room and syncs, and only then answers. It does so afterwards, since a restart before that would use the device again, and must find the recorder's promise there.
Nothing records how far copies have ever reached, and the room may have terabytes. So at most its first GiB is zeroed, where a full cell's two areas take about a third of that. That is also the cost: `weir disk remove` writes up to 1 GiB.

Zeroing when the copy moves was not built. The recorder answers no call meanwhile, and a removal need not wait for it, since flash counts as empty once its journal has left.

**The test** is `flash_that_has_been_drained_and_removed_shows_no_copy_that_it_has_ever_had`, among the node's tests.

## Spindles

A spindle has the copy while its node has no flash, and gave those pages back as they were. By the time of its removal nobody knew which they had been.
A task now zeroes them in the background before they are freed, up to 1 GiB. They have left the room by then, so a copy that comes back gets others. They count as used, so a drain waits for them.
The test is `a_spindle_that_has_been_drained_and_removed_shows_no_copy`.

## What is open

A disk keeps the names if it has failed, if it leaves with its whole node, or if the node stops before the zeroing has ended. So does a spindle whose copy left it under an earlier release. If the zeroing fails, only the node's log says so. A device may also keep overwritten bytes where no read reaches them.
Encrypting the whole copy would end all of these, and needs a new format.
