# Two gateways after a rollback
<!-- Control and operation: why no rollback lets two gateways serve one volume, after four patches that did not do -->

After a rollback of the metadata, two gateways could serve one volume, and four patches each closed only one case.
A new leader now grants nothing for a whole lease, unless enough nodes have confirmed that its store is not behind.
The nodes that are asked are the same ones that must record each grant first.

**Problem.** [Leases that outlive a controller](failover.md#a-lease-that-outlives-its-controller) rest on a record that a rollback can bring back. Four patches each
closed the case that an audit had found, and the next audit found a narrower one. They all borrowed the rule that protects acknowledged writes, whose witnesses are
other nodes: those that take pieces. So the nodes that had to know and the nodes that were waited for were chosen by different predicates, and did not always overlap.

Writing the argument down, instead of the fifth patch, showed a hole that the design's own rule has too. It waits a whole lease before it *takes* a volume from anyone.
But a store that has forgotten a grant takes nothing: it gives away a volume that has no owner. A gateway that has only read has told no node. A scenario had its stale read at once.

| Option | |
|---|---|
| Every term waits a whole lease before any grant | Sound, and needs no node. But a gateway's death and a controller's add up to 14 s, and a controller that keeps restarting never grants |
| Trust a standby that has watched the store without a break | Nothing for a lone controller, and an etcd election is a break |
| Wait for every gateway to speak, and have nodes witness only sessions | No cost to a hand-over. But a second more to join a cell, and a grant that is still on its way is known to nobody |
| **Wait a whole lease, unless a quorum argument says that it is needless** | Chosen. When in doubt the price is 6.4 s, and never a wrong answer or an outage |

What made it simple was that last point. The patches had no fallback, so each had to wait for few enough nodes to stay available. With one, the rule can ask for nearly all of them.

## What the argument needed

Each of these was a gap in the first draft of it.

| Gap | Mended by |
|---|---|
| A witness restarts and forgets, or comes back wiped | It vouches only after a whole lease in touch. Then it has been told again, or the rollback is older than any lease |
| Comparing incarnations with the store would do that too, but a term that dies young records the new ones for the next | The same: the node counts, and not the store |
| A heartbeat that was sent before the witnessing arrives after the rollback | Only one with the new term's own metadata version vouches. And a metadata version of another term is kept until a controller has checked it |
| A deposed controller gathers its witnesses after they have vouched for its successor | It confirms its term after witnessing, and not before |
| The witnesses joined after the point that the store goes back to | A newcomer's enrolment is witnessed first |
| No node objects to a restored store | A restore empties the jury, so its first term waits |
| A standby counts time in which the leader stood still, but a rollback hides in a gap of its watch | The count starts again after a gap |

`rollbacks.rs` has a scenario that draws faults and the point of the rollback at random, over 1,500 seeds. It fails without witnessing, without probation, and without the rule for restarts.

## What an audit found in it

The argument was about grants, and an independent audit found three stale reads beside it, the same hour.

| Found | Mended by |
|---|---|
| **An owner needs no grant, only a renewal.** Its replacement is rolled back, and it comes back and serves, even from a store that has been exposed. 20 seeds of 20, with no node away, and far older than the jury | A lease that has run out is revived only on the terms of a grant |
| An old store gives a lease, and the true one is put back and does not wait for it | No term gives a lease before it has been witnessed. So the limit after a silence need not be stored any more |
| A frozen leader finds its own head again, and carries on without probation | Probation begins again after 3 s out of touch. Resigning was tried first, but then every outage of etcd is a failover |
| A newcomer's seat is rolled back, but not its enrolment | Every node must vouch, seated or not |

The audit's own random scenario, with three gateways and many rollbacks, had failed in 19 of 9,400 seeds. It is now among the tests.

A second audit was asked first whether *ordinary* faults had got worse. They had, and that mattered more than the two stale reads that it also found.

| Found | Mended by |
|---|---|
| After 8 s without etcd, nodes that had been rebuilt long before were waited for: a stall of 273 s, where it had been 2.4 | Beginning again leaves out the nodes that are lost. Leaving out the suspect ones too was a stale read, which a third audit found |
| A volume with 2 copies that had to wait for two dead nodes held up its gateway's volumes with 3 | A lease is revived for each number of copies apart |
| The first renewal after an outage was held for news, so a store that kept going away never gave a lease | It is answered at once |
| A join is rolled back, and the next gateway gets the same session. Older than the jury | Each term skips a random stretch of numbers |
| A heartbeat from before the last write counts as its node's word. Older too | Only one with the term's metadata version does |

**Not mended.** A new leader that reaches gateways but no nodes now stops reads too, where it stopped only writes. Resigning would help, but with every node really gone the leaders would take turns,
and each term starts the long waits again. Lapsed leases come back 0.2 to 0.8 s later than they did. A lease or a grant now takes several commits, so a store that keeps going away
stalled reads for up to 54 s where it had been 17, and a hand-over on a busy store with a latency of 1 s took 39 s where it had taken 19.

## What it costs

- A grant takes one more commit, and a round trip to nodes.
- After a restart of the whole cell, the first attachment waits 6.4 s, even if the stop was orderly.
- A cell with a quorum of dead nodes that nobody has forgotten has the design's slower failover.

It also gives something back. The last patch needed as many live domains as copies before a lapsed gateway could read. A third of them now do.

**A surprise.** The scenario with every controller starved began to fail. Its cause was older: a gateway threw away renewals that came late, though a lease counts from when it was
asked for and is good whenever it arrives. It now takes them.
