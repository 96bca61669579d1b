# With thousands of volumes, a small cell refused room that it had offered

**Found.** An independent test of repair and space at 4c34823a found it. Seven nodes of 256 MiB offered 452 MiB to 2,000 volumes, and took 362 MiB. In one run overwrites were refused too.

**Cause.** A volume holds up to 32 slots besides its blocks: garbage that is too little to pay for a checkpoint, its map, and headers. Room was kept for about a hundred volumes' worth, as if the others were idle.

**Fix.** Each volume that has been written is promised 24 slots for its overwrites, in the one sum that drains, snapshots and clones ask too. Status offers only what is left once every volume has been written and holds its overhead.

**Cost.** The controller cannot see how much overhead a volume holds already, so it keeps the room again. Status offers up to 225 KiB less for each volume, and a full cell holds up to 96 KiB less.
That cell now offers only 41 MiB, and takes 217 MiB. Where extents have their full size, it costs nothing below about 10,000 volumes.

**Clones.** At first they were left out of the offer's margin, and 200 of them got 9,951 blocks of 11,269. They now count like any volume. Their 24 slots are among the room for their trims.
The cost is that 20 clones in a cell of 80 MiB are offered two thirds of what they take if they overwrite nothing.

## Too little was offered

The offer left out the 32 slots that each volume may come to hold, and the floor kept 24 more however much it held already. So 200 volumes were offered far less than they could take.

**The fix.** From version 12 on, an owner reports the garbage that is too slight to free, in a field of its own that admits no write. The controller sees headers and indexes in its records.
Each written volume is promised 36 slots less what it holds, so the floor falls as its garbage grows, and the offer leaves that out only once. For twenty clones in a cell of 80 MiB, the offer has risen from 11 to 43 blocks each, and what they take from 40 to 58.

| Attempt | What happened |
|---|---|
| 32 slots for each volume | 200 clones took 10,829 of the 11,260 blocks on offer. Written a block at a time, each has more than 8 slots of headers and indexes |
| 36, with promises counted once a tick and a quarter of the room for overwrites left open to them | 200 volumes took over ten ninths of the offer |
| The same, but counted at each first extent near the brim | They still did, by a few blocks |
| The same, and very many volumes get no share of the room for overwrites | Chosen |

**The cost.** A volume that holds nothing yet has 12 more slots kept for it than before. The report changes with small overwrites, so renewals carry it more often. A volume that is closed just after overwrites reports their garbage only at its next flush.

**Tests.** `many_volumes_get_all_that_was_offered_and_are_then_overwritten`, the same for clones, and `many_volumes_are_offered_nine_tenths_of_what_they_can_take`.
