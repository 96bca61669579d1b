# A node whose journal was late overwrote pieces that only the journal knew

**How it showed.** Seed 90500068 at 062a0bb ended with an extent that had no good piece. One node's spindle had gone back, and the other node had only started without its flash, which came four seconds later.

**The cause.** A whole piece is written straight to a spindle, and its record stays only in the journal for some seconds. Without the journal its pages look free. The node then took new pieces from the
far end of its free space, which is no help on a spindle that is nearly full. It was thought that the controller places nothing on such a node, but it rebuilds a bad piece where it is.

**The fix.** A node that has not read its journal takes no piece, until the journal appears or an operator gives it up. Allocation from the far end is gone.

**The test.** `a_piece_that_arrives_while_the_journal_is_late_overwrites_none_that_only_the_journal_knows` loses four pieces without the fix. The seed passes with it. It had one put at a node without its journal.

**The cost.** A piece on such a node is rebuilt on another, or waits for the journal if there is none. Flash that fails while its node runs changes nothing, since the node then knows all its records.

**What failed.** The test's first form wrote only four pieces, and passed without the fix. It has to fill the spindle.

**An independent review** of the fix found two more things, and each has a test. The check of a spindle wrote zeros to a page that looked unused, and now leaves that out while the journal is unread.
And with no other target, repair kept choosing the node that now refuses, which held up the extent's other pieces. The controller no longer rebuilds in place on a node whose journal is missing.
Flash that was never read may also be reported as failed, so from version 9 a heartbeat says whether the node lacks its journal.
