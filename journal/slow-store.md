# A metadata store whose commits take a second
<!-- Control and operation: serving while etcd takes a second for each commit -->

With etcd on slow disks, every request waited up to 42 s. Five waits were in series, and etcd lost its own leader.
With commits that take 1 s, the longest request of an attached volume in the simulator is 1.1 s, and nothing changes
while the store is fast.

## The problem

An audit put three of five etcd members on disks of 20 op/s. Reads need no controller, but they need a lease.

| What waited for what | Now |
|---|---|
| A request to etcd was given up after 0.3 s and sent to the next member, which is as slow. The limit doubled only after six misses, and fell again with each success | A late request is also sent to the next member, and the first answer counts. Late means twice what recent answers took, and at most 0.6 s |
| A round of commits began only when the last had ended, so a caller waited for up to two commits | While a round is under way, the next begins 150 ms later. Each expects the head that the one before leaves, so one that overtakes merely fails and is sent again |
| A renewal waited for a confirmation, and then for the changes that its news reveals: up to four commits, out of a lease of 6 s | After 0.4 s it takes its news at once, and waits for both together |
| A heartbeat waited for everybody's changes, and was given up after 0.8 s. A node that restarted could never have been welcomed | It waits only for the changes to its own node |
| A volume opened one extent at a time, the cleaner's among them | Openings overlap. Once one has taken 150 ms, the log asks for all that is queued and all that will come meanwhile |

## Numbers

In the simulator, with every request to the store delayed by 1 s, and 200 op/s for 90 s:

| Longest request | With the first four changes | With all five |
|---|---|---|
| Steady load, extents of 16 to 256 slots | under 2 s | 0.02 to 0.96 s |
| A node restarts meanwhile | 2.7 s | 1.1 s |
| After a rest, a burst that fills eight extents | over 2 s | under 2 s |

## On real etcd

The simulator's store is too kind, and so was a proxy that delayed each answer. So we delayed each `fdatasync` of two of three members
with `strace`, for 12 to 20 s, under 300 op/s on a shared, busy 32-core VM. That found three more things.

- **etcd lost its own leader.** A member answers nothing while it syncs, so with an election timeout of 0.5 s the leader saw no majority and
  stepped down. The timeout is now 1.2 s. The price is that commits wait 1.2 to 2.4 s, and not 0.5 to 1 s, when etcd's leader dies.
- **One overtaken round slowed all that followed,** since each was sent again by itself, and out of order again. Now all are sent again together,
  and any round's success stands for those before it.
- **A member whose own disk is slow answers half as fast** as the others: 1.4 to 3.6 s against 1.1 to 2.1 s, with syncs of 1 s. We tried comparing the
  members with a probe every 2 s. It found the better one too late, and we dropped it for asking the next member sooner.

| Each sync takes | Slow members | Commits take | Longest request, one run each |
|---|---|---|---|
| 0.5 s | Both followers | about 0.5 to 1 s | 0.04 s |
| 0.5 s | etcd's leader and a follower | about 0.5 to 1.6 s | 0.09 s |
| 1 s | Both followers | 1 to 2 s | 0.04 s; 14.7 s before these three changes |
| 1 s | etcd's leader and a follower | 1.1 to 3.6 s | **9.0 s** |

## Keeping commits coming

The last row above, and a scenario in which a store of 1 s loses one request in twenty, both let leases run out. We had put that down to the rule that
withholds leases after 3 s without a commit, and marked the scenario as a known limit. But the gaps were of our own making. No rule of leases has changed.

| What made the gap | Now |
|---|---|
| A lost round was sent again only when it had timed out, and those behind it failed. Two losses in a row made 3 s | All unanswered rounds of up to 64 KiB are sent again, in order, every 0.4 s. This replaces the resending that followed a failure |
| The pulse stopped while a round was under way, so with few callers one commit of 3 s was a gap of 3 s | The pulse goes on, with up to 12 rounds under way |
| A gateway sent its next renewal only after the last, so two commits had to fit into a lease | An unanswered renewal is repeated every 0.5 s, and each answer extends the lease from when its own copy was sent |

The first change alone made the scenario pass, but not real etcd. There we delayed each sync of etcd's leader and a follower by 1 s for 30 s, under 300 op/s
on a shared, busy 32-core VM.

| | Longest request in each run |
|---|---|
| Before | 0.7, 3.5, 5.3, 6.7 and 7.3 s |
| With the first change | 0.06, 0.07 and 6.5 s |
| With all three | 0.03 to 0.06 s in seven runs |

In the simulator the lossy scenario, and the burst after a rest, each pass with 200 seeds. The price is that a slow store is sent each round about five times.
A repeat fails its comparison and changes nothing, and etcd syncs many at once. A store that answers within 0.1 s is sent nothing more than before.

We also thought of sending every round twice at once. That suits the simulator, whose losses are independent, but not etcd, which loses all that it is sent during an election.

## What else we considered

**A longer lease** would ride out more, and make every takeover as much slower. **Confirming by a read** instead of a commit is
cheaper, but etcd has [served stale reads](metadata-store.md). **Keeping a spare extent** for every attached volume would spare an idle volume its one
commit, at the price of an open extent for each of thousands of idle volumes.

**What went wrong on the way.** In the first design, rounds that were sent again were spaced 20 ms apart, and they sat that pause out even when their
turn had come. A store that was away for 3.2 s and back for 0.6 s, again and again, then let the lease run out. An old scenario caught it. Another caught a starved leader that had been replaced, and kept its nodes by answering their heartbeats: after a pause of its own, a leader now answers none until a new round has ended.

## What still takes longer

A connection's first write needs a claim and then an extent, so two commits, and an attach needs three.

If no commit ends for 3 s, the leader must assume that it [has been replaced and the store rolled back](rollback-quorum.md), and it withholds leases until nodes have witnessed its
store. That takes two more commits, and on a slow store the lease runs out first. The rule stays, since a stall is better than a stale read. The leader logs a warning when it applies.
With syncs of 1.5 s on etcd's leader and a follower it still did: a request waited 5.1 s, against 15.7 s before, in one run each.
