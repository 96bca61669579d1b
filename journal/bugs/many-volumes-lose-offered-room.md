# With thousands of volumes, a small cell refused room that it had offered

**Found.** An independent test of repair and space at 4c34823a found it. Seven nodes of 256 MiB offered 452 MiB to 2,000 volumes, and took 362 MiB. In one run overwrites were refused too.

**Cause.** A volume holds up to 32 slots besides its blocks: garbage that is too little to pay for a checkpoint, its map, and headers. Room was kept for about a hundred volumes' worth, as if the others were idle.

**Fix.** Each volume that has been written is promised 24 slots for its overwrites, in the one sum that drains, snapshots and clones ask too. Status offers only what is left once every volume has been written and holds its overhead.

**Cost.** The controller cannot see how much overhead a volume holds already, so it keeps the room again. Status offers up to 225 KiB less for each volume, and a full cell holds up to 96 KiB less.
That cell now offers only 41 MiB, and takes 217 MiB. Where extents have their full size, it costs nothing below about 10,000 volumes.

**Clones.** At first they were left out of the offer's margin, and 200 of them got 9,951 blocks of 11,269. They now count like any volume. Their 24 slots are among the room for their trims.
The cost is that 20 clones in a cell of 80 MiB are offered two thirds of what they take if they overwrite nothing.

## Why no less is kept back

An offer must hold however the volumes are overwritten meanwhile, so it leaves out the 32 slots that each may come to hold. In the cell above that alone brings 452 MiB down to about 200.
The other 24 are the floor for overwrites, which cannot shrink as a volume's garbage grows unless the controller sees that garbage. We looked at three ways to show it, and built none.

| Way | Why not |
|---|---|
| Derive it from the last checkpoint | That is when a volume has least. The garbage below the floor gathers afterwards, and is what keeps a checkpoint from being due |
| Add it to the garbage that is reported | A controller of an earlier release would admit new blocks against it, and have idle volumes adopted for ever to clean it |
| Report it with a new call | No record has a field for it. After a failover the idle volumes would count as holding none, and room that had been offered would be refused |

**Tests.** `many_volumes_get_all_that_was_offered_and_are_then_overwritten`, and the same for clones.
