# Writes that land late
<!-- Volumes: keeping a write that was given up on from landing late -->

On a shared volume, a write whose client had given up could land on top of that client's next write.
Each write now carries a count of the writes that its gateway had seen, and the owner checks that count when the write arrives.
A hang-up that the network holds back for long can still let such a write through.

These rules have since been [replaced by one that needs no clock](bugs/late-write-on-shared-volume.md). Volumes that are not shared have [one writer at a time](one-writer.md).

**The problem.** On a shared volume, a write whose client had given up could land on that client's next one. The simulator found it
first. After the first fix, an independent audit still saw 30 stale blocks as a frozen gateway woke, and 98 after a client was cut off.

54 attempts to reproduce the 30 by freezing a gateway all failed, since the freeze must fall in the microseconds between the
gateway's look at its client and its send. Delaying that one system call with `strace` reproduced it 8 times in 8, and 0 in 8 after the fix.
Our other suspect, that the runtime's idea of a closed socket is stale after a freeze, is true but was not shown to do harm. It is fixed too.

| Option | Result |
|---|---|
| Withdraw a write when its client hangs up | Not enough: the forwarder may be frozen |
| **Rounds.** Each connection's first write shuts out all that is in flight | Built, and removed. It misses a client that goes on over a connection that it already had, as multipath does |
| End a round by the owner's clock too | Not built. It only shortens the window, since the look may come just before the hang-up |
| Marks, checked when a write's turn comes | Built. Every write that had waited in line was turned back, and each abandoned one kept its turn for 50 ms. In seed 119 a trim waited 73 s |
| **Marks, checked on arrival** | Kept. Places are kept side by side, and waiting in line costs nothing |

**The wrong guess** was that the owner had to learn *that a client had moved*. It only has to know whether the same bytes were
written since the gateway last looked. That is both stricter and less code: no round trip to begin a round, and no permits in the log.

The 98 blocks were first written off as unavoidable, since the hang-up itself was late. But a late hang-up follows a silence, and comes
within a retransmission of its data, so waiting 250 ms catches it. That also covers a client that returns to the same gateway, on any
volume. [The rules, and what is left](../docs/design/abandoned-writes.md).

Each of the four rules was taken out in turn, and a scenario failed for each.

## A hang-up can trail by seconds

"Within a retransmission" was wrong. A later audit saw two stale blocks after a gateway's packets to its clients had been dropped for 6 s.
We guessed that the hang-up was stuck behind a full window of requests, and then that the client's pacing made its backlog trickle. A bare pair of sockets showed no trail over 13 ms.

With 40 shared volumes and six such cuts, one run in three had stale blocks. Logging then showed it: of the connections that came back from 6 s of silence, 12 had their
hang-up arrive 250 to 450 ms after their writes, and **three after 7 s**. That is TCP's next try, backed off.

| Option | Result |
|---|---|
| Wait longer, or until the connection is quiet | Not built. The trail doubles with the partition |
| Drop a doubted connection whose write has a rival | Not built. An idle guest of a cluster file system would be dropped in normal use |
| **Wait for TCP to acknowledge one early byte of the next reply** | Kept. No stale block in twelve of those runs, and it needs no guess about time |

A later reader found that the byte was sent as the 250 ms began. A client could acknowledge it, give up unheard and write elsewhere,
and the wait itself then made its write late. A scenario showed that. The byte is now sent as the wait ends, which costs one more round trip.

## Read by an adversary

Someone who had not written it found three faults. Each has a scenario that failed before its fix.

- **A write landed late on a volume that is not shared.** Only a *newer* connection raised doubt, but a client with several sends
  again over one that it already has. While such a volume has several clients, its route now counts their writes as a shared volume's owner does.
- **Doubt could last for ever.** Only a request that followed no silence ended it. After one visit from another client, a guest that wrote
  once every 2 s waited 250 ms every time. Outlasting the wait now ends it too.
- **A backlog of trims was never through,** since it was measured in bytes of data. It shut out new connections.

Left as it is: a kept place is found by connection and range, so a second write of exactly those bytes can take it. To do harm, a client
must have both unanswered, and give up on a third within 50 ms.

## Lines that grew faster than they moved

In three of [100,000 seeds](simulator.md#100000-seeds-at-552b937), a write to a shared volume waited 15 to 82 s after the last fault. Overlapping writes
take a round trip each, but a line of live clients' writes is short. The owner never heard that a *forwarded* write's client had gone, and carried each out.
In the 15 s after the fault, 618 of 877, 705 of 705 and 475 of 507 answers to forwarded writes were for nobody.

| Option | Result |
|---|---|
| Pass the turn on once a write is queued for the log | Not built. A trim overtakes queued writes, a partial write must read first, and the line would still have no bound |
| Stop waiting at the forwarder | Not built. The owner would hold data that no budget counts |
| **Withdraw, and have every long wait look at its caller** | Kept. A request that need not wait sets no timer, unless it is forwarded |

In a fourth seed, abandoned connections took all 1,024 seats of a volume. **The wrong guess** was writes that were held for space: the log's queue was empty.
It was reads. Clients that kept giving up had filled two spindles' queues, the nodes refused more, and the gateway retried each for ever: 307,000 times in the last 30 s.
Writes could do the same, though, behind one whose client was patient. [Each has a scenario](../crates/testing/sim/tests/scenarios/writers/abandoned_requests.rs) that failed before.
The seeds themselves take another course with any new timer, so their passing shows nothing.

Left as it is: reads that a node has queued are carried out, so clients that give up within a second can keep a spindle busy for nobody.
And a request that waits for a page of the map does not look at its caller.

## The rules in full

This is the detail behind [the manual's page](../docs/design/abandoned-writes.md), as it stood at release 0.4.0.

An attachment tells Weir which connections belong to one client. When its write is refused, the owner holds a place for it: other writes of those bytes wait until it is back
with its own, for 2 s at most. Under a cap that doubles each time it was too short, up to 16 s. So each gets its turn. `detach` returns once [the attachment can write no more](../docs/design/one-writer.md#attachments).
It has the owner release the volume, so other clients may have to connect again.

NBD's option for several connections (multi-conn) would let a client overwrite its own bytes over another connection. So it is advertised only for exports that are read-only.

When the preferred path returns, the host is still writing through a standby, so the new path would be closed too. It therefore claims the volume before its handshake ends, and the standby is closed in its place.
A migration's target must not do that, since its guest may still run on the source. Once it has been closed at a write, the source's writes wait for up to 2 s after it connects again.

**A host without multipath** fails a write once its path has been closed six times. So when it connects again to a shared volume, the owner first holds the whole volume for it.
Other writers wait until the host's old commands have ended, which it shows by asking for an event, and for 2 s at most.

**A write that has waited for 25 s** may be sent back while it is still under way. It keeps its token, so to every other path it is a write that was given up. On its own path, no write begins until it has ended.

The gateway then begins no more of that connection's writes, answers those that were accepted, waiting up to 1 s for them, and closes it.

| Where the old write is when the later one is accepted | What stops it |
|---|---|
| On its way from the client, unread in a socket, or in a gateway that forwards it | The owner refuses it |
| Accepted by the owner | Writes to the same bytes take turns in the order in which they were accepted, so it goes first |
| In the log | It is ahead of anything later, and a takeover keeps that order |

Where the owner does not know, it refuses. That costs a live client one new connection:

- **After another gateway has become the owner.** What the last owner remembered is gone. It is kept when the volume moves between threads, or is granted to the same process again.
- **After over 65,536 separate ranges have been written,** neighbours are joined to bound the memory. A connection that keeps to a region of its own loses nothing by that, if the region is far wider than the gaps between the writes beside it.

Neither applies to an attachment that accepts late writes. But after `weir volume evict --all` the owner refuses every older connection, of such an attachment too.

### When a forwarded write gets no answer

The gateway that forwarded it cannot tell whether it was applied. So it sends it again, marked as a repeat, which an owner applies only if it undoes nothing. The client then notices only a pause.
If the repeat is refused, its connection is closed, so that it decides for itself.

**If the link broke and the owner lives,** the repeat carries the write sequence from before its first attempt. It is refused if any other write has touched its bytes since.
Once it has been accepted, the owner refuses the first attempt, which may still be on its way. A connection's own writes of the same bytes are forwarded one after another, so they do not get in each other's way.

**If the owner has died,** the next one refuses every older connection, unless its attachment accepts late writes. Such a repeat carries a position that the log had not passed when it was first sent.
It is applied if each of its bytes has not been written since, or already is what the write would make it (`engine/volume/repeats.rs`). A checkpoint that has been taken since hides what was written, and so has it refused.

### Waiting requests are cancelled

A client that gives up sends everything again, so what it has left behind must leave the queues. Otherwise a queue would grow faster the slower it moved.
A waiting request checks at least every 250 ms whether its client is still there, and a forwarding gateway cancels it at the owner. That only saves work, and safety does not rely on it.

### Where it is decided

| Decision | File |
|---|---|
| What a handshake does | `gateway/route/opening.rs` |
| Which NVMe commands are sent back | `gateway/front/nvme/ledger.rs` |
| Whether a write to a shared volume is accepted | `engine/volume/write_serializer.rs`, from `last_writers.rs` |
| Who waits for whom to connect again | `engine/volume/held_places.rs` |
| Which connection writes for an attachment | `decisions/records/writers.rs` |

The simulator's random seeds excuse no late write, however late its hang-up is, except on an attachment that accepts them. Their clients sit behind slow links, and go back to older connections.
[The scenarios](../crates/testing/sim/tests/scenarios/writers/late_writes.rs) have the cases that once landed.
