# A metadata store whose commits take a second

With etcd on slow disks, every request waited up to 42 s. Five waits were in series, and each is now overlapped or gone.
With commits that take 1 s, the longest request of an attached volume in the simulator is 1.1 s, and nothing changes
while the store is fast.

## The problem

An audit put three of five etcd members on disks of 20 op/s. Reads need no controller, but they need a lease.

| What waited for what | Now |
|---|---|
| A request to etcd was given up after 0.3 s and sent to the next member, which is as slow. The limit doubled only after six misses, and fell again with each success | A late request is also sent to the next member, and the first answer counts. Late means twice what recent answers took |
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

Real etcd behind a proxy that delays each answer by 1 s loses no request, and commits 40 overlapping rounds. We have not put it
on a slow disk again.

## What else we considered

**A longer lease** would ride out more, and make every takeover as much slower. **Confirming by a read** instead of a commit is
cheaper, but etcd has [served stale reads](metadata-store.md). **Keeping a spare extent** for every attached volume would spare an idle volume its one
commit, at the price of an open extent for each of thousands of idle volumes.

**What went wrong on the way.** Rounds that are sent again are spaced 20 ms apart, and at first they sat that pause out even when their
turn had come. A store that was away for 3.2 s and back for 0.6 s, again and again, then let the lease run out. An old story caught it.

## What still takes longer

A connection's first write needs a claim and then an extent, so two commits, and an attach needs three. Beyond about 2.5 s for each commit, leases lapse.
