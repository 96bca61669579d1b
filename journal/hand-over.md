# Handing over a volume that is still being recovered
<!-- Volumes: an owner that is asked for its volume while it recovers it, and stalls after a partition -->

A client that kept changing gateways stopped each recovery of its volume before it had saved anything.
An owner now keeps the volume for as long as its recovery makes progress.
A fixed wait was tried first, and only moved the limit.

**Problem.** A client that times out moves to another gateway, and its first write there moves the volume. If the recovery
takes longer than the client's patience, each owner was stopped before it had saved anything, and the volume was never
served, sealed or repaired. [Three seeds](many-machines.md#100000-seeds) showed it.

| Option | |
|---|---|
| Wait a fixed time for the recovery | Tried, with 3 s. It only moves the limit: a scenario with a longer replay was still stuck after 120 s |
| Checkpoint part of a replay | The log cannot be written until its old end is settled, and a stuck owner cannot write at all |
| Let the controller refuse to move a recovering volume | It would have to be told of progress, and the owner knows already |
| **The owner waits while its recovery advances** | Chosen. No message or record changes |

Progress is a step that cannot recur in one epoch: the extents' ends found, slots mended, a slice or page read, an append
acknowledged. After 3 s without one the owner goes, since the next may reach nodes that it cannot. Those 3 s count from the
last step, so an owner that has long been stuck goes at once. A dead owner is replaced when its lease ends, as before.

Three more things threw work away, or kept readers waiting:

- The checkpoint that saves the replay had 1 s. It too is now waited for while it advances, unless the gateway is stopping.
- Requests that had waited for the recovery were turned away the moment that it ended. They now get up to 1 s, and those
  whose client has gone are dropped.
- A read that was forwarded to an owner with no clients was sent back to claim the volume, which was always promised to the
  restless writer. An owner that is recovering now answers it first.

The price: an owner that advances slowly, over a bad link say, is not replaced by a faster one until it is through.

## The stalls of 23 s

[The audit](audit.md) saw them three times on VMs. In the two runs whose logs were kept, three of eight nodes were cut off for 16 s, which under
4+2 stops a volume, and it came back up to 10 s after the partition's end.

**Wrong guess: TCP.** Linux sends again 26 s after a loss, which fits the times. In network namespaces many sockets were
indeed waiting for that, but the caller had already closed each one that we looked at. The simulator can now back off in the same way, and in 44 runs
of that partition with shallow queues every volume was written again within 1.2 s.

**What reproduced it** was a client like the audit's, 128 deep and catching up after the stall, on few spindles: in 2 of 8
simulated runs a volume came back after 5.7 s and 6.5 s, so 22 s in all. In the one that we traced, the volumes that were back first filled the
spindles' queues. Each of the dependent reads of a recovery then waited about 3 s, so the owner seemed stuck, the client
timed out after 5 s, and the next owner began again. The logs from the VMs cannot confirm this cause, and in one run a shared volume also waited
5 s at a time when the disks should have been idle. That run has not been repeated.

| Option | |
|---|---|
| A class for recovery, ahead of clients | The replays after a gateway's death would hold up every other tenant |
| Always read as a repair | Under load it would cap every replay at 30% of the disks |
| **Ask again as a repair, after 300 ms without progress** | Chosen. It lasts until the requests that waited for the recovery are answered |

Behind a backlog of 9 s, a volume's first write took 9.1 s before and 1.4 s after. In four of the simulated partitions the last volume
was back after 2.3 to 4.2 s, where it had been 1.3 to 6.5 s. Other changes had come between, so only the worst case says much.

The seeds now check that every volume answers within 15 s of the last fault. Seed 3001599 failed that, once in about 5,000: one read
went unanswered while others read the same block. **Wrong guesses:** a new connection's wait for older ones, and TCP. The read was late, had begun to
decode around its node, and held the turn for that. Then the direct read failed, and a second detour waited for the turn of the first, which was
no longer polled but had not been dropped. So would every later reader of those slots. With only that changed, the seed passed.

Seed 58 then showed that a page read *can* recur in one epoch. An owner's last checkpoint had nowhere to go, while its cleaner read back an evicted page four
times a second, so it never left. Now each page counts once.
