# A deleted volume went on taking writes

An independent test of the known issues showed this at 4c34823a. A gateway lost its link to the controller, `volume delete --force` returned at once, and the controller died. Fifteen seconds later the host's read and write both succeeded.
A snapshot that was deleted by force, and a deletion through the directory, had the same hole.

**Cause.** The deletion only queued a notification for the owner. The recorders kept the lease going, so nothing made the gateway hear of it.

**Fix.** The clients go first. The controller hides the volume from lookups, has each gateway that owns or uses it disconnect its clients, and deletes it once all have confirmed that or their sessions have ended.
Nothing of this is stored. After a failover the volume is still there, and the repeated call begins again. If nobody repeats it for 3 s, the volume can be opened again.

| Option | Result |
|---|---|
| The command evicts nobody after the deletion, and waits for the answers | Drafted. A tenant's admin may not make that call, and older callers would not make it |
| The controller deletes, and holds its answer | Not built. A repeat and the directory take a missing name for success, and a purged volume has no record in which the wait could outlast a failover |
| A new kind of eviction, of everybody | Not built, since it is a new format. The gateways are instead shown the volume as deleted, at its present revision, which any later lookup overrides |

**Cost.** A forced deletion takes a round of the volume's gateways, and up to 7 s if one is silent. That one's session is then ended, which disconnects all its clients in the cell.
A forced deletion that is interrupted may have disconnected the clients and kept the volume.

**Tests.** `writers::ended_rights` is a table of the ways to end a right, against each kind of client, with gateways that are cut off and without. `writers::fences` has the snapshot, the directory and the deletion that is given up.
