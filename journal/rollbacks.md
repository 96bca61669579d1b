# A store that is rolled back by less than a heartbeat

**Problem.** Nodes learned the store's stamp from heartbeats, 0.4 s apart. With every process killed at once and the store
put back into that gap, a volume was served without the writes in its newest extent. A story now shows it.

| Option | Why not, or why |
|---|---|
| Take a piece that the store never issued for proof | No cost to writes, but it needs every inventory before the first grant, and such pieces are normal after a restore |
| The gateway's newest stamp in every append | It changes with each renewal, and each change is a write of the label |
| **The opening's stamp in an extent's first append** | One more page in that sync, and none if a heartbeat came between. Later seals and checkpoints need no witness: a replay makes up for them |

The cost to writes was not measured.

Three things that I had wrong at first:

- **An append's stamp must not replace the node's.** A rolled-back store soon commits past it, and would erase the evidence
  through a gateway before the node had been heard. Stamps from appends are kept apart, one for each reign, until a controller has vouched for them.
- **A majority of nodes is not enough.** Two nodes of seven may be the only witnesses. A grant now waits while the silent
  could be all the copies of a write.
- **Nor is a silent node done with once it has been rebuilt.** The story's witnesses held nothing that the old store knew of,
  so they were rebuilt at once, and the stale read came back. Only the operator gives one up.

Waiting for nodes that were lost before the term began would close the last gap, but two dead nodes that nobody had
forgotten would then stop every attachment after each failover. [The docs](../docs/control-plane.md#rollbacks) state what is left.
