# One writer at a time, and attachments
<!-- Volumes: one connection writes at a time, and attachments -->

A write that was abandoned could land late through the same gateway, and a VM that was started twice had two writers for ever.
Now one connection writes at a time, by the order of fencing tokens, and an attachment says whose connections count.
Guessing from TCP whether a client is still there remains for shared volumes only.

## The problem

An audit sent a write late on an old connection that had never hung up, which is what a proxy or a slow link makes of an
abandoned one. It landed. [The earlier rules](abandoned-writes.md) shut out older connections only at *other* gateways,
because multi-conn let one client write over several at the same gateway. There they guessed, from silences and from
TCP's acknowledgements, and each audit had found one more case that the guess missed.

## Late writes

| Option | Result |
|---|---|
| More rules for guessing | Not built. A write whose hang-up is withheld cannot be told from a live client's |
| **A newer connection's first write shuts out all older ones** | Kept. The controller was asked about each first write already, so it costs no message |
| Also refuse a first write if another connection has written since this one was opened | Not built. It would cover a client that gives up on a newer connection and returns to an older one. But the target of a live migration looks exactly the same, and would need to reconnect |

The price is multi-conn: only shared volumes offer it. The gain, beside the promise, is that a write no longer asks the
kernel whether its client has hung up, which was a system call each time the log looked at it. A route no longer
remembers its last 4,096 writes, and a new connection no longer waits for the backlogs of older ones.

An older connection is not closed when it loses the right to write, only when it next tries to. Closing it at once
would make every QEMU with `reconnect-delay` come back with a newer fencing token, even one that had nothing more to write, and
nobody could tell a client that was shut out from one that had merely reconnected. Now each entry in the log and in
status is a live client that wanted to write.

## Attachments

| Question | Options | Choice |
|---|---|---|
| What names an attachment? | A counter, or 64 random bits | Random. A counter would be given out again by a restored store, or to a new volume of the same name |
| How is the owner fenced? | A new message that it must confirm, or the hand-over that exists | The hand-over. It costs a checkpoint, but a dead or frozen owner is handled already |
| A second `--migrate` before the first target has written | Replace that target, or keep both | Keep both. An idle guest may be running there, and replacing it would fence a live VM |
| Who has a volume open? | Report it with each renewal, or ask the gateways when an operator wants to know | Ask. A report is up to 400 ms old, and scripts delete a volume right after its client has left |

Three traps were found while writing it.

- **A fence cannot name an epoch.** A claim that the network held up can be granted under a new epoch while the gateway
  goes on serving the old one. The record names the *session* that must release the volume.
- **Checking the lease before a reply is not enough.** A gateway that is cut off from the controllers answers nothing,
  but it still appended, and the next owner would have replayed a write that was sent after `--force` had returned. A
  write now begins only while the lease holds.
- **A repeated call must not revive an attachment.** Each change names the revision that it was decided on.

## What the simulator checks

Its checker used to excuse a late write on a connection that had been cut off, or had not hung up. On a volume that is
not shared it now excuses none, and a write that is sent after its connection was superseded or fenced must never be
read, whether or not it was answered. In a third of such volumes the clients attach, migrate, force and detach at
random through all the faults, and reuse old URIs.

## Two holes that were closed later

**Zeroing a part of a block that is a hole** was answered at once, so a write that an older connection had sent to the nodes could become visible after it.
We had believed the same of whole blocks, but those already logged a trim unless the log was quiet. Now both do.

**`weir volume delete` checked for clients and then deleted,** in two calls. Now the controller asks the gateways, and deletes in the step that reads their answers.
A gateway lists a client from before its lookup, and the controller notes the lookups that come after it has asked.

With several cells, our first design had each cell check and delete by itself. The simulator's seeds at once found calls that had deleted only some of their volumes.
So it is a commit in two phases: each cell marks its volumes, and the directory records the deletion or has the marks taken off. The seeds then found a mark
that had arrived after the directory gave up, and stayed. A mark now needs the permit of a volume list, as every other change does.

## The rules in full

This is the detail behind [the manual's page](../docs/design/one-writer.md), as it stood at release 0.4.0.

Before the handshake of a connection that may write ends, its gateway tells the volume's owner. The writer there must then claim again before its next write.
So if the writer writes after that handshake, the new connection is refused. If it does not, the new connection may take over, even if the owner has died meanwhile.

That costs the writer one call to the controller for each connection that is opened. A connection that ends without a write withdraws its opening, which spares the writer that call.
An owner that the new connection's gateway cannot call is asked to hand over, unless that gateway reaches no node either. If the owner is dead, the handshake waits for its lease, as the first request would have.
After 15 s it ends regardless, and the connection can read, but is closed at its first write.

### Claiming ahead

A write may find no controller. So a gateway asks for the claim of a connection that has rested for 2 s, if that is its last writer or its only candidate.
The controller asks the volume's gateways for their clients, and makes the claim only if it ends no attachment and shuts out no connection that could still write. Unless the volume is shared, an NVMe host's own other paths do not count, since they are closed at their first write anyway.

### Giving way

If no controller answers, the writer cannot claim again. So the gateway of each newer connection that has sent no write asks the owner whether the writer is waiting. If it is, that connection **gives way**: it will be disconnected at its first write, just as after the claim, and its opening is withdrawn.
A connection to a shared volume does not give way, nor does one whose attachment accepts late writes.

**An attachment that has ended never writes again,** and its URI is refused. Its NVMe host may be let in to see that the disk has gone. A command that ends one returns only once
that is certain: the volume's gateway has released the volume, or its lease has run out, which takes up to 7 s. With credentials or NVMe, it waits in the same way
until each of the attachment's gateways has disconnected its host, and so does the first write of a migration's target. A gateway sends a client's write to the nodes only while its lease holds.
The network may still hold such a write. So if the gateway has left extents open, the controller fences all of their copies, and the command waits for that. While one of those nodes is silent,
it waits until another gateway has sealed the log. An eviction and a change of tenant end with the same fence. A deletion begins with it, unless it is a purge,
and waits for no node that has been forgotten. If the command is interrupted, the controller finishes ending the attachment by itself. Going on from a backup of the metadata, [without the nodes' copies](../docs/design/metadata-store.md#when-too-many-copies-are-gone), ends every
attachment, since the backup cannot know which have ended since.

An eviction ends the session of every gateway that has lost its lease, so **all clients that such a gateway has in the cell are disconnected** when it returns.
A growth does the same to the gateways that were serving the volume and have lost their leases, so that none returns with the old size.

- An abort is refused unless an older attachment has a client. It must name its migration, so that a repeat ends no other.
- A completion is refused unless the target has a client. A connection that was open when the source last wrote must still connect again at its first write, since it may be left from a try that failed.
- A completion means the latest migration, unless you name another with `--attachment URI`.
- A volume keeps 32 pending migrations. One more ends the oldest that has no client, and is refused while no attachment has one, or if that one's client has gone [without a goodbye](../docs/design/uses.md).

### Where it is decided

| Decision | File |
|---|---|
| Who may write | `decisions/records/writers.rs`, which does no I/O. Its state is in the volume's record |
| Telling the writer of a new connection | `gateway/route/opening.rs` |
| Claiming ahead | `gateway/route/readiness.rs`, `decisions/ownership/claims_ahead.rs` |
| Giving way | `gateway/route/giving_way.rs` |
| Which NVMe host an attachment belongs to | `wire/types/nvme_hosts.rs`, which `gateway/front/nvme/binding.rs` has the leader apply |
| Where a migrating guest is seen | `wire/types/migration.rs` |
| Fencing a right that has ended | `decisions/ownership/fences.rs` |
| Disconnecting everybody before a forced deletion | `decisions/ownership/vacating.rs` |
| Dropping the writes of the previous writer | `gateway/route/permit.rs` |
