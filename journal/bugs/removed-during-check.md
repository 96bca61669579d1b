# A disk was removed with its pieces while it was being checked

**How it showed.** An independent tester saw it in the code, and a test confirmed it. `weir disk remove` took an undrained disk that status showed as active, and gave up its pieces, even last copies.

**The cause.** A disk counted as out of service whenever it took no writes: during the check after any one error, and while its file system was full. The removal of hidden stand-ins, which no operator orders, went by the same rule.

**The fix.** The removal goes by the condition that status shows.

**The test.** `a_disk_that_is_being_checked_after_one_error_is_not_removed_with_its_pieces`.

**What it cost.** A disk on a full file system must be drained before it is removed. One that is missing or cannot be read is still given up at the operator's word, whatever it holds.

## A spindle that can be read but not written

**How it showed.** Another tester found on real processes that a spindle on a full file system shows as failed, so the fix did not hold for it.

**The cause.** It counts as a spindle that takes no writes. The pieces of such a spindle are served and moved, but the removal did not wait for that.

**The fix.** No spindle is removed while it can be read and has pieces.

**The test.** `a_spindle_that_can_still_be_read_or_a_disk_whose_file_system_is_full_is_not_removed_with_its_pieces`.

**What it cost.** If the pieces cannot be moved, the spindle must be unplugged, or failed with `weir node throttle --fail-disk`, before it is removed.

**`weir disk add` had the same fault,** as a third tester found on real processes. It closed such a spindle before it checked anything, so the moves stopped and reads hung, and with a new disk at the path the pieces were dropped.
It is now refused for as long as the removal is. The same test shows it.

**Status still advised both commands,** as a tester saw in the code. It now says to wait until the spindle is empty (`status_advises_no_command_that_a_read_only_spindle_would_refuse`).
