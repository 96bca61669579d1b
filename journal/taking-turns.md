# Shipments take turns
<!-- Volumes: how a leader chooses shipments and movers, how a mover shares its memory, and when it gives up -->

Release 0.4.0 had one queue for all of a cell's shipments, sixteen buffers for all of a mover's, and a limit on the age of every request. Eight bugs came from those three, so they were replaced together. No message and no record has changed.

## Lanes

A **lane** has the shipments of one cell and one class that depend on one target, remote or server. Those compete for the same link anyway. Any other two shipments should not wait for each other.

At the leader, each lane has a queue and its own places at every mover. A shipment that has not ended has one stage: it has a turn in its queue, or a lease. Only `shipping/queues.rs` changes that.
A schedule takes no snapshot while its target has more backups waiting than there is room left, which is 6,144 for one target by itself. A quarter of the bound stays for commands and mirrors.

## Which mover

| Option | Why not |
|---|---|
| A random pause after a failure | A broken mover would still get half of the work, and a frozen gateway costs 30 s each time |
| The leader looks for the session of a mover's gateway | A gateway joins only the cells that its clients need |
| The leader takes work back when it reports nothing | On a slow link one section takes minutes, so nothing would ever end |
| **Work goes to the mover that failed at it longest ago** | Chosen |

A failure also counts against its mover for the whole lane, for a minute or until that mover gets on there. A command's question is put to a second mover before it is said to have failed.
A mover asks its gateway for its name every 5 s. While that fails, it names no gateway in its calls. It is then passed over, and no move begins if there is no other.

## Memory

| Option | Why not |
|---|---|
| A fixed part for each lane | The number of lanes has no bound |
| One queue, with a time limit on each place | A slow link needs its places for minutes |
| **A lane may take more only while it has no more than is left** | Chosen. Switches share their buffers by the same rule |

So a lone lane has half, and five that hang all at once are needed to stop a sixth, until they time out. All lanes of one target together [leave a quarter](bugs/one-slow-target-took-all-memory.md). Within a lane, shipments take turns for memory and for the pace. A section without changes takes no memory.
Guests and the surveys of imports have budgets of their own. A guest's read may need a survey, so one budget for all would let it wait for itself.

A hydration whose gateway takes nothing gives back its memory and its turn, and offers one chunk every few seconds. That covers a full cell, an outage of the controllers and a gateway that is short of memory.

## Silence

A request to an NBD server is given up once no byte has moved on its connection for 30 s. A bucket is harder, since buffers hide an upload's end, and a busy server may take long to answer.
So a request that stands still has its server probed. It fails after 30 s if the probe gets no answer either. Otherwise it has two minutes, and a second more for each 32 KiB that it has moved.
`object_store` can limit only a request's age or its wait for the answer, and both include the upload. So Weir gives it a transport of its own.

## What it costs

- The shipments of one lane have eight sections in flight between them, where two or more had sixteen.
- A shipment that has failed for 25 s is warned of, where that took five minutes. So a brief outage of a target now shows in status.
- A pack in a folder takes one more sync, which finds out whether the share is slow.
- A command whose target or remote is down waits for two movers to fail.
- On a slow link, a crash still costs the sections that were in flight.

## What has been run

With 64 guests of instant restores, a debug build of the mover took 397 MiB, where 0.4.0 took 2.7 GiB. The gateway took 230 MiB.
47 seeds of `--forty-days` were clean. Their processes are paused for most of each day, so they show what depends on the clocks, and not what builds up tick by tick.
`a_guest_keeps_its_ten_milliseconds_beside_a_backup_and_a_restore` had a p99 of 10.9 ms in one of 32 schedules. That rate was not measured before the change.
