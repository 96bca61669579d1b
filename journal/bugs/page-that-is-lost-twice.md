# A snapshot's merge dropped blocks that its volume had got back

**How it showed.** A review of sorted runs found it by reading, before they were released. A scenario then lost ten blocks of a volume whose own map and data were whole.

**The cause.** A leaf of the map was lost, and a snapshot was taken meanwhile. The leaf came back, and the volume stored its entries again. A snapshot's map is never stored again, so it went on naming the old leaf.
That was then lost for good, and the snapshot gave it up as a volume would. Its map now said of those blocks only that they were lost, so its next merge took them for dead. But it keeps them for the volume.

A snapshot may call a name dead because no later version can refer to a name that it lacks. A page that returns breaks that rule, unless the snapshot counts all that the page may have named.

**The fix.** A snapshot gives up a lost page only if none of its blocks is lost under it. Otherwise every version of those blocks stays live until the snapshot is deleted, and its heir's map decides.
That keeps garbage under at most that page. A volume may still give a page up, since no other version reads what it keeps.

**What failed.** The first scene lost the leaf twice in the log, and lost nothing more. A flush compares what it has found with the map's counts, and refuses a log with a gap. A merge has no counts to compare.

**The test** is `a_volume_keeps_what_a_leaf_has_brought_back_when_its_snapshot_loses_that_leaf_for_good`.
