# Busy gateways
<!-- Nodes: when threads split and pause, and keeping their turns short -->

Under a heavy load, a gateway split its threads too late and too slowly, and its hottest volumes fell seconds behind.
Threads now split sooner and several ways, an overloaded one leaves its queue in the sockets, and pauses follow the traffic.
The processor time of a request did not fall, and the median at half of the main job is still 2 ms against a goal of 1.

Unless a figure says otherwise, it is from one run of 3 s on a quiet 32-core AMD EPYC VM, with files on tmpfs and no failure. Each table
is from another VM, and the node's store changed between them. So only the rows of one table can be compared.

## Where the time goes

A gateway makes 2.6 sends and 2.6 receives for an operation, and the nodes 1.6 of each. At the peak a link carries a few hundred messages
a second, so there is nothing to batch. No read ends in `EAGAIN`, and a gateway sets its timer once in a hundred operations. Openings,
seals and the controller take about 2% of all, and a gateway's cleaners 7% of its time.

Waking a halted core is up to a quarter of a gateway's profile, and the rest is flat. The same gateway takes 18 to 22 µs for an operation
when it sleeps once in 40 operations, and 55 µs when it sleeps once in three. After each sleep, even its first instruction waits for memory.

| Attempt, at 150,000 op/s on the cluster of `peak` | µs, gateways + nodes | Read median and p99, ms | |
|---|---|---|---|
| As it was: 12 shards in 8 gateways | 50 + 92, 49 + 90 | 3.5, 20; 4.8, 27 | |
| No pauses | 46 + 91 | 10, 315 | |
| Poll and yield for 60 µs in place of pausing | 47 + 95 | 3.8, 46 | not kept |
| Scheduler slices of 200 µs | 48 + 93 | 4.9, 39 | not kept |
| Each node pinned to one core | 45 + 81 | 6.5, 168 | not kept: a real node has its own machine |
| Split at 45%: 30 shards | 64 + 87 | 2.6, 11 | |
| 15 shards, heaps on huge pages | 55 + 89 | 2.3, 9.0 | the pages were not kept: a node held up to 1.1 GiB |

Profile-guided optimisation saved a gateway about 5%, side by side on a shared, busy VM. That is not worth a generated file in the repository
which goes stale with each change. Rings in shared memory were not built. We estimate a tenth for them here, and next to nothing in a real cluster.

## Splitting

Those runs showed shards that never slept, though they used under 60% of a core: they waited for one the rest of the time. The balancer
saw nothing wrong. And a new shard could not split for 5 s, since all its volumes had just moved, so threads were added one at a time.

- A shard splits above 60% of a core, or above 40% if it has work 80% of the time. Above 90% it splits four ways.
- Its busiest volume stays. Moving it cost the most, since it has the least room to catch up.
- `one-gateway` now has its 12 threads within 1.5 s of its first split.

**The wrong turn** was to move volumes only above 80% once all threads were in use, because moves had coincided with slow seconds.
Two hot volumes that share a thread hold each other back, so the thread never gets that busy, and 8 or 16% of all reads stayed late for good.

An overloaded thread also took in every request that was offered, so that each step of a move took a whole pass over them. One was seen to
stay alone for a minute, probably because its moves were called off. A loop that has been behind for 2 ms now lets connections in by turns
(`linux/src/admission`). At 225,000 op/s that changes nothing, as it should.

## Pauses

| At 225,000 op/s, with 25 shards | µs, gateways + nodes | Sleeps of nodes for an operation | Read median and p99, ms | Write p99 |
|---|---|---|---|---|
| None | 47 + 70 | 0.54 | 3.5, 15.6 | 27 |
| Up to 400 µs, as they were (three runs) | 47 + 62 | 0.46 | 3.0 to 3.7, 10.4 to 13.6 | 25 to 36 |
| Up to 700 µs, on nodes | 47 + 59 | 0.38 | 3.1, 8.7 | 25 |
| Up to 900 µs, on both | 46 + 56 | 0.34 | 3.6, 8.6 | 18 |
| Always 1,000 µs, on nodes | 48 + 53 | 0.28 | 3.4, 33 | 72 |

At 150,000 op/s the same build gave a median of 2.0 ms and a p99 of 4.6 and 5.1 ms. So pauses pay on nodes when cores are short, and they
may now reach 800 µs. But in `one-gateway` they only cost: the median was 0.47 ms without, 0.75 with them, and 1.0 to 1.3 once they
grew faster. A volume with 16 requests in flight and 12,000 op/s to do needs a mean under 1.3 ms. So now:

- Only what a pause overruns beyond 60 µs counts as a lack of cores.
- The period grows no further once a turn gathers six messages.
- A shard that one volume dominates does not pause (`shard/traffic`).

Pausing or polling for the few streams of `peers/compare` made its closed loop slower in every setting, and saved nothing.

## Long turns

Timing every poll showed that over half of the cleaner's time was in polls of more than 500 µs. It now yields every 64 slots, and encodes
rows on another thread. The brake on cleaning waited for a load of 80%, which a shard no longer reaches. It now applies above 40%.
With cleaning always paced, `one-gateway` had under half as many reads that took over 10 ms inside the gateway (two runs against one).

A checkpoint used to encode all its leaves in one poll, and they may be 16,384. It now encodes 16 at a time, and any leaf first that is about to change.
That change was held back at first, because it tipped a scenario that passed only by its seed. [That tail has been mended](neighbours.md).

## What is missed

[Cache misses](cache-misses.md) has later figures.

`one-gateway` failed all four runs on a quiet VM, with a read p99 of 0.9 to 5.7 s. Those came before the last changes above: the rules for
pauses, the brake, and undoing the wrong turn. The last changes were run only on a shared, busy VM, at 90,000 op/s. That failed too,
with a p99 of 2.9 s: it caught up by the ninth second, and fell behind again at the tenth, which is when all its volumes begin to clean.
In 3 s runs of the earlier build that had caught up, the p99 was 2.6 to 6 ms. `peak` itself, with its failure, was not run, and nor was TCP alone.

**Try next.** For `one-gateway`, have volumes begin to clean at different times, and let the front tell the balancer which connections are always at their depth. For the peak, only fewer
messages would help much: a write is six, and passing it along its copies would make it four.
