# Handing over a volume that is still being recovered

**Problem.** A client that times out moves to another gateway, and its first write there moves the volume. If the recovery
takes longer than the client's patience, each owner was stopped before it had saved anything, and the volume was never
served, sealed or repaired. [Three seeds](many-machines.md#100000-seeds) showed it.

| Option | |
|---|---|
| Wait a fixed time for the recovery | Tried, with 3 s. It only moves the limit: a story with a longer replay was still stuck after 120 s |
| Checkpoint part of a replay | The log cannot be written until its old end is settled, and a stuck owner cannot write at all |
| Let the controller refuse to move a recovering volume | It would have to be told of progress, and the owner knows already |
| **The owner waits while its recovery advances** | Chosen. No message or record changes |

Progress is a step that cannot recur in one epoch: the extents' ends found, slots mended, a slice or page read, an append
acknowledged. After 3 s without one the owner goes, since the next may reach nodes that it cannot. Those 3 s count from the
last step, so an owner that has long been stuck goes at once. A dead owner is replaced when its lease ends, as before.

Three more things threw work away, or kept readers waiting:

- The checkpoint that saves the replay had 1 s. It too is now waited for while it advances, unless the gateway is stopping.
- Requests that had waited for the recovery were turned away the moment that it ended. They now get up to 1 s, and those
  whose client has gone are dropped.
- A read that was forwarded to an owner with no clients was sent back to claim the volume, which was always promised to the
  restless writer. An owner that is recovering now answers it first.

The price: an owner that advances slowly, over a bad link say, is not replaced by a faster one until it is through.
