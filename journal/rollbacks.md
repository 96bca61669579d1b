# A store that is rolled back by less than a heartbeat
<!-- Control and operation: exposing a store that has lost its last moments -->

A metadata store that was rolled back by less than one heartbeat could serve a volume without its newest writes.
The first append to an extent now carries the metadata's version, so the nodes that hold a write can show that the store is behind.
It costs at most one more page in that sync.

**Problem.** Nodes learned the store's metadata version from heartbeats, 0.4 s apart. With every process killed at once and the store
put back into that gap, a volume was served without the writes in its newest extent. A scenario now shows it.

| Option | Why not, or why |
|---|---|
| Take a piece that the store never issued for proof | No cost to writes, but it needs every inventory before the first grant, and such pieces are normal after a restore |
| The gateway's newest metadata version in every append | It changes with each renewal, and each change is a write of the label |
| **The opening's metadata version in an extent's first append** | One more page in that sync, and none if a heartbeat came between. Later seals and checkpoints need no witness: a replay makes up for them |

The cost to writes was not measured.

Three things that I had wrong at first:

- **An append's metadata version must not replace the node's.** A rolled-back store soon commits past it, and would erase the evidence
  through a gateway before the node had been heard. Metadata versions from appends are kept apart, one for each term, until a controller has vouched for them.
- **A majority of nodes is not enough.** Two nodes of seven may be the only witnesses. A grant now waits while the silent
  could be all the copies of a write.
- **Nor is a silent node done with once it has been rebuilt.** The scenario's witnesses held nothing that the old store knew of,
  so they were rebuilt at once, and the stale read came back.

At first only the operator could give a silent node up. But then three machines that do not survive a power cut keep down every volume
of a cell, however large, until someone runs `forget`, which gives up more than the wait protects. A second failover would have ended the
wait too. So it lasts five minutes: a machine boots in that time, and guests wait for ten. To lose a write unnoticed then takes a rollback
*and* the absence of all its copies. Nodes that are given no pieces, being drained or in maintenance, are not waited for.

Waiting for nodes that were lost before the term began would close the last gap, but two dead nodes that nobody had
forgotten would then stop every attachment after each failover. [The docs](../docs/design/control-plane.md#detecting-a-rollback) state what is left.
