# Who stops first when space runs out
<!-- Space and redundancy: who stops first when space runs out -->

Reported free space must really be accepted, and a full cell must never leave the cleaner without room.
There are several reserves, at which first new blocks, then all writes, and then trims are stopped.
Cells accept about 1.016 times what they report, which is 93% of the bound.

The space map says how much can still be placed with headroom, F. The controller has to turn that into a figure that
is really accepted, and into refusals that never leave the cleaner without room.

| Level | Below it |
|---|---|
| Growth reserve, 6% of the bound, against F plus what is coming back | New blocks get ENOSPC |
| GC reserve, 2%, against F | Client writes wait |
| Last reserve, half of that | Trims wait. One volume at a time may clean and write a checkpoint |
| An eighth of the GC reserve and 24 slots, but at most a quarter | Only that checkpoint is written |

Reported free space is F less the growth reserve, the slots' own overhead, 1.5% for block maps, and 16 slots a volume for garbage that
is too little to clean (at most an eighth of the reserve). The table below is from before that last deduction.

Measured on the state machine alone, with full extents and no block maps (`cargo test -p weir-controller --
--show-output`):

| Shape | Policy | Accepted / reported | Share of the bound |
|---|---|---|---|
| 48 + 10x4 | 2 copies, 3 copies | 1.016, 1.016 | 0.933, 0.933 |
| 2x48 + 4x4 | 2 copies, 3 copies | 1.016, 1.017 | 0.933, 0.934 |
| 48 + 10x4 | 2 copies, then 4+1 | | 0.938 |

Except where figures are given, the choices below rest on argument.

- **What is coming back** is garbage, deletions that nodes have not confirmed, and stripes being built. With garbage
  alone, a commit lowers it at once while F rises only at the confirmation, and new blocks would get ENOSPC in
  between. Savings from encoding that has not started are not counted, since they may never come.
- **Extents shrink** so that all volumes together could take only half of the room above the GC reserve. A fixed
  size would let 3,000 volumes reserve a small cluster without writing to it. Letting them shrink to 16 slots was
  wrong: a full cell lives at that floor. After overwriting a full 48 + 10x4, the big node had 11,700 pieces of 34 KB,
  the bound on its repair was 381 s, and in one run the repair did not finish. With a larger floor it was 51 s.
- **A shortage is first waited out**: 3 s, or 60 s since the last progress if garbage, open extents and encoding
  together could cover it, or as long as it may be due only to a mass failure or to suspect nodes. Then every write
  is refused. ENOSPC pauses a VM until somebody resumes it, so a wrong one costs more than a wait.
- **A loss can leave headroom intact and F inside the GC reserve, with no garbage to clean.** Overwrites would
  wait for ever, so that counts as a shortage too.
- **What encoding would gain is counted on for 60 s without a stripe being built.** It used to be counted for as long as
  extents were queued, so where the nodes that a stripe needs were full, overwrites were neither taken nor refused. The
  time does not run while a job does, unless the last one failed, or while a node is suspect. After 3 s of it, pieces are
  moved off the fullest nodes, as in any cell that is stuck. In the test that alone lets the overwrites through.
  A moving piece takes room twice, and those moves at first broke the headroom by it. Only a fault now allows that.

## A plan and its cluster

`weir plan` took 1% of a node for its metadata, where a node keeps 0.1% and 64 KiB, so it was thought to be low. But it also left out the
block maps. For 48 + 10x4 TB with two copies it said 18.53 TB, a live plan said 18.70, and that cluster's status 18.42. All three now use the same two rules.

## Why the reserve ran out

Upkeep used to be let into the headroom once the last reserve had been gone for 2 s. Four seeds in 150,000 then broke the headroom or
refused overwrites, with no fault. I had taken them for one bug. A trace of F at every placement showed four ways to take reserve and not give it back.

| Seed | What took it | Now, once room is tight |
|---|---|---|
| 5015657 | Encoding. Each 3+1 stripe saved 8 raw slots and cost F two, since it took more from the small machines than its copies had. In the headroom it went on doing so | A stripe must give back all that it takes. The cleaner writes copies if they leave more |
| 5074409 | Copies fell on the small nodes that every 4+2 stripe needs. With no stripe placeable, the cleaner turned stripes into three copies | A placement wastes the room of no scheme in use |
| 5043509 | The cleaner of a two-copy volume chose nodes by its own level alone, and took those that a third copy needed | The same, and floors hold for each number of copies |
| 6273083 | Two cleaners shared the last of it, and left 4 slots. A checkpoint had to have 16, and trims were queued ahead of it | The last reserve is lent to one volume until it commits, in extents of any size. Checkpoints overtake trims, which stop higher |

Floors were also compared with F before a placement, so each could be overshot by an extent. Admission now checks what would be left.

**What is certain** is the headroom. Every placement keeps it, unless a loss has broken it already, or the last reserve has not been whole for 2 s
since a fault: a node that changed state, a degraded extent, a new controller, or a log whose tail is written again. Even then, only the borrower enters it, and
only if not one slot fits otherwise. With no fault, the worst that a mistake can do is to make writes wait.

**Progress is argued, not proved.** The borrower starts with room for a largest extent and a checkpoint, except in cells of a few MiB, and no other volume's trims,
checkpoints or cleaning can take that. But a round over thin garbage can cost more than it frees, until later checkpoints free its own, and placement is greedy.
An independent review did find [more ways to lose the reserve](bugs/full-cell-hangs.md).

The four clusters were run again with other random timing and more overwrites, trims and load, still with no fault. Before, 41 of 100 runs failed. After, none of 400.
A first version let the borrower into the headroom as soon as a slow disk had moved a log, and failed one run in 454. Hence the 2 s.
Full cells of random shapes are a poor hunting ground: the old code passed 768 of them. On real processes `skew` and `skew-striped` took 0.928 and 0.925 of the bound.

## ENOSPC beside free bytes

Three seeds in 110,000 were refused a write of half of what status had just offered. In the one that I traced, 2005367, status
offered 29 blocks. One volume then opened a spare extent of 32 slots that it never wrote, and another was refused. Reading the
code showed a second way: a gateway refused by the write admission that it had last heard of, which status can be ahead of.

Counting open extents as free would let new blocks fill the growth reserve. A write admission state in which new blocks wait would
seal everybody's idle extents whenever a full cell crossed the line, even with nobody wanting to grow. So a gateway now **asks**, and only the
answer refuses a write. If the open extents could make up the difference, the controller presses their owners to seal idle ones, for up to
3 s from the first such question. After that it refuses at once, until there has been room again. The price is a round trip to the controller for each batch of
refusals, which the overwrites queued behind them wait for too.

Seed 3001654, from before this change, is the same case by its trace: 5 blocks were offered, and 19 ms later another volume opened a spare of 32 slots.
The change had a fault of its own. A log that could get no extent for a trim or a checkpoint asked only for that, so the writes behind it hung instead of
being refused. It now asks both questions in turn.

Seed 5009527 was refused in the middle of such a wait. A cleaner had sealed its output, and its victims were not yet garbage, so for some milliseconds
no room seemed to be coming. A wait that has begun now lasts. Only 3 blocks had been offered, which is less than one volume's unreported garbage: hence the 16 slots.

## Space that the new store cost

After the store was rebuilt, a scenario that fills 2x48 + 4x4 with 3 copies failed once, with 93.6% of the offered space taken, and passed again when other changes
shifted the random numbers. Over twelve seeds it took 91 to 98%. There were two causes.

| Cause | Now | Taken, of what was offered |
|---|---|---|
| A piece takes whole pages, which is 3% more for one of 32 slots. The offer did not count that | It does | 94 to 100% |
| Gateways asked for extents away from nodes whose journals were filling. On this shape those are the two large nodes, so the small ones were used up | A node that only lags is left out only if that costs no room | 103% in every seed |

## Cleaning ahead of a loss

When two largest nodes died under 20,000 writes a second, every write stalled for 1.1 to 2.2 s: not at the kill, but when the nodes were declared lost. The outside
check allows 2 s, and failed once. Garbage had filled the room that the rebuild now needed, and the cleaners began only then.

They now begin while the nodes are suspect, if their loss would leave the cell tight. The stall was 1,249 and 2,121 ms in two runs before, and 60 ms in one after.
The price is cleaning that was not needed, when a node of a fairly full cell comes back in time.

## The cost of asking

Reading F is a search. It is repeated once a tick, or once the bytes that have moved come to a quarter of the distance
to the growth reserve, which near the reserves is every time. On Harrowgate's fleet an open and its seal together
took 20 to 27 µs, on a machine with a load of 70 on 32 cores.

## Finer rules of reservations

This is the detail behind [the manual's page](../docs/guide/volumes.md), as it stood at release 0.4.0.

changes, and it is safe for a day after each nightly snapshot. A smaller reservation is counted to within some percent, and does nothing for a volume that keeps more than that itself.

What is reserved and unused is not free, and shows as reserve in status. It is counted as copies, with 5% more. A trim of striped data frees less than that, so in a full cell new writes to those blocks may wait for a flush. The command is refused if the cell lacks the room. So is a
snapshot, if the cell cannot reserve again what that takes over. A rollback keeps the reservation, up to the size that it leaves. No growth enlarges it, and a clone has none. A deleted volume's is free until it is brought back. If others have taken that room, the volume comes back without its reservation, and `undelete` says so.
