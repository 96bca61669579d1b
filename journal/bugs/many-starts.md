# After 128 starts, intact disks were said to have lost writes

**How it showed.** An independent review cut the power of a cell, and then started and killed its nodes 135 times before a gateway came back, as a crash loop would.
No disk had been touched, yet the volume gave errors and asked for `weir volume accept-loss`.

**The cause.** A copy of an open extent is intact only if its node still lists the incarnation in which the extent was opened. The list kept the latest 128.

**The fix.** With each inventory the controller says which of the node's incarnations its open extents name. The node records those and the running one, and a full list drops the oldest of the others.

**The test.** `nodes_still_vouch_for_an_open_extent_after_more_starts_than_they_remember`, with and without a controller during the starts.

**The cost.** A membership has a new field from version 10 on, of about ten bytes for each such incarnation, and a start has one more commit. The fix takes effect at a node's first inventory after `weir upgrade finish`.

**What was rejected.**

- A longer list only moves the limit, and the list is in every table.
- The review proposed to drop the incarnations that took no append. But a busy log opens its next extent in advance, and the empty copies of that one need their nodes' word too.
- If incarnations were counted, a range would do. But a disk that has gone back would then count the same numbers again, and vouch for appends that it never had.
