# A disk was removed with its pieces while it was being checked

**How it showed.** An independent tester saw it in the code, and a test confirmed it. `weir disk remove` took an undrained disk that status showed as active, and gave up its pieces, even last copies.

**The cause.** A disk counted as out of service whenever it took no writes: during the check after any one error, and while its file system was full. The removal of hidden stand-ins, which no operator orders, went by the same rule.

**The fix.** The removal goes by the condition that status shows.

**The test.** `a_disk_that_is_being_checked_after_one_error_is_not_removed_with_its_pieces`.

**What it cost.** A disk on a full file system must be drained before it is removed. One that status shows as failed or missing is still given up at the operator's word, whatever it holds.
