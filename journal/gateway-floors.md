# The gateway as floors, and counts that are checked
<!-- Volumes: a volume as parts that own their state, and counts that are checked before a deletion -->

One `Volume` with 110 methods became parts that own their state, in folders that import each other in no circle.
Six throttles became one scheduler with a table of classes, and seven flags became one state machine for a node's health.
The counts that decide deletions are checked instead of clamped. Six thousand seeds showed that the clamps had hidden no bug.

## Clamped invariants

An extent is deleted when the map counts no live bytes in it, and that count fell by `saturating_sub`.

| Clamp | On the way to | Now |
|---|---|---|
| An extent's live bytes, and the number of stored blocks | A deletion | Checked. The map remembers a failure, and names no extent as unused afterwards |
| A victim's live slots, cut to its length | Cleaning | Reported, and the extent is neither cleaned nor deleted |
| `Location::plus`, and locations that were decoded unchecked | An answer | Checked on decoding. A bad entry of the directory used to read as 256 MiB of zeros |

**Checking the subtraction is not enough,** which was our first thought. A count that is too low reaches zero without going below it,
and the extent is deleted before anything underflows. So before each deletion up to 512 pages in memory are searched for a
reference to it, beginning with those just stored. That is every page in the simulator, and a sample at true size. The totals are compared too.

**A panic would stop every volume of the gateway,** since release builds abort. The map is the state of one volume, and can be rebuilt from
the last checkpoint and the log, so only that volume closes. If the fault is in the checkpoint, the volume is refused and status
says why. The danger of containing a bug is that tests no longer see it, so `report_bug` panics in the simulator. The planted
`uncounted-move` fails seed 0. A victim that is too short does not close its volume, because a loss beyond the policy can cause that too.

## Floors

The table in `lib.rs` is the order, and `tests/floors.rs` reads it. Four things had pointed upwards.

| Was | Is |
|---|---|
| Every part could close the volume, or ask the controller | `Ownership`, near the bottom, has the phase, the tasks and the calls |
| The map needed `read` for its pages, and `read` needed the map | `fetch` reads slots and knows no map. It takes its hints through a trait |
| The log's writer changed the map, and woke the cleaner | `Writer::advance` returns acknowledgements, and `volume/tasks` applies them |
| The cell's client renewed the lease, and so knew the routes | Renewal is above it, in `discovery` |

The writer is a state machine that is polled, and still sends its own appends. Returning the sends too would make it pure,
but it would add a queue to every write, and the simulator already runs it deterministically. `advance` returns all of a turn's
events at once, since returning them singly would repeat the turn for each.

**The scheduler** replaced the size-weighted gate, the cleaning brake, the spacing of joins, two semaphores, the priority of
recoveries and the pressure of changed pages. Their numbers are unchanged, in one table. One throttle stayed out: a recovery whose reads are late asks again
in the nodes' repair class. That is a hedge against the nodes' queues, and schedules nothing in the gateway.

**Health** is `Healthy` or `Suspect`, and only a suspect node can be avoided, ejected, slow or silent. Most of the 2^7 states of the old flags could not occur.

## What it costs

Instructions for each 4 KiB request in the gateway's process, by callgrind, with 16 in flight and 3 copies:

| | Read | Of that in the gateway's crate | Write | Of that in the gateway's crate |
|---|---|---|---|---|
| Before (5a1a03f) | 15,127 | 4,383 | 24,714 | 7,046 |
| After (5fb0d40) | 15,234 | 4,219 | 24,843 | 6,687 |

A second run of the same build differs by up to 4%. Callgrind counts a large copy byte by byte, so copies are overstated.
