# A gateway on several threads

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

**The wrong guess** was that shards could call the controller on connections of their own. The simulator's story of a failover failed at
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

Fewer threads batch more, so they are added late: above 80% of a core, measured as processor time. Time spent waiting for a core does not
count, or a machine that is short of cores would answer with more threads. The hottest volumes move, which takes the fewest moves. One that
fills a thread by itself stays, and its neighbours leave.

In the simulator a thread's load is its polls times a cost. Random seeds also move volumes and stop shards for no reason, and stall single
threads for up to 8 s.
