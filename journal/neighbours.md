# Sharing a cluster fairly, and saying where a slow request's time went
<!-- Volumes: sharing a cluster fairly, and saying where a slow request's time went -->

Quiet volumes waited behind floods in the journal above all, and then on the one link to each node.
The journal now serves the least-served volume first, keeps a tenth of its room from floods, and commits floods in small batches.
Every request carries a stopwatch, so `weir top` and the metrics say what slow ones waited for.

## Where the quiet volumes waited

In the `neighbours` scenario, floods took the quiet volumes' read p99 from 2.6 to 53 ms, and their write p99 from 3 to 184.
A shared, busy 32-core VM cannot measure that, so the figures here are from the simulator, whose time is exact and whose
devices are the same stand-ins. It charges nothing for processor time. Eight volumes make 1,000 small requests a second,
while two flood with writes and two with reads (`crates/testing/sim/tests/scenarios/gateways/neighbours.rs`).

| Six nodes, 1 MiB sequential floods | Quiet read p99 | Quiet write p99 | Floods write |
|---|---|---|---|
| The earlier node | 9.7 ms | 209 ms | 168 MB/s |
| The new store, before it had a cache | 139 ms | 388 ms | 89 MB/s |
| The least-served volume first, with room kept from floods | 319 ms, still with no cache | 10.0 ms | 89 MB/s |
| With the cache, and each volume a flow at the devices | 5.3 ms | 20.2 ms | 102 MB/s |
| Half as much in flight on flash, and 128 slots of floods in a batch | 4.2 ms | 13.7 ms | 135 MB/s |
| **60 slots of floods in a batch** | 4.0 ms | 6.5 ms | 139 MB/s |

Beside random floods of 64 KiB and of 4 KiB, the quiet writes went from 365 and 176 ms to 4.9 and 4.6 ms. The floods write less
than on the earlier node. Most of that came with the new store, whose journal here holds less than one extent.

**The journal's room** was the largest cause. Floods fill it, room comes back only as fast as spindles take it, and appends
waited in one line. Fair order alone cannot help, since a full journal takes nothing. So a volume must leave room free in
proportion to what it has lately been given, up to a tenth. The key is the volume and not the piece, because a flood
moves to a new piece every few megabytes and would look new each time. In one seed of eight, quiet writes still had a p99 of 32 ms, because
floods passed for light and took the reserve: one that had been held up for half a second, and one that was new to a node with a small
journal. So what a volume has waiting counts too, and half of the reserve is enough to make it leave all of it.

**The journal's batches** were next. A small append waits for the batch that is being written, and then for its own.

| Ten nodes, beside the same floods | Quiet write p99 | Floods write |
|---|---|---|
| 128 slots of floods in a batch | 14.0 ms | 274 MB/s |
| The same, and small appends in a batch of their own after each | 9.8 ms | 227 MB/s |
| **60 slots** | 6.6 ms | 266 MB/s |

Sixty slots are one request to the device, and few enough to be encoded without another thread. The simulator's hand-over to
another thread takes up to 2 ms, so a real machine may gain less. The limit holds only while a light volume uses the node, and it
rises with the time of the last commit, so a device with slow syncs still gets large batches.

That rise once began at 1.5 ms, and fed itself. Flash that is busy with reads takes 3 ms over a small commit. The next was then larger than a
slice, so it was a write and a sync, which each waited as long. The limit now rises only beyond 4 ms, and twice as fast. The price is that floods beside a light
volume get up to 60% less from a device whose commits take 1.5 to 8 ms, which was not measured on a real one.

| Six nodes, 18 seeds or more | Quiet write p99, ms | Floods write, MB/s |
|---|---|---|
| Rising from 1.5 ms | 4.7 to 11.1 | 193 |
| The same, with half as much of reads and fills at the device | 6.8 to 14.8 | 201 |
| **Rising from 4 ms** | 4.1 to 5.7 | 194 |

**The wrong guess** was that commits waited behind reads in the scheduler. Letting them go first changed nothing, because flash
has a scheduler each for reads, commits and background work. They waited at the device, behind what the other two had issued.

**Links.** A connection delivers in order, so a 4 KiB request waited behind megabytes in both directions. Large calls, and
volumes with much in flight, now use the link that cleaning had to itself, so there are no more connections. A piece's appends
must stay in order, so a log changes links only when it has nothing in flight, and pauses for one round trip if it must.
The simulator's links have no bandwidth in these runs, so this part rests on reasoning alone.

A gateway's network card and threads are shared [in another way](floods.md).

## A regression that is still open

The quiet writes' p99 rose from 6.5 ms to between 11 and 15. We suspected five changes to destaging, compaction and streams, and switched each off by itself on a 32-core VM. None helped, but its host was withholding cores, and single runs gave 9 to 209 ms, so none is cleared.
The simulator had 4.1 ms with the same disks and load, which pointed to processor time or the metadata store. We found two such delays and mended them, **but neither was the main cause.**

- **Event loops returned free memory themselves.** The allocator has whichever thread comes by do that, once its delay of ten seconds is over. Our own thread for it looked only every two seconds, and so never came first.
  In a profile of 7 s, every node's loop and the gateway's spent 4 to 40 ms in `madvise` within a few tenths of a second. That was nine tenths of the nodes' time in turns of 3 ms or more.
  A write needs four loops, so about one in a hundred met such a stop. Floods leave much free memory, and presumably more since the write buffer grew to 64 MiB. Now only that thread returns it, as often as before. No test shows this.
- **Quiet logs waited for openings.** A log left a crowded journal at once, and its next write then waited for the controller, its store and the recorders. `weir top` put up to two fifths of slow writes' time in the queue.
  A log now opens its next extent first. With a store that takes 200 ms, 7 of 900 quiet writes had waited for it, and now none does.

**The scenario still fails.** Alone on a quiet 32-core VM, with both changes and a shorter warm-up, one run had a write p99 of 14.2 ms and a read p99 of 5.6.
The second change alone did not help on a 32-core VM that also ran three large simulations: 20 and 23 ms with it, and 13 and 15 without, though the floods wrote a quarter more with it.
With both, a profile had no `madvise` among the loops' long turns, and no turn of 6 ms. Four shortened runs on eight cores of a busy machine still had 11 to 19 ms, mostly at the journals and on the way.
Eight cores [had been too few before](floods.md#figures), so those runs settle nothing.

The next thing to do is to time a light append's three waits at a real node: for the batch before it, for its own, and for its receipt. Our guess is that batches now often pass 256 KiB, since floods have two allowances
and compaction takes larger steps, and that on tmpfs each such write then waits for another thread.

## Commits that outgrew one request

We then timed those three waits. Small appends that took 4 ms or more at a node were mostly in batches of about 256 KiB, and the slowest often in batches of a megabyte. That had two causes.

- **Sixty slots of a flood, a header and two or three other slots just pass 256 KiB.** Such a batch is two writes and a sync. Long queues now make room for the short ones.
- **The limit still fed itself.** A large commit was slow by its size, and that allowed the next to be large. Now only writes of up to 256 KiB tell how slow the device is. Receipts are among them, so there always are some.

The runs were shortened to 15 s of floods. They had 16 cores of a 32-core VM, while three other scenarios ran on the rest, and each has its own figure.

| | Small appends of 4 ms or more at a node | Quiet write p99, ms | Floods write and read, MiB/s |
|---|---|---|---|
| Neither change | 537, 599, 703 | 14.8, 13.4, 14.5 | 333 to 346, and 1,248 to 1,367 |
| Long queues make room | 367 | 9.7 | 332 and 1,161 |
| Only small writes count | 318, 262 | **35**, 8.2 | 175 and 533, then 310 and 1,018 |
| **Both** | 224 | 9.3 | 320 and 1,024 |
| Both, with compaction in steps of 24 slots, and light volumes remembered for 10 s. Not kept | 338 | 13.4 | 316 and 1,238 |
| Both, with such steps, and half as much in flight on flash. Not kept | 496 | 18.7 | 320 and 1,092 |

The run with 35 ms was the VM's first, while the other clusters were being filled. The floods lose about a twentieth of their writes and up to a fifth of their reads.

**As written, the scenario still failed three runs of three with both changes,** with 10.2, 14.6 and 14.2 ms. In the last two the load itself ran over 2 ms late. So the gain at the nodes is shown, and that in the p99 is not.
The slow appends that are left wait longest before their batch, at journals that are three quarters full. Slow writes also spend 3 to 15 ms outside the nodes, which includes waiting for a processor. The scenario has not had a whole VM to itself since.

## The stopwatch

| Option | Result |
|---|---|
| Pass a trace through every function | Not built. It would touch every signature between a request and a node |
| Add up spans | Not built. A request waits for several nodes at once, so the sum would exceed its latency |
| **Laps on a task-local stopwatch** | Kept. Whatever has made the request wait takes the time since the last lap. A quick request takes no lap |

Nodes say in each answer how long they had the call, and whether a spindle was needed. What no stage claims counts as network,
which therefore includes waiting for a processor.

Its first use was on a scenario that had failed after a change of timing: a node freezes while the gateway's network is full. Over
twelve seeds, seven had a write that took over 2.5 s, and nearly all of it was queueing. Logs gave up on nodes that were no later than the
rest, and sent everything again through the full link. Then they opened a replacement extent only after giving up. Now they
wait while every copy is late in an overload, and open the replacement while they wait for a straggler. Two of the twelve seeds still take 2.6 and 3.0 s.

## Finer rules of caps

This is the detail behind [the manual's page](../docs/guide/volumes.md), as it stood at release 0.4.0.

**Caps** hold for all of a volume's clients together, through whichever gateways, and take effect on open connections.
Requests over a cap wait their turn and never fail. A rested volume may burst by a tenth of a second's worth, and a larger request waits for the rest. A trim
counts as a request with no bytes. A limit that is left out of `cap` stays as it is, and `none` lifts it.
A cap on operations counts reads, writes, zeroings, trims and requests for block status. Each of the volume's snapshots has the same cap, for itself. Comparing two snapshots counts as up to about 70 operations of each, for every GiB.

With `--burst 60s`, a volume saves up to a minute's worth of what it leaves unused, and may spend that at any speed. A new volume starts with all of it, so a guest boots quickly.
When a volume goes to another gateway or thread, it keeps only what it has saved since it was last used.
