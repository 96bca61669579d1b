# A volume that swelled at a deep queue got its neighbour refused

**Who found it.** The [last check of 0.4.0](../last-check-of-0.4.0.md#the-finds), on real processes in one run of five.

**How it showed.** In a full cell, an image that compressed well was overwritten with noise, with hundreds of writes in flight. A neighbour's overwrites, which were no larger, got ENOSPC.

**The cause** had three parts. In the simulator the image took 19 extents in 55 ms, which was all the room for overwrites.

- The controller looked for swollen volumes once a tick.
- It went by the savings that the owner had reported, and the first report came when the room was gone.
- Only writes that had come while the cell was known to be full could be taken back from the queue and weighed. These had all come just before.

**The fix.** The controller looks at a volume at each of its openings, and takes every slot of its log to have replaced a block that took no room. That only makes it wait for its flush, and the verdict goes by real figures as before.
Every overwrite of a client can be taken back and weighed, also one in a group.

**The cost.** A write keeps a second reference to its slots until it is logged. In a cell that is down to its promises, a volume with compressed data may wait for a flush although it has not swollen. Neither was measured.

**The test** is `a_neighbour_is_never_refused_while_a_volume_swells_manyfold_at_a_deep_queue`.

**A mistake of the first fix.** After a takeover much garbage is in doubt, and the look at the first opening then lifted the verdict, so a larger overwrite was taken. A swollen volume now stays so until it has shrunk for certain, or the cell takes new blocks again.
