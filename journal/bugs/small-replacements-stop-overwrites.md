# Overwrites stop after a large node has been replaced by small ones

This is open, and no fix has been tried.

**Who found it.** An independent test of limits at 7384e329.

**How it shows.** A full cell of seven nodes of 300 MiB loses one, and gets seven of 45 MiB. After about 8,000 overwrites all get ENOSPC, and two fifths of the volume's extents have become copies.

**The cause** is by reading. Where room is tight, an output becomes copies if no stripe finds a place, or if copies leave a higher level just then. Each takes twice the room of its sources, and none is kept for that.
A fix would let no output take more than its sources give back, and place it on their own nodes if nothing else has headroom.

It has no test. One scene in the simulator, with nodes of 60 and 9 MiB and 8,000 overwrites, did not show it.
