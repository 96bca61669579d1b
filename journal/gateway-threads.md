# A gateway on several threads
<!-- Volumes: shards under one session, and moving a volume with its clients -->

A gateway's one thread had no time left at about 40,000 op/s. Its volumes are now spread over shards, under one session.
Shards are added and stopped as the load asks, and a volume moves between them with its connections and its map.
The figures are at the end, with the goals that were missed.

**The problem.** At half of the main job a third of the machine was idle, while the busiest gateways each took over a core and the median
read waited 2.7 to 3.8 ms. [The event loop](event-loop.md) had done what could be done for one thread.

## What is shared

| Design | For | Against | |
|---|---|---|---|
| Each thread is a whole gateway, with its own session | Hardly any new code: a move is a hand-over | Sessions multiply by the threads, in every cell. Status, adoption and attachments would all have to learn that several sessions are one gateway | not built |
| A fixed number of shards, which threads take turns to run | No volume ever moves to follow the load | Every shard has its own connections to every node, busy or not: 192,000 in `thousand` with 12 shards. Two hot volumes of one shard stay together | not built |
| One session on a main thread, and shards on demand | The controller is unchanged. An idle gateway has one shard | Volumes must be able to move | **kept** |

The main thread serves no volume, even when there is one shard. So there is one path for every connection, which every test takes, and
neither TLS handshakes nor renewals wait behind clients' requests.

**The wrong guess** was that shards could call the controller on connections of their own. The simulator's scenario of a failover failed at
once. Only the renewals show which controller is active, and whether it is slow or dead, so each shard waited out the dead one again.
Their calls now go through the main thread, which also keeps the controller at one connection for each gateway.

The lease is copied to the shards, since all threads read one clock. A renewal waits for the report of every shard. That looked like a
cost, but without it a gateway with one hung thread would keep that thread's volumes for ever.

## Moving a volume

A volume is a web of tasks and shared pointers, so it is not sent across. It is closed as for a hand-over and claimed again, which reuses
the code that the simulator and the model have tried hardest. It costs a few commits at the controller. Three things keep the pause short:

- The volume takes a checkpoint while it still serves. If that takes over 250 ms, or renewals are late, the move is called off.
- If its requests do not finish within 100 ms, as when writes wait for room, the move is called off and the clients go on.
- The unchanged pages of its map go along. One is used only if the new map looks for it at the same location, so it cannot be stale.
  The read counts do not go along. What is on flash stays there.

Forwarded requests and news for a volume that is moving wait on the main thread, in order. That matters for one message: told to hand over
a volume that it has no route for, a shard releases it, which would be wrong if another shard were serving it.

A connection can now be delayed between its handshake and its first read. On a shared volume its client may have given up meanwhile, so the
check for [abandoned writes](abandoned-writes.md) counts silence from the handshake, and its state moves with the connection.

## When

[Busy gateways](busy-gateways.md) has since changed these rules.

Fewer threads batch more, so they are added late: above 80% of a core, measured as processor time. Time spent waiting for a core does not
count, or a machine that is short of cores would answer with more threads. The hottest volumes move, which takes the fewest moves. One that
fills a thread by itself stays, and its neighbours leave.

In the simulator a thread's load is its polls times a cost. Random seeds also move volumes and stop shards for no reason, and stall single
threads for up to 8 s.

Two faults were found in moves after they had landed. A move stalled for a second when background work opened an extent after the log had been told to
rest (5 seeds of 60 in the simulator's scenario, and none of 40 since). And two hot volumes could stay together once every thread was in use, since no thread had room
for either. One of them now changes places with cooler volumes.

## Figures, and the goals that were missed

These are from a quiet 32-core AMD EPYC VM, with files on tmpfs. The node's store, scheduler and cache were rewritten in the same days, so a comparison with
5a1a03f is of all that together. **Every goal of speed was missed.**

**`one-gateway`,** at c9aa209, one run each. All answers were right. The limit for a read's p99 is 5 ms.

| | op/s | Cores | Read median | Read p99 |
|---|---|---|---|---|
| As written | 149,500 | 15.6 | 2.0 ms | 13 s |
| Over TCP alone | 151,400 | 16.4 | 1.1 ms | 7.5 s |
| With 6 threads | 145,100 | 12.9 | 1.5 ms | 7.9 s |
| As written, earlier: split at 70%, pauses from 32 streams, no exchanges | 146,300 | 16.5 | | 17 s |

A gateway now carries 150,000 op/s where it carried 40,000, but a fifth to a third of the reads stay seconds late. That is about the share of the hottest volumes. Each
must do 9,400 op/s with 16 in flight, so it needs a mean under 1.7 ms, and half of that to catch up after the cold start. We did not confirm this volume by volume.
Shorter runs with the earlier settings, once caught up, had medians of 0.6 to 1.1 ms and a p99 of 12 to 420 ms. So raising the limit to 80% may have been a wrong turn.
**Try next:** let the balancer see which volumes are held back by their latency, and give each a thread of its own with no pauses. Processor time cannot show that.

**`peak`'s cluster and load,** in runs of 5 s with no failure, shortly before c9aa209. The scenario itself was not run.

| op/s | Weir's cores | Read median and p99, ms | µs for an operation, nodes + gateways | Shards of one gateway |
|---|---|---|---|---|
| 150,000 | 23 | 2.6, 14.3; 2.4, 10.5 | 94 + 59 | 2 |
| 225,000 | 25 | 5.1, 63; 4.9, 95 | 70 + 42 | 3 |
| 300,000 offered, 278,000 served | 26 | 96, 3,965 | 59 + 34 | 3 |

The limit has moved from one thread to the whole machine, which also runs the load.

**`peers/compare`'s loads,** one shortened run each, and not that script itself.

| | 5a1a03f | c9aa209 | Over TCP alone |
|---|---|---|---|
| Op/s | 372,000 | 250,000 | 246,000 |
| µs for an operation, nodes + gateways | 22.5 + 18.7 | 35.0 + 23.3 | 39.2 + 26.1 |
| Read p99 at 100,000 op/s, ms | 2.4 | 2.7 | 2.8 |
| One read, and one write, ms | 0.11, 0.16 | 0.13, 0.18 | |
| One volume, op/s | 73,300 | 62,600 | |
| Sequential reads, and writes, MiB/s | 2,030, 934 | 1,483, 498 | 1,787, 492 |

**The profile** of small requests is flat. Files are a fifth of all processor time, sockets nearly as much, sleeping and waking a ninth, and copies and allocations that miss
the processor's cache a tenth. Most of the loss is in the nodes. A lone append writes two pages of journal, a destage reads each slot back by itself, a cache write reads its edge pages,
and every request passes the device's scheduler, which is 5% of all. A MiB written costs the nodes 13 ms in place of 5. It is read back and copied three times on its way to the spindle,
and handed between threads in slices of 256 KiB. Having one thread do a file's large writes took that from 17.6 ms to 13.2, but the rate went from 579 MiB/s to 498, on another VM.
**Try next:** destage large appends from the bytes that arrived, as the old store did; encode one commit while the last is written; let an uncontended flash read skip the scheduler's queues.

**Mutual TLS** cost 21, 22 and 24% of the op/s for each core, in three pairs of runs (4 gateways, 6 nodes, 4 KiB at depth 32, with the client on TLS too). The cipher is about 5% of the time, and
the rest is mostly copies and allocations in rustls's buffered interface. **Try next:** its unbuffered interface, or the kernel's TLS, which these VMs lack.
