# A snapshot's merge could drop a lost page of its map that had returned

**How it showed.** A review of sorted runs found it by reading, before they were released. No test had met it.

**The cause.** A snapshot may be cut while a page of the map has a placeholder. When the page returns, the snapshot's owner fills in the placeholder and forgets the page, but only in memory.
It then called the page dead, although the snapshot's checkpoint still needs it. After a merge, the next owner would have found those blocks lost for good.

**The fix.** A snapshot's map remembers the pages that have returned, and they stay live.

**The test** is `a_snapshot_goes_on_needing_the_lost_pages_that_have_returned`.
