# When data counts as cold
<!-- Space and redundancy: when copies become a stripe -->

Encoding an extent that is soon cleaned wastes the work.
An extent is encoded once it has been sealed for `encode_after`, unless its owner reports that it is mostly overwritten.
When space is short its age is ignored, except while cleaning would free more.

Sealed bytes never change, so encoding the wrong extent is never unsafe. It only wastes the work, if the extent is
cleaned soon after. The controller sees no blocks, and so needs a rule that takes little knowledge.

An extent is encoded once it has been sealed for `encode_after`, unless its owner has reported it as dying, or it
has fewer than 32 slots. These were chosen by argument. None of the alternatives has been measured.

| Option | Why not |
|---|---|
| The owner asks for each encoding | Volumes that nobody has attached would never be encoded |
| Record the time of each seal | Needs a wall clock that controllers agree on. Instead a failover restarted the wait. Version 10 records it by [a clock of the cell's own](watching.md#the-wait-for-encoding) |
| Track how live each extent is | A report for every extent that is overwritten. One bit, sent once, decides the same |

- **Under pressure, age is ignored.** That is when free space falls below one and a half times the growth reserve. An
  overwrite turns 1.5 raw bytes into 3, and waiting would refuse writes that there is room for. With `encode_after`
  at hours, 48 + 10x4 still filled to 0.938 of the 4+1 bound with its headroom intact.
- **Unless there is more garbage than encoding could free.** On a well-filled cell, garbage alone brings that pressure about. In the main job on 16 nodes that were 96% full,
  nearly every hot extent was then encoded as soon as it was sealed: 180 a second, which took the slow tier from 3.4 bytes for each client byte to 5. Our first rule, which held back once a quarter of all bytes were garbage, did not cover that.
  With this one, the same job on a cell that was 82% full encoded about 10 a second under pressure, and passed through the loss of a largest node.
- **Otherwise encoding waits while any repair runs**, and an extent that needs repair loses its encoding job.
- **The space map counts both the copies and the stripe** while it is built. That is stricter than needed, and means that
  no later admission can take the room that the switch relies on.
- **The copies outlive the switch** by 200 ms, or by 1 s if the owner has not confirmed the news, so that reads under
  way finish and the owner can carry the copies' heat over. When writers are waiting they go at once.
- The job runs on a node that has a copy, which saves sending the whole extent across the network.

## Write amplification, measured

At a quarter of the main job, with 3 copies and then 4+2, clients write 92 MB a second and the slow tier takes 310: 3.4 bytes for each.
Data that is written once and then encoded costs 4.5, by arithmetic. See also [cleaning](cleaning.md).
