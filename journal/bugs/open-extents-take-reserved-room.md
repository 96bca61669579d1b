# Another volume's empty extents took reserved room

**How it showed.** A change of timing made `a_smaller_reservation_gives_about_that_much_and_leaves_the_room_of_the_next` fail. A volume with 768 blocks reserved got ENOSPC after 512. Of 24 seeds, 4 failed, and the worst after 288 blocks.

**The cause.** While openings are slow, a log asks for many extents at once. The volume that filled the cell got twelve in one instant as the cell became full. They were fit only for overwrites, so they stayed empty, and they took 4 MB of the 6.6 that were reserved.
New blocks already wait for [such extents to be sealed](../space-accounting.md#enospc-beside-free-bytes), but only if that could lift the cell above the floor for everybody's new data. That floor includes the reservations, so it could not.

**The fix.** A volume that is within its reservation always waits for 3 s before it is refused, and idle extents are sealed meanwhile. It has a clock of its own, since others may have been refused for days.
With that alone the worst seed still got only 736 blocks. Each time that empty extents were given back, the cell admitted new blocks for a moment, and the next burst followed.
So while any room is reserved in a full cell, a volume with four open extents gets no more in advance. All of 99 seeds then pass, and the test runs the first 24.

**An option that was not built.** Refusing all extents that nothing waits for would make every busy overwriter of a full cell wait for each opening.
