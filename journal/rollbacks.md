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

## Finer rules of recoveries and restores

This is the detail behind [the manual's page](../docs/design/metadata-store.md), as it stood at release 0.4.0.

| It says | What to do |
|---|---|
| Waiting for nodes that have a copy | Start the nodes. With credentials, see that a controller has [the secret](../docs/guide/security.md#the-metadatas-secret) |
| Waiting for the copies of some of these nodes | Start them, with their own disks mounted, and let the controller reach them. Only they can show that the best copy so far lacks nothing. If one stays away, run the `weir go-on` that status gives |
| Waiting until no controller with another store leads the nodes | These controllers were probably given the wrong store. Otherwise stop the other ones |
| The copies are from before the cell had credentials | Start more nodes, since a new store [needs three](../docs/guide/security.md#the-metadatas-secret) to believe that. If they are gone, start the controllers on the former store, or first recover into an empty one without credentials |

- A store that has ever had a volume is never replaced by the copy of another store.
- A store or a backup from [before the cell had recorders](recorders.md#the-first-recorders) waits until a copy has been found, or every node has said that it has none.
- A copy never counts as whole if a node has seen a later state. A later backup then goes on in its place, with its volumes in doubt.

and nothing is deleted until the [restore is finished](../docs/design/metadata-store.md#finishing-a-restore). Status names the volumes. Their snapshots are in doubt too, and so is a clone of one or a rollback to one.
Nothing is given up while a node that you have not named is running and has yet to show its copy.

| Since that state | Once the loss has been accepted |
|---|---|
| A node of an open extent is away | The volume waits until that node returns or is forgotten |

Until a restore is finished, **no piece from before it is deleted or cut**, since a later backup may turn up that needs it. That holds for the pieces which the restored store
does not know, and for those which it has since cleaned, encoded, moved or deleted. So you can try one backup after another. What you write meanwhile is lost with the next try.
A backup that you have taken since the restore is no such try, and is brought up to date from the nodes. Status warns until the restore is finished.

Those pieces take room, and status says how much on each node. Overwriting, trimming or deleting the restored data gives none back, so **a full cell soon refuses even overwrites**, and in the end trims.
A disk that has any such piece cannot be drained. The drain of a node ends without them, and a later backup lacks them once that node is gone.

Once you have checked the volumes and will try no other backup, run `weir metadata finish-restore`, with `--cell` if there are several. All the pieces that the store has no use for are then deleted, also on nodes that return later, and **no later backup or copy of the store is of any use**. Take a new backup.

The command covers only that one restore. If status goes on warning of a node that was away, which can happen after several restores, repeat it.

The cell then validates its store afresh among the other nodes, and stays stopped if any other process has objected too. The dismissed one is turned away whenever it
says so again, and stops nothing. A restore ends all dismissals.

A process that knows another store altogether is only turned away, once one of the cell's own nodes has been heard and the cell has ever had a volume.
Until then it stops the cell. If that store is gone for good with all its nodes, `weir metadata dismiss` with the store's name, which status gives, dismisses all who know it.

If those cannot supply the rest, the cell [waits for your word](../docs/design/metadata-store.md#when-too-many-copies-are-gone). A cell that has no recorders yet takes the restore itself as that word, and doubts nothing if its nodes have seen no later state and most of them have seen its last term.

A restore refuses a store that is not empty unless it is given `--overwrite`. Controllers wait until it has finished, and one that was interrupted must be repeated with that flag.
With several cells, give both commands `--cell`. A cell that goes on from a backup [waits for the directory](../docs/guide/cells.md#the-directory), which renames any volume whose name has gone to another cell.
A restore refuses a backup of another cell, and never overwrites a store that has another cluster's volumes.

A backup does not replace a file that holds another store or a later state, since that is what a regular backup would do just after the store has been lost.
Nor, until a restore has been finished, does it replace another backup from before that restore, which you may still want to try. Give another file then.
