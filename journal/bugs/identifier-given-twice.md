# After a recovery, a client reached another tenant's volume

Independent tests of the control plane found this at 4c34823a. The controller lost its way to the nodes, a volume was created, and a client opened it. The store was then lost and recovered.
The next volume got the same identifier, and the old connection read and wrote it. Clones, rollbacks and snapshots did the same.

## The cause

Each maker of an identifier had to remember to hide it until it was saved. One of five did, and only for volumes of 2 copies, for a reason that dated from the witnesses. A recovery kept the counter as the copy had it.

## The fix

`CellInfo::take_volume_ids` notes what it gives out, and the end of each step hides all of that. No caller can forget it. A later term cannot know which identifiers are new, but until it has saved anything its lookups carry its version.
A gateway names that in its renewals, and loses its session at a store that lacks it.

A recovery also skips 2^20 identifiers. That guards against what a leader of 0.3.0 has shown.

The tests are in `scenarios::metadata::unsaved_commands`. Both failed without the fix.

## What it cost

A new volume can be opened one save later, which its command waited for anyway. A cell has identifiers for about 4,000 recoveries.

## What was rejected

- Skipping alone is not enough. A store that goes back only to what was saved is never recovered, and nobody can tell that it has gone back.
- A random skip in each term, as sessions have, would use up a counter of 32 bits.
- A mark in each new record, as growth has, would cost a second commit for every snapshot.
