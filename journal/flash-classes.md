# Volumes that are always on flash, or never
<!-- Nodes: who keeps a volume on flash, why its marks lapse, and what is promised -->

A database that rested for 200 s fell from 100% to 18% of flash hits, because an archive had taken its place. A volume now has a class. `never` only withholds the hints. The question was who sees to `always`.

| Option | Verdict |
|---|---|
| The controller has nodes pin whole pieces, parity too. A loss is then decoded from flash | No owner is needed. But garbage, the log's three copies and all that snapshots keep would be pinned, and no size bounds those |
| Heat alone: reads, writes and merges say that a block is to be kept | Nothing would notice a cache that has been lost, and a lost message would pin a dead slot for good |
| **That, and the owner goes round its map and renews the marks of what is live** | Chosen. One mechanism loads a volume, refills it after any loss, and lets leaks lapse |
| The same with a [second copy](second-flash-copy.md) | It would spare the moment after a loss, and halve what can be promised. Not built |

A mark takes the fourth value of a run's origin, and its priority holds the period of its last renewal. So it costs no memory, and is saved with the index.

**After a node's loss its part of the volume is not on flash until it has been decoded.** That is a fraction of a second for a small volume. By calculation it is over a minute for the 3% of a terabyte.

A volume counts by its size, and not by what it stores, so that filling it cannot break the promise. The promise assumes that pieces are spread by capacity, and are small beside a node's flash.
If a node has no room all the same, `volume show` says how much is missing.

Nodes count their cached slots by the piece, and send 256 pieces with each heartbeat. Asking owners would have left out the volumes that have none.

## What the simulator found

| Fault | Now |
|---|---|
| A volume in copies was read from the copy nearest its gateway, so one node got three times its share, and could not hold it | Such a volume uses first copies, which are spread by flash |
| Nodes that had stood in for a dead one kept their marks for an hour | The owner remembers whom it has asked, and releases them |
| A conversion to copies carried the mark to all three | Only the first gets it |
| A cache that was replaced read its saved index, and so brought back a `never` volume | The index is saved after slots are forgotten too |

## The rules in short

This is the detail behind [the manual's page](../docs/design/flash.md), as it stood at release 0.4.0.

A volume of class `never` sends no hints, so nothing of it is cached. The slots of an `always` volume are marked as **kept**: they evict any others, and nothing evicts them.

Its owner goes round its map at least every 15 minutes, and asks the nodes to keep what is live. A mark that is not renewed lapses within an hour. When a node
goes away, or anything is found missing, the owner hurries round and has the missing slots fetched. Only the first copy is kept, and not the nearest, so that the volume is spread over all flash. So until then a lost node's part
is decoded from spindles. The controller gives such a volume an owner even while it has no client.

## Promises that ended without an owner

An independent check on real processes had volumes of 72 MiB in 192 MiB of flash. A new `always` volume missed 11% of its reads after an earlier one had been deleted, 10% after one had lost its class while its gateway
restarted, and 63% after a rollback. Only an owner that saw the class change took its marks back. Others lasted for an hour, in room that the controller had already promised again.

| Option | Verdict |
|---|---|
| A new kept slot evicts the one with the oldest mark | Marks are renewed once in 15 minutes, so the oldest may well be live. And dead marks would still take the other volumes' half |
| Each of the three events releases its marks | A fourth would be forgotten, as a deleted clone's marks on its template were |
| **Nodes name the pieces that they keep, and the controller answers which lie in the lineage of no such volume** | Chosen. It replaces the owner's release, and needs no state that a failover could lose |

It takes one round of a node's heartbeats, at 640 pieces a second. Lapsing remains for a dead slot in a live piece, whose invalidation was lost.

The same check found that a clone keeps the marks of template blocks which it has overwritten, since their pieces stay in its lineage. [A sweep](bugs/always-on-flash-falls-to-spindles.md#its-own-snapshots) now releases those.

## Outside checks

These ran once or twice at a17a0794, on a crowded machine whose host withheld about two cores. `flash` and `flash-classes` call a read slow after 1.9 ms, and both failed on that, as `flash` did with 0.3.1.
By the nodes' own counts, `flash` missed 37% of the uniform reads against a limit of 45, and 0.85% of the hot set's against 5. So did 0.3.1, to within 0.1.
`replay` had 0.95, 0.84 and 0.17 times the yardstick's slow reads on its three traces. Two of them failed with 1.7 and 1.4% of slow writes.
