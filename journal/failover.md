# A dead gateway behind a failing controller
<!-- Control and operation: a dead gateway's lease across failovers, replacing a starved controller, and where the time after the lease goes -->

A client should be served within 10 s of its gateway's death, but each controller failover began the dead gateway's lease again.
The controller now records what is left of a silent lease, and a standby replaces a leader that keeps stalling.
In the simulator, the slowest of these cases fell from over 22 s to 9.3 s.

**Problem.** A client should be served within 10 s of its gateway's death. [Starved VMs](many-machines.md#250-machines) took 16 and 21 s, and one kept a starved controller
as leader for 14 s. [The audit](audit.md) saw nearly 30 s with a lone controller that kept dying. Each wait on the way was listed, and given a scenario in
`sim/tests/scenarios/metadata/failover.rs`. Times are virtual, from one seed each, with a client that gives up after 5 s.

| The gateway loses power, and | Before | After | The wait |
|---|---|---|---|
| A read is forwarded to it at 5 s, over an idle link | 10.0 s | 6.6 s | The link took 5 s to give up, though the volume had long been free. The controller is now asked meanwhile |
| So do the leading controller, etcd's leader and a node | 9.1 s | 7.8 s | The lease began again after the failover |
| They follow after 0.9, 2, 3.5 and 5 s | 10.0, 11.3, 12.5, 13.9 s | 8.7, 8.1, 8.2, 7.8 s | The same, and a second for the dead node's copy, which was not needed |
| The only controller restarts every 2.2 s | Not in 22 s | 7.2 s | The same, each time |
| The only controller stalls for 0.5 s in every 0.75 | 10.8 s | 6.5 s | Each stall was added to every lease |

Over 64 moments for the second failure, the worst was 9.3 s, when it came at 6.1 s and the failover itself was what was left to wait for.
The first row matters most: at 10 s the client gives up again, and takes the volume to a third gateway. That fits the 50 reconnections in the stall of 16 s,
but **the VMs were not run again**, so it is not shown to be their cause.

## A lease that outlives its controller

The design had a new controller wait a whole lease. That is safe, and without bound when controllers keep failing.

| Option | |
|---|---|
| A shorter lease | It must outlast a failover, or every failover stalls every client. And it would still begin again |
| Record each renewal | A write for each gateway, 2.5 times a second, and no use without a common clock |
| Take a refused connection for a death | A firewall refuses too |
| **Record what is left of a silent lease, and count from the predecessor's last sign** | Chosen. It needs only durations, and writes nothing while all is well |

Every renewal is confirmed by a change of the head, so none was answered after the standby first saw the head that it then replaced. Time in which the standby could not see the store
is not taken off: a rollback may hide in it. The record is deleted in the round that confirms a renewal. 
A rollback of just that round brought the record back, and a gateway that was cut off again then served old data. We first wrote that down as a limit.
Then a scenario showed the stale read. Holding that renewal for a heartbeat, by when the nodes would expose the rollback, mended it, but let leases lapse under
starved controllers. So for that long it was granted only what the record had left.

That was still wrong: it took a heartbeat's time for a heartbeat. An independent audit cut the nodes off, or restarted the controller just then, and had stale
reads in 57 and 19 of 60 seeds. The limit is now in the record, so it outlives a term, and ends only when heartbeats bring the later metadata version back.

The records brought a trap. A leader that nobody reaches writes them for every gateway, and its own writes used to count as proof that somebody reached it. Only confirmations count now.

The next audit found that with most nodes away, the one or two witnesses might be heard just after the others. So no inherited lease now ends in a term's first half second.
That can add as much to the figures above, which were not measured again. A third audit beat that too, with an outage of all controllers. So few witnesses no longer do:
the gateway waits for as many domains as there are copies. Four repairs in a row is the price of leaving the design's simple rule, and a fourth audit beat the last. [The jury](rollback-quorum.md) replaced them all.

## A starved leader

It answers every ping in the end, so it was never silent for 1.2 s. A leader that resigned by its own clock could not know that anyone would do better. So the standby
decides: it must see both pings and pulses stall for half of 6 s, and must not have stalled itself. If the work is what makes a leader slow, each controller gets
one turn in five minutes. Counting five stalls instead of their time was tried first, and with stalls of 1.1 s the leases ran out before the fifth.

**A surprise.** With every controller starved, leases ran out although every renewal was answered: the gateway gave up on each after 1.1 s, and threw the answer away.
A controller that is heard from after it has missed its time now gets twice as long. One that is not is passed over for 2 s.

## Afterwards

Seeds 7,200,000 to 7,209,999 were clean, with these changes, before they were last rebased. Real processes were run on a crowded machine, at low priority. These are the
longest stalls in the outside checks, and where a row has both figures, the two builds ran side by side:

| Load, on 32 cores | `control-faults`, gateways (limit 12 s): before, after | `node-faults`, kill, freeze and limp (limit 1 s): before, after |
|---|---|---|
| About 250 | not run, **14.9 s**; that phase alone, **19.6 s** | not run, **4.2 s** |
| 150 to 250 | **14.5 s, 13.8 s** | **4.6 s, 4.9 s** |
| 90 to 120 | 7.9 s, 7.3 s | 0.07 s, 0.06 s |

**So a starved gateway still misses the 10 s.** In the run of 19.6 s each session ended on time, and the whole cluster had 0.6 cores. The rest of the stall came after the lease, and was not traced.
That is near the limit: with every controller running for 1 ms in 500, a lease still lapsed for a moment in 6 of 24 seeds. Taking late renewals has not ended that.

## After the lease

**Problem.** [On 64 VMs](scale-runs.md#1024-nodes-on-64-machines-overloaded) the clients of two dead gateways stalled for 14.3 and 15.3 s. Those logs have no
times for a takeover's steps, and gateways now log them. But the counts say something. Each client had two paths and waited 5 s on each, so
**one that is not answered by 10 s goes back to the dead gateway, and loses 5 s more.** About 17 and 32 of the 64 had given up once more than the others. Their successors were the two
slowest of the five, with 65 and 97% of their reads slow in that step. The controllers that died with them will have brought the 10 s nearer, by how much is not known.

So the same loss was staged on ten machines: a gateway with 64 volumes and 4,700 op/s, two nodes, the active controller and an etcd member, all cut off silently.
With the successor's network capped at 500 Mbit/s, which carries that load and its own with room to spare, the old build did worse than on the 64.

| On ten VMs, two runs each | Before | After |
|---|---|---|
| The session ends | 6.7 to 7.2 s | 6.8 to 7.1 s |
| The last volume is recovered | 8.0, 7.5 s | 7.4, 7.2 s |
| Longest stall | 8.0, 7.6 s | 7.4, 7.2 s |
| Capped: the slowest replay | 4.6, 12.5 s | 0.13, 0.12 s |
| Capped: the last volume is recovered | 19.7, over 20 s | 7.8, 7.4 s |
| Capped: longest stall | **19.8, 25.5 s** | 7.9, 7.5 s |

The lease is 6.4 s of that, and the controller's failover the other 0.3 to 0.8. Finding a log's end took 0.1 s, which is the wait for the dead node's copy. Writing its last
records again and sealing took up to 0.33 s. No answer was wrong. The two causes:

- **Replay fetched whole slots, to look at 12 bytes of each.** Up to 1,000 records in each of 64 tails are 250 MB, and tails may be 16 times as long. Reads that were late in that queue were asked
  again, as repairs and of other copies: in the simulator, tails that were 8 s of a link took 26. Now the node checks the slots and sends their tags. Parity is bytewise, so tags are decoded from tags.
- **The first volumes back starved the rest.** Each has 7 s to catch up on, 128 requests at a time. A volume whose log was on the dead node needs about a dozen round trips,
  and each waited behind all that. Now, for up to 3 s of any recovery, volumes that began to serve in the last 5 s run 8 requests at a time.

| In the simulator: 16 volumes, a link of 12 MiB/s, six seeds | The last volume's first write |
|---|---|
| Tags alone | 16.3 to 17.9 s |
| Hold back only requests that arrive after the recovery | 8.5 to 9.6 s. At 10 MiB/s, over 18 s: those that had waited fill the link by themselves |
| Hold back all, until every waiting request has been answered | 7.3 to 7.5 s, but they go 8 at a time even if the link is idle |
| **Hold back all, until the recoveries end** | 7.4 to 7.7 s, and under 8 s at 10 MiB/s |

**Not mended.** Every volume now answers by 8 s, but on the capped link 56 and 65 connections were given up afterwards, for a request that took over 5 s, and such a client
then waits out its dead path. In a run on one machine, the link was full from 7 to 12 s, while clients caught up, the dead nodes' pieces were decoded, and their rebuild ran. Takeovers whose
time is a starved processor's are not helped much either: at a load of 150 on 32 cores, which the cluster could not carry even before the cut, the stalls were 9 to 23 s, against 27 to 28.

**Dropped.** A write that waits for a lease sleeps up to 0.2 s between claims. Waking it sooner gained 0.15 s at most.

## Stalls under relentless faults

[The audit](audit.md) has phases with a fault every second or two, and stalls of 10 s and more. Six of its scenarios were run twice with each connection, grant and recovery logged, and a dozen
of the longest stalls, of up to 26 s, were laid against the faults. Recoveries took under 0.5 s, unless nodes were paused or the controller was away. The rest:

| The time went to | |
|---|---|
| No controller, for up to 8 s at a time | A fault in force |
| One lease after another, as each new owner was killed in its turn | A fault in force: 6.4 s each |
| A whole lease after a lone controller's restart, however long it had been down | Ours, and kept: nothing tells it how long that was |
| Writes waiting for room, on a full cell or one that had lost its largest nodes | Ours, and meant: up to 60 s while room may come. A client with a fixed depth then sends no reads either |
| **A whole lease after a paused controller resumed** | Mended. It read the renewals and claims that a gateway had sent before it died, and even gave it volumes. It now drops those of a caller that has hung up: 0.4 s instead of 6.5 in the simulator |

A gateway that dies during the 250 ms for which its claim is held can still be granted the volume, which costs a lease.

One false alarm turned up too. A takeover that had to wait fenced its empty extents again after they had been deleted, found no witness, and had status advise `weir node forget`.

## Every failure and time-out

This is the detail behind [the manual's page](../docs/design/fault-model.md), as it stood at release 0.4.0.

| Failure | What happens |
|---|---|
| The leader crashes | A standby takes over at its next ping. It pings every 0.1 s |
| The leader freezes, or nobody can reach it | A standby takes over after 1.2 s |
| The leader's link drops large packets, as with a wrong MTU | A standby takes over within about 11 s |
| A node's or a gateway's link drops large packets | It counts as cut off within about 10 s. The node is rebuilt, and the gateway loses its volumes |
| The leader is starved, and keeps stalling for 0.4 s or more | A standby that does not stall takes over once that adds up to 3 s in 6. One that has led in the last five minutes does not, since it may be the work that is too much |
| Every controller is starved | The leader stays, and callers give it twice the time |
| The leader loses the store, but not its peers | It stops answering after 1 s, and a standby takes over after 2.5 s |
| The store is slow, or loses requests | Commits and renewals overlap, and are [repeated until answered](slow-store.md#keeping-commits-coming). The recorders extend the leases whose renewals are late |
| A new leader fails before it has answered a ping | Up to 5 s, since it may only be loading |
| Controllers cannot reach each other | Nothing, so long as gateways reach the leader. In a cell without gateways, controllers that equally many nodes reach take turns to lead, ever more slowly |
| A new leader has heard from too few nodes | It serves no volume and takes no command but `weir go-on` and `weir node forget` until more are heard or given up, since only they can tell of a [rollback](../docs/design/control-plane.md#detecting-a-rollback) |
| Too few recorders can [save a change](../docs/design/recorders.md#saving-a-change) | No command is confirmed, except that nodes can be forgotten. Writes wait until the others are back or forgotten. Once those are lost, writes get ENOSPC, but a connection's first may go on waiting |
| Several nodes are away or have just restarted when a leader takes over, or the store has been restored | No volume changes gateways for 6.4 s: the [grace period](../docs/design/recorders.md#running-ahead) must pass. Attached volumes carry on, once the store is validated |
| A gateway or node cannot reach the leader | It goes [through a standby](../docs/design/control-plane.md#dead-links) within a second, and status warns |
| More nodes reach a standby than the leader | The standby takes over after about 3 s |
| The leader's clock is outside its certificates' validity | It accepts no new connection, so nodes stop reaching it within 4 s, and a standby takes over |
| No controller reaches most nodes | The leader stays, and has nothing cleaned for lack of room. Writes wait. Reads go on while it reaches [enough recorders](../docs/design/recorders.md#running-ahead) |
| etcd takes 1 s for each commit | A write that needs a new extent waits for one commit. A connection's first write waits for two. Reads do not wait |
| Every controller is down | Connected clients [go on](../docs/design/control-plane.md#without-a-controller), since the recorders extend the leases. After an hour that takes all of them. Writes wait once the [credit](../docs/design/credit.md) is used up, and nothing connects |
| An API server fails | Nothing is lost. The caller [repeats its request](../docs/guide/api.md#errors-and-repeats) at another |
| An etcd member dies or freezes | Commits move to another within 0.3 s, or wait for one election |
| etcd has no majority | Commits wait. [Connected clients go on](../docs/design/control-plane.md#without-a-controller). The leader resigns after 15 s, and one is elected when etcd returns |
| The store is empty, rolled back or restored | The leader [recovers it from the recorders](../docs/design/recorders.md#recovering-a-store), and writes wait meanwhile. If one of those is silent, that takes `weir go-on` |
| A value in the store is missing or corrupt | Whoever reads it names it in the log, and does not lead. Erase the store, and it is recovered |

| Who waits | For | How long | And then |
|---|---|---|---|
| Gateway | A read from a node | 30 ms | It probes the node. One that is heard from is waited for, unless it is slow while all others are prompt |
| Gateway | Any sign of life from a probed node, while others answer | 55 ms, and longer where nodes keep pausing | Reads and logs go around it until it answers |
| Gateway | A node whose answers keep coming 4 ms or more after those of others | 1 s | The node is late. Reads and logs go around it for 5 s after that has ended, and up to 5 min after relapses |
| Gateway | The last copy of a busy log's append | 2 ms after the others, and longer if copies often trail | It seals the extent, and appends to other nodes |
| Gateway | An append to a node that is behind but working | 0.7 s | The same |
| Gateway | A renewal of its lease | Half of the lease, which is 2 or 6 s | It asks the recorders, and stops answering if the lease runs out |
| Gateway | Progress in a recovery, when another gateway wants the volume | 3 s | It hands the volume over |
| Gateway | A client's handshake | 60 s | It closes the connection |
| Any role | An answer on a connection | 0.3 s | It moves the connection to a relay, if one gets through |
| Any role | One of a name's addresses | 0.25 s | It tries the next one too, and later begins with the one that answered |
| Any role | TCP's acknowledgement of data, or of a probe on an idle connection | 90 s | It closes the connection, so a client whose machine has died holds nothing. A client that is only paused keeps its connection. If its machine dies meanwhile, that is noticed within 7 minutes |
| Any role | A controller's answer | 1.5 s | It asks another controller |
| Leader | A node's heartbeat, which comes every 0.4 s | 1.5 s | The node is suspect |
| Leader | An answer from a node whose heartbeats arrive | Up to half a minute | The node is suspect |
| Leader | A suspect node | `rebuild_after`, by default 10 min | The node is lost |
| Leader | A gateway's renewal | 6.4 s, or 2.4 s if it has a short lease and a client is waiting | Its volumes can be granted to others, once the recorders have recalled its lease |
| Leader | The renewal of a gateway whose successor has proved it dead | 0.55 s, unless its connection has closed | Its session ends |
| Leader | Room for a write, while cleaning or encoding makes no progress | 3 to 60 s | Writes are refused |
| Leader | The store | 1 s, and 15 s | It stops answering, and then resigns |
| New leader | Nodes to validate its store | No limit | |
| New leader | Nodes to rule out a lease that its store has forgotten | 6.4 s | The grace period ends |
| Standby | The leader's answer to a ping | 1.2 s | It takes over |
