# With thousands of volumes, a small cell refused room that it had offered

**Found.** An independent test of repair and space at 4c34823a found it. Seven nodes of 256 MiB offered 452 MiB to 2,000 volumes, and took 362 MiB. In one run overwrites were refused too.

**Cause.** A volume holds up to 32 slots besides its blocks: garbage that is too little to pay for a checkpoint, its map, and headers. Room was kept for about a hundred volumes' worth, as if the others were idle.

**Fix.** Each volume that has been written is promised 24 slots for its overwrites, in the one sum that drains, snapshots and clones ask too. Status offers only what is left once every volume has been written and holds its overhead.

**Cost.** The controller cannot see how much overhead a volume holds already, so it keeps the room again. Status offers up to 225 KiB less for each volume, and a full cell holds up to 96 KiB less.
That cell now offers only 41 MiB, and takes 217 MiB. Where extents have their full size, it costs nothing below about 10,000 volumes.

**What failed.** Counting clones too made status offer only two thirds of what 20 of them then took. They have their 24 slots among the room for their trims.

**Left.** So thousands of clones in a small cell can still get less than was offered. To be exact, gateways would have to report the garbage below their floor.

**Tests.** `many_volumes_get_all_that_was_offered_and_are_then_overwritten`. The same for clones is expected to fail.
