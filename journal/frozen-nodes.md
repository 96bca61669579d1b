# A node that is killed or frozen, and processes that are restarted
<!-- Volumes: finding a frozen node by its silence, and what a rolling restart waited for -->

A write waited for three things in a row: for its append to be late, for a probe to fail, and for the controller's store.
Now a node *seems frozen* once it has said nothing for 12 ms after a probe. The log opens its next extent then, and moves at 55 ms.
A rolling restart was slow for other reasons, chiefly our own throttle on recoveries and one seek for each leaf of the map.

All real figures are from sixteen nodes in memory at 20,000 to 24,000 op/s. Unless a row says otherwise they are one run each on sixteen
cores of a shared, busy 32-core VM, at real-time priority. `WEIR_LOG=info,slow_requests=debug` logs each slow request by stage, and showed nearly all of this.

## A kill looks like a freeze

**The wrong guess** was that a killed node costs one broken connection and one new extent, as it does in the simulator. In a rolling restart,
gateways ejected each node for a late probe, and only 10 to 15 ms later saw its connections close. Linux frees a dying process's memory before it closes its
sockets, which took about 80 ms on that machine. A node of true size has far more memory.

So finding a frozen node is the general case. A node or a controller that is *asked* to stop now shuts down its sockets and then exits.
That is done off its own thread, so the signal still ends a process that is stuck.

## Finding a frozen node

| Option | |
|---|---|
| A shorter timeout for probes | A node that pauses for 50 ms would be ejected for 300, and its reads decoded |
| Probe sooner, after 5 ms | Not built. With 64 gateways, each node would get thousands of probes a second, and each costs it a read and a commit |
| Count the silence from the first unanswered call | Not built. That call may be waiting for a spindle, and a pause of 25 ms would then pass for one of 55 |
| A spare extent on other nodes, always open | Not built. It must be the next in the log's order, so every extent would have to avoid the nodes of the last. On unequal nodes that wastes space, and 3,000 volumes would hold twice the room |
| **A state that only prepares: the node seems frozen** | Chosen |

It takes a probe with no sign of life for 12 ms on either connection, and an answer from another node to a later probe. A queue in the
gateway's own network cannot cause that, since it delivers in order. The state ends with the first byte from the node, and changes nothing in its health.
A mistake costs some hedged reads, and an extent that is opened early and then used in its turn.

Under the main job's skew, the longest write in the second of a freeze took 75 ms. In the simulator a store that takes 25 ms for each request
no longer adds to it, and a pause of 50 ms moves no log. The wait used to stretch with the usual time of appends. It no longer does, since
silence is better evidence than lateness.

## What is left of the stall is reads

Writes now stall for 35 to 93 ms at a kill or a freeze, mostly 61. But the goal of 100 ms for every volume is **not met** on sixteen nodes with thirty spindles.
The failed node's hot blocks must be decoded, which keeps the other spindles full for most of a second. A busy volume goes on being answered from flash meanwhile.
A quiet one whose hottest blocks were on that node has nothing else to be answered, and stalls until its turn comes among dozens of volumes.

So a volume with under 50 requests a second now has a head start of one round in each spindle's fair queue.

| | Requests over 170 ms, of volumes with at most two over 120 | Longest stall, ms |
|---|---|---|
| A freeze, without the head start | 75 | 268 |
| With it | 25 | 262 |
| A kill, without (a freeze follows in the same run) | 72 | 345 |
| With it | 32 | 340 |

It spares most quiet volumes, and not the unluckiest. Under this skew about half of all volumes are quiet, and they still queue behind one another.

## Waiting for the network

One seed in 240 of the scenario of volumes that catch up through a narrow network stalled for 10.03 s. [The overload's entry](overload.md) had the
cause: a log waited longer for a queue in the network only once a third of the nodes were known to be slow. That takes a few rounds of probes, and by then
logs had moved and sent their records again. Now each straggler is judged by its own probe of reads. If that is late too, and no other node has done better, the queue is not the node's.
Over the same 240 seeds the longest stall is 9.04 s, and only that one is over 9 s.

## A rolling restart

| Where the time went | What was done |
|---|---|
| Each node's writes waited 60 to 90 ms, as above | It hangs up first |
| A node was back in 150 ms, but needed three probes, the first up to 500 ms later. Several were read around at once | A new incarnation is probed at once, and one probe is enough |
| A gateway took its checkpoints after it had disconnected its clients: 90 to 200 ms | It takes them while it still serves, and then leaves in 20 to 60 ms |
| For a second after a gateway's start, its busiest volumes ran eight requests at a time, to make way for other volumes' recoveries | They make way only for recoveries that find an open log, which means that the last owner failed |
| Each leaf of each map cost a seek, though dozens share a slot. Reads waited up to 260 ms for them | While the cache is under half full, a leaf brings in its neighbours within 32 slots |

Keeping all stored pages on flash was not tried. Every checkpoint would push hot blocks out for pages that are seldom read.

## The outside checks

As written, at 49aedd4, one run each, side by side on two halves of a quiet 32-core VM.

| | Before, at 4debd44 | Now |
|---|---|---|
| `restart --under /dev/shm` | Failed: write p99 61 ms, 2.12% of reads slow | Passed: 10.1 ms, 1.32% |
| `long-rebuild` | Failed: write p99 42 ms, longest stall 297 ms | **Failed:** 9.6 ms, but a longest stall of **463 ms** |

Nodes and rewarming changed between those builds too. That stall was not traced, but in every run in memory that was, the long requests were reads.

## Slow seconds with nothing failing

We looked for them again, with each slow request's stages. At ordinary priority on the busy VM, whole seconds were slow, and nearly all of that time was
outside the nodes, waiting for a processor. At real-time priority on the same VM they were gone: in two runs of 30 s, each second had 50 to 100 slow reads, nearly all
of them misses. The active controller was killed in both, and that second had 60 to 80.

We suspected that a new controller forgets the garbage allowance's history, and so has the busiest volumes all clean at once. That would fit
[the 64 machines](many-machines.md), where the busiest gateways suffered most. It is not so today: in three simulated cells, no more was cleaned after a failover than before.
That leaves the processor, which three of those gateways shared with a controller. It is shown for one VM, and inferred for the 64.

## The writer as a state machine

`log/state.rs` places and acknowledges records, `log/demand.rs` decides which extents to ask for, and `log/lateness.rs` when to leave a node.
None has a clock, a call or a node's handle, so each is tested by itself. `log/writer.rs` holds the calls and the timer.
