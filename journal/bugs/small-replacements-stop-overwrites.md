# Overwrites stop after a large node has been replaced by small ones

**Who found it.** An independent test of limits at 7384e329.

**How it showed.** A full cell of seven nodes of 300 MiB lost one, and got seven of 45 MiB. After about 8,000 overwrites all got ENOSPC, and two fifths of the volume's extents had become copies.
In the simulator, with nodes of 100 and 15 MiB, 10,000 overwrites made a volume grow from 111 to 139 MB. With small nodes of 11 MiB and 28 MB on offer, overwrites alone took all of that.

**The cause.** Repair had put every stripe on the same six nodes, so the small ones were all that those could be rebuilt on. Yet they were the freest, and placement measures its draws against the freest.
So logs and outputs took the little that they had to spare, until no further stripe had headroom anywhere. Outputs then became copies, and those went to the small nodes too.

**The fix.** If stripes are the scheme with the least room, placement also tries the domains whose slack decides that, since a piece there takes least from it. It starts from that choice if all schemes are then better off.
Stripes were protected only while the room for copies was tight. They now are also from when an output has had to become copies, until they have more room than copies again.
In the two scenes the volume now grows by under 5%, and 26 MB stay on offer.

**An option not taken.** The tester proposed that no output may take more than its sources give back, and that it goes to their nodes without headroom otherwise. An open output counts as data to rebuild, so that would have broken the headroom for a moment and paused all writes.
Copies are still the last resort. Each gives the stripes room, which nothing takes away any more.

**The cost.** Only such a cell makes further searches: two for each placement, and one for each tick.

**The tests** are in `space::small_replacements`.
