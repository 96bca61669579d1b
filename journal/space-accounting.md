# Who stops first when space runs out

The ledger says how much can still be placed with headroom, F. The controller has to turn that into a figure that
is really accepted, and into refusals that never leave the cleaner without room.

| Level | Below it |
|---|---|
| Growth reserve, 6% of the bound, against F plus what is coming back | New blocks get ENOSPC |
| Upkeep reserve, 2%, against F | Client writes wait |
| A quarter of that | Cleaning waits. Checkpoints and trims still get 16 to 64 slots |

Reported free space is F less the growth reserve, the slots' own overhead, and 1.5% for block maps.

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
- **Extents shrink** so that all volumes together could take only half of the room above the upkeep reserve. A fixed
  size would let 3,000 volumes reserve a small cluster without writing to it. Letting them shrink to 16 slots was
  wrong: a full cell lives at that floor. After overwriting a full 48 + 10x4, the big node had 11,700 pieces of 34 KB,
  the bound on its repair was 381 s, and in one run the repair did not finish. With a larger floor it was 51 s.
- **A shortage is first waited out**: 3 s, or 60 s since the last progress if garbage, open extents and encoding
  together could cover it, or as long as it may be due only to a mass failure or to suspect nodes. Then every write
  is refused. ENOSPC pauses a VM until somebody resumes it, so a wrong one costs more than a wait.
- **A loss can leave headroom intact and F inside the upkeep reserve, with no garbage to clean.** Overwrites would
  wait for ever, so that counts as a shortage too.
- **If even the last quarter stays gone for 2 s**, upkeep is placed by physical room alone, as it is when headroom
  is broken. The alternative is a cell that cannot record the trim that would free it.

## ENOSPC beside free bytes

Three seeds in 110,000 were refused a write of half of what status had just offered. In the one that I traced, 2005367, status
offered 29 blocks. One volume then opened a spare extent of 32 slots that it never wrote, and another was refused. Reading the
code showed a second way: a gateway refused by the intake that it had last heard of, which status can be ahead of.

Counting open extents as free would let new blocks fill the growth reserve. An intake state in which new blocks wait would
seal everybody's idle extents whenever a full cell crossed the line, even with nobody wanting to grow. So a gateway now **asks**, and only the
answer refuses a write. If the open extents could make up the difference, the controller presses their owners to seal idle ones, for up to
3 s from the first such question. After that it refuses at once, until there has been room again. The price is a round trip to the controller for each batch of
refusals, which the overwrites queued behind them wait for too.

Seed 3001654, from before this change, is the same case by its trace: 5 blocks were offered, and 19 ms later another volume opened a spare of 32 slots.
The change had a fault of its own. A log that could get no extent for a trim or a checkpoint asked only for that, so the writes behind it hung instead of
being refused. It now asks both questions in turn.

## The cost of asking

Reading F is a search. It is repeated once a tick, or once the bytes that have moved come to a quarter of the distance
to the growth reserve, which near the reserves is every time. On Harrowgate's fleet an open and its seal together
took 20 to 27 µs, on a machine with a load of 70 on 32 cores.
