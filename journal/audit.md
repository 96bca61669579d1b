# An independent audit
<!-- Finding out whether it is right: an independent attempt to break each promise -->

Every test had been written by an author of the code that it tests.
Independent audits therefore listed the promises, and tried to break them on real processes with checkers that share no code with Weir.
This entry records each audit, the commit that it ran on, and what it found.

**Problem.** Every test had been written by an author of the code that it tests. An independent audit listed
[the promises](../docs/reference/promises.md), and tried to break them with a checker that shares no code with Weir.

## On one machine

Ten scenarios on real processes, with throttles and flash on, and stripes in all but the two about copies. The
machine's load was about twice its 32 cores or more, so nothing here says anything about speed.

| Tried | Checked, besides every read |
|---|---|
| Two nodes destroyed under 4+2. During their repair a controller, a gateway, an etcd member and two more nodes fail. Then two more are destroyed | |
| Nodes frozen as a write is acknowledged. Everything stopped at once and two of three copies wiped, for each pair of four nodes | The bytes are in three nodes' files |
| Three power cuts under ext4, two of them during recovery, and two disks lost | |
| Full clusters of 4+1 and 4+2, overwritten through crashes, then losing their largest node | Headroom at every sample |
| A drain through the deaths of the controller, the drained node and a receiver | |
| Two nodes flapping nine times. Old, rotten and empty disks, each with a takeover | |
| Shared volumes and hand-overs every 0.4 s, while gateways die and freeze and etcd loses its majority | No late write |
| The largest node rebuilt under load | |

There was no wrong answer in 383,065 aligned requests and 238,728 unaligned ones, which raced within blocks. No
extent was co-located or narrow in 1,437 samples. Twelve recoveries lasted long enough to be held to their stated
bounds, and the closest had 8.9 s to spare.

After the fixes below, the scenarios were run again on a debug build, and nine passed. The tenth was itself wrong: it
kept one of four nodes frozen for 22 s, so that node was lost and writes were rightly refused. That part now has five nodes.

## On 9 two-core VMs

Eight nodes, three gateways, three controllers and three etcd members, each started with flags, and one client
with 1,200 requests a second on 4+2 volumes. Partitions cut off the active controller, gateways and up to three
machines, some one way only. Then all servers lost power, and one with a node, a controller and an etcd member was
destroyed. In two runs no acknowledged write was lost, no request failed, and no extent was co-located.

## Found

1. **A rolled-back store served old data.** A restarted gateway remembers nothing. If it claimed a volume before any
   node had spoken to the controller, it got the old checkpoint, and read stale blocks once the nodes were up.
   The tests started everything together, and never read during the refusal. It was found by reading why they
   passed, and shown in the simulator. Now no volume is granted until a majority of nodes has been heard, or any one
   after the rest are suspect. Waiting for all would let one dead node delay every attachment after a failover.
2. **Abandoned writes landed late on shared volumes:** 285 blocks in the first run's partitions. The simulator had
   just found the same in forwarded writes. With its fix, [rounds](abandoned-writes.md), the second run had
   none through all faults among the servers.
3. **They still do if the client itself is cut off from its gateway:** 98 blocks, after two one-way partitions of
   10 s. Volumes that are not shared had none. A gateway cannot tell that a new connection replaces the old one, so
   this was left as a stated exception, and [narrowed later](abandoned-writes.md).
4. **Just after a failover, status is too cheerful.** For up to 4 s, nodes that have not been heard show as suspect
   while `degraded_bytes` is zero. Their data now counts as degraded until they have been checked.
5. **Not explained:** in both runs a volume stalled for 23 s. In the second, that began as three of eight nodes were
   cut off for 16 s. The 16 s are expected under 4+2, and the rest is not.

## Tests that had been changed after they failed

Their first versions were mostly not kept, so each was judged by what its name claims.

| Test | Verdict | Now |
|---|---|---|
| Refusal of an empty or rolled-back store | Too weak. It looked only at status, and repair would have hidden a deleted copy | No read or write is served, before or after the nodes start. The refusal lasts, and nothing is rebuilt |
| Garbage of a dead gateway, on larger nodes | Sound: nodes of 4 MiB take only 704 of its 1,024 blocks | Also runs on those, filled |
| A full cluster refuses even overwrites | The dropped assertion was wrong, as it counted a dead node's room. But without it nothing showed that the refusal was needed | Asserts it for the survivors, on four shapes |

## Not tried

Five etcd members, several cells, TLS and clock skew on real machines, until [the third audit](#repeated-at-552b937). Anything at true size.

## Repeated at 35b62f7

A second independent audit ran the same twelve scenarios once, and the run on nine two-core VMs. Eleven scenarios and the VMs passed.

- **30 stale blocks on shared volumes,** from 0.4 s after a frozen gateway woke. Abandoned writes had landed late. [Since reproduced and fixed](abandoned-writes.md).
- **Paced repair broke the bound:** under saturating reads, 3 copies took 88 s against a stated 59 s. Pacing had been added to the bound's
  overhead and not to its work. It now allows a job for every two spindles, not six, and the same probe then kept the bound, with 4 s to spare.
- The stall of 22 s on the VMs recurred. A recovery that is aborted by each hand-over has since been fixed, and may be its cause.
  A later search found [another](hand-over.md#the-stalls-of-23-s).

## Repeated at 552b937

A third independent audit aimed at what had changed since: the event loop, large requests, doubt, metadata versions, refusals, deferred
replay and the drains. **It saw none of the five promises broken.**

### On one machine

The twelve scenarios and 26 new ones, on real processes. The machine's load was up to twice its cores, so nothing here says anything about speed.

| New | Checked, besides every read and every late write |
|---|---|
| Overlapping faults drawn at random, one every second or two. Every role is killed or frozen, gateways also while they leave, and disks return empty, old or rotten, or one tier of them does. Under requests of up to 4 MiB, sweeps, rivals on shared volumes, sparse volumes of 16 GiB with 1 MiB of map cache, TLS on every hop, and two cells | No error |
| The same on full clusters with trims, and a full cluster under large overwrites | Headroom afterwards. No read or trim fails |
| Packets dropped one way or both, between clients and a gateway, and at the servers' ports | Shared volumes are held to the same rule |
| The store rolled back under load by 3, 0.5, 0.1 and 0.03 s | It is refused, or has lost nothing |
| Six power cuts under ext4 during large writes and replays. Real disks that fill up. All nodes frozen, and two never waking | |
| Rebuilds while reads or large writes saturate the spindles, during a drain and a scrub, and onto one spindle | Every stated bound |
| Two of eight nodes lost under 4+2, which leaves no headroom | Writes are refused, and reads go on |

All 38 passed at 552b937: no wrong answer or late write in 2,568,039 aligned requests, and no wrong byte in 943,635 unaligned ones.
No extent was co-located or narrow in 5,563 samples. Of 24 recoveries that were held to their bounds, the closest had 4.8 s to spare.
Over a hundred more runs at 3c3f11d, 61d49fe and 48371c0, with several draws of faults, had no wrong answer in 8.0 million aligned requests.

Three runs failed by the audit's own fault. One expected writes to go on with two of eight nodes lost under 4+2: it now runs on nine,
and on eight with refusals allowed. One did not recognise status's words for a rolled-back store. In one, another scenario's
mount namespace kept the file system alive through its power cut.

### On ten two-core VMs, at 48371c0

That commit lacks only 8a2c9f2, which changes what a drain does after a failed write. Nine nodes, three gateways, three controllers and
**five etcd members** went through six partitions, two of them one way, clocks set an hour forward and back, and a power cut. Then two
machines were destroyed, each with a node, a controller and an etcd member, and a third lost power during the repair. Redundancy was
whole 27 s after the second was destroyed. Next the client was cut off from a gateway four times, and last everything was read
with two more nodes stopped.

In 369,782 requests under those faults there was no error, wrong answer or late write, **on shared volumes too,** where the first audit
had 98. No extent was co-located in 252 samples. The longest stall was 18 s, as three of nine nodes were cut off for 16 s. That of 23 s did not recur.

### Found

1. **A refusal can take a minute.** With two of eight nodes lost under 4+2, writes waited for 60.7 s before the first ENOSPC, since
   cleaning might have made up the shortage. That is [by design](space-accounting.md), but the promise did not say so. It does now.
2. **In that state status can show no data as stored,** and all as garbage. It was seen once, while the two lost nodes were running on
   full disks. Nothing was lost. **Fixed since:** what the lost nodes had yet to delete was counted as the members' garbage. So was garbage
   on lost nodes, and that of an ownerless volume did not shrink as it was encoded.
3. **Faults in a row add up to stalls of nearly 30 s** with the embedded store. The logs of the longest show the only controller
   away again and again while a dead gateway's lease was being waited out. A lease [no longer starts again](failover.md) with each controller, though the time with none still adds to it.
4. The list of promises lacked cells, rebalancing, maintenance, long jobs, growing, caps and migration. All had tests, and every
   test that it names exists.

Still not tried: anything at true size, failed syncs under a real file system, and TLS or several cells on separate machines.

## Repeated at c3a90d1

A fourth independent audit read the one change since, which spaces the starts of paced repairs. **That change breaks the fifth promise
during a drain.** The other four were not seen broken. The machine's load was two to three times its cores.

The 38 scenarios ran once, and all passed: no wrong answer or late write in 2,452,857 aligned requests, no wrong byte in 848,967
unaligned ones, and no extent co-located or narrow in 5,408 samples. Of 24 recoveries, the closest had 6.0 s to spare. The second
audit's rebuilds under saturating reads passed too, with 2.5 s to spare for 3 copies and 6.0 s for 4+2.

**Found by reading: a drain starves repair.** The whole cell shares one allowance of starts, which goes to nodes in the order of
their ids, whatever their jobs are for. With clients active and jobs short, a drain's moves onto the first nodes take all of it.
A degraded extent on a later node waits for them, and the bound does not count them.

| Under light reads, while a node is drained | Stated | At c3a90d1 | Without the change |
|---|---|---|---|
| The controller alone: 8 nodes, 3,000 extents, jobs of 0.1 s, one piece missing on the last node | 6 s | 48.8 s | 0.2 s |
| Real processes: 11 nodes, pieces of 1 MiB, 18 flipped bytes and a scrub | 6 s | Broken in both runs. The one that was traced stayed degraded for 14 s | Kept, in one run |

The first row is the cleaner proof, since a scrub finds damage bit by bit. The existing scenario with a drain missed it, probably because
its saturating reads make jobs slow. By the code, extents with no redundancy left neither wait for the allowance nor use it.

**Fixed:** only degraded extents now use the allowance, or wait for it. The first row is the test `a_drain_under_clients_does_not_hold_a_degraded_extent_past_its_bound`.

## Repeated at 16e4e7b

A fifth independent audit read that fix and 33683f3, and found no fault in either. **But a drain can still break the fifth promise,
in a cell with more than one policy.** The other four were not seen broken. The machine's load was about twice its cores.

The 38 scenarios ran once, and all passed: no wrong answer or late write in 2,642,461 aligned requests, no wrong byte in 1,116,522
unaligned ones, and no extent co-located or narrow in 5,534 samples. Of 24 recoveries, the closest had 6.0 s to spare.
The flipped bytes during a drain, which broke the bound above, passed in one run. No sample caught anything degraded, so it gives no margin.

**Found by reading: a drain's moves can be ahead of a repair in a node's queue.** Since fb86921 the queue is ordered by how many more
pieces an extent could lose, and then by its id. A whole extent of 2 copies ties with one of 3 copies that has lost one. So the degraded
extent waits for every move of a volume with a lower id, and the bound does not count those moves.

With real processes, 7 nodes held 2 GiB in 2 copies and 256 MiB in 3. Under light reads, a small node was killed and two others were drained.
Each row ran once, and times are from the start of the phase.

| Created first | Stated at 6 s | Last seen degraded |
|---|---|---|
| The volumes with 2 copies | 7 s more | At 20 s. The same 24 MiB waited from 8 s to 18 s, while 521 other pieces were built |
| The volumes with 3 copies | 11 s more | At 7 s |

By the code, the wait grows with the drain, and the same tie exists between 4+1 and a degraded 4+2, and within the one policy of 2 copies then 4+2.
Those were not run. This audit changed no code.

**Fixed:** degraded extents now go before whole ones, and `a_drain_under_clients_does_not_hold_a_degraded_extent_past_its_bound` covers two policies.

## Repeated at 2dc44d2

A sixth independent audit ran 39 scenarios once, with 519 faults and 2,669,514 aligned requests. The probe of a drain under two policies now passes, with 9.0 s to spare.

- **Two stale blocks on a shared volume,** in a scenario that had passed three times. A gateway's packets to its clients were dropped for 6 s.
  Abandoned writes probably landed late. The connections had 128 requests unanswered, which is the edge of [a stated exception](bugs/late-write-on-shared-volume.md),
  but that was not the cause. **Since reproduced and [fixed](abandoned-writes.md#a-hang-up-can-trail-by-seconds).**
- The other four promises were not seen broken. The closest of 24 recoveries had 5.0 s to spare.
- By reading: repairs are still *planned* in order of what they can spare alone, so a drain of over 32,768 extents could delay one.

## Repeated at 4c7d079

A seventh independent audit read all that had changed since 1719e7a, which had not been tested together. **It found one way to a stale read,
which takes a rollback of the store.** That has been fixed, but for a [narrower case](#repeated-at-535a97e). No other promise about data, placement or the bound was seen broken.
The machine's load was two to five times its cores.

| On real processes | Runs | Faults | Aligned requests | Unaligned |
|---|---|---|---|---|
| The 39 scenarios | 39 | 511 | 2,771,898 | 642,165 |
| The drain under two policies, both ways, and five times the cuts that gave the last audit's stale blocks | 7 | 32 | 1,669,872 | |
| Ten new ones | 10 | 300 | 731,962 | 336,012 |
| Eight of those and eight old ones, with other faults | 16 | 560 | 883,897 | 267,591 |

All passed, with no wrong answer or late write, and no extent co-located or narrow in 10,579 samples. Of 25 recoveries that were held to their bounds,
the closest had 7.0 s to spare. The new scenarios are:

- A gateway frozen or cut off for about its lease, while two controllers, an etcd member and a node fail. Controllers and gateways that run in bursts.
- Clients that give up after 1.5 s, behind stalling nodes.
- 40 volumes that trim and write on a full cluster, with headroom checked at every sample, also while gateways and controllers fail.
- Two drains through random faults, and gateways that leave idle cells during failovers.
- Disks of formats 1 and 2, written by older builds, killed under load and started with this one.

In the simulator 3,794 new seeds were clean, and 687 of several cells. So were 1,389 nearly full cells that lost a node after a drain had only just been allowed
(in 307 it had already ended), and 4,000 seeds of `however_controllers_fail_an_owner_has_stopped_serving_before_its_successor_writes`.
That scenario catches a doubled leaderless interval, and a lease's record that is not deleted.

### Found

1. **A rollback can cut a lease short.** A silent gateway's lease is on record as over. It renews, and is cut off again, and the store goes back to the record.
   Its volumes are taken at once, while it still answers reads. The guard against that assumes that the nodes have a later metadata version half a second after the record
   is deleted, and only the controller that deleted it knows to wait. In the simulator there were stale reads in 57 of 60 seeds with the nodes cut off from the controller meanwhile,
   and in 19 of 60 with the controller restarted around the renewal. By the code it is new: every successor used to wait a whole lease.
   **Fixed** in 38d8eec: a record is kept until heartbeats bring the later metadata version back, and all 120 seeds pass.
2. **Abandoned trims kept their connections' seats.** One change dropped abandoned requests from two lanes of the log's queue, as another gave trims a third.
   Behind a trim that was held up, a volume refused connections after 1,024. **Fixed.**
3. The promises did not say that upkeep may enter the headroom after a fault, even a mere change of controller. They do now. The scenarios did not catch it happening.
4. **Not traced:** stalls under faults that never let up. With a gateway away for about its lease, the longest of a phase was 6.4 to 10.6 s in seven phases, and 21.8 s in the eighth.
   With stalling nodes and the only controller away for half of the time, it was 41 s. Those two clusters used 0.4 and 0.2 cores.

## Repeated at 535a97e

An eighth independent audit read what had changed since 4c7d079, and ran the 47 scenarios once with new random faults. All passed: 788 faults,
no wrong answer or late write in 4,422,909 aligned requests, no wrong byte in 1,596,723 unaligned ones, and no extent co-located or narrow in 7,174 samples.
Of 21 recoveries that were held to their bounds, the closest had 6.0 s to spare. The machine's load was one to two times its cores.

**Stalls.** None over 10 s followed the death of one process. Where a gateway died with up to two nodes, or with a node and the controller, clients
stalled for 6.3 to 6.7 s. With gateways away for about a lease, among other faults, the longest of four phases were 7.3 to 8.7 s. Those over 10 s were:

| Stall | When |
|---|---|
| 11.2 to 13.0 s, and 60.8 s | The cluster was full or had no headroom, and writes were refused. Where a gateway died meanwhile, no read took over 6.6 s |
| 10.0 to 10.5 s | Ten nodes were frozen for 9 s, etcd had no majority for 12 s, or the store had been rolled back |
| 14.5 s | The power failed twice in 7 s |
| 10.1 to 39.8 s, in eleven phases | Faults that never let up, or two full disks and a blackout. **Not traced** |

### Found

Both were found by reading 38d8eec, and shown in the simulator.

1. **A rollback can still cut a lease short, if most nodes were away as the gateway renewed.** "All domains that are up" may then be one or two, which a new term goes without.
   The witness need not be away afterwards, as the docs had it, only be heard a little after the others. With one witness among four nodes there were stale reads in 16 of 60 seeds,
   or in 1 if the controller stayed down for 3 s. Among seven nodes it was 3 of 60 with one witness, 1 with two, and none with three.
   **Since narrowed** ([not closed](#repeated-at-56a8218)): no inherited lease ends in a term's first half second, and all those seeds pass. One that is slower is a [stated limit](../docs/design/control-plane.md#detecting-a-rollback),
   since that again takes a heartbeat's time for a heartbeat, and can add as much to the slowest failover. To ask for half of all nodes would stop reads when two large racks of four are down.
2. **With every node's file system full, a gateway that had been silent never read again,** in 20 of 20 seeds. Such nodes serve reads but are not up, so there was no witness
   and its leases stayed at zero. **Fixed:** if no node is up, those that answer count.

Otherwise a revived gateway read again in all of 20 seeds each: within 1.5 s with an idle store, a node dead, full or draining, all nodes in maintenance, or the controller restarted.
It took up to 1.9 s if one of three nodes had just died, 5.6 s with a store that takes up to a second, and 7.8 s if one of three was cut off one way. It also did after a restore, and after all nodes had been down.

The record of a lease changed its shape under the same version number. By the code, a controller can refuse a store in which an earlier build left a silent gateway on record.
Reading found no fault in the spacing of joins, in cleaning ahead of a loss, or in the class for warming.

## Repeated at 56a8218

A ninth independent audit read the two fixes since 535a97e, and ran the 47 scenarios once with new random faults. All passed: 781 faults,
no wrong answer or late write in 3,834,986 aligned requests, no wrong byte in 1,420,692 unaligned ones, and no extent co-located or narrow in 6,944 samples.
Of 23 recoveries that were held to their bounds, the closest had 5.8 s to spare. The machine's load was up to three and a half times its cores.
Stalls over 10 s were of the same kinds as before, and were not traced: up to 40.3 s under faults that never let up, and 60.8 s where writes were refused.

Both new scenarios fail without their fixes. `a_rollback_that_few_nodes_could_expose_waits_for_them` has the steps and seeds of the last audit's probe.
Of its six shapes it leaves out one that passed before the fix, and one whose volume cannot be created.

### Found

**Half a second is too short for a healthy witness, if the cell has three controllers.** The scenario has one. With three that all lose power for up to 2.1 s as the store is rolled back,
a witness misses an answer from the one that will lead, and passes it over for 2 s. Nodes that know less are heard meanwhile, and the lease is cut short.
**Fixed** in b4160df for every shape below, but [not if a witness is draining or in maintenance](#repeated-at-b4160df).

| Nodes | Copies | Witnesses | Seeds of 300 with a stale read |
|---|---|---|---|
| 4 | 2 | 1 | 153 |
| 7 | 3 | 1 | 154 |
| 7 | 3 | 2 | 131 |
| 4 or 7 | 2 or 3 | as many as copies, or all | 0 |

The first three rows had none when no controller was ever passed over, and none with a wait of 2.5 s, whose cost to failover was not measured.
Nor were there any, in the shapes tried, when only the leader lost power, or when a lone controller froze for 0.6 s just after its start.

## Repeated at b4160df

A tenth independent audit read the five fixes since 56a8218, and ran the 47 scenarios once with new random faults. All passed: 773 faults,
no wrong answer or late write in 4,219,168 aligned requests, no wrong byte in 1,560,132 unaligned ones, and no extent co-located or narrow in 7,162 samples.
Of 22 recoveries that were held to their bounds, the closest had 6.0 s to spare. The machine was busy, and stalls were not traced.

The last audit's probe found no stale read in 14 shapes of 300 seeds each. With the old rule for witnesses put back, its first row again had 153,
and `a_gateway_whose_renewal_too_few_nodes_know_of_waits_and_status_says_so` failed.

### Found

1. **A node that is draining or in maintenance counts as a witness, but a new term does not wait for it.** So one witness too few is awaited, and the last finding returns,
   though every node is running and in reach after the rollback. With five nodes, two copies and two witnesses, there were stale reads in 65 of 100 seeds if one witness was in maintenance,
   in 60 if it was draining, and in none if it was neither. The old rule had 62 and 63. By the code the same holds for a node that the old store has as lost.
   **Fixed** by [a redesign](rollback-quorum.md).
2. **The fix has a price within the policy's tolerance.** With three copies on four nodes, two of them dead, a gateway that was cut off for a lease did not read in the next minute, in 10 of 10 seeds.
   It did under the old rule, and does once the dead are forgotten. With two dead of five, or one of three or four, it read again unaided.
3. **By reading only:** a gateway claims again only if it still holds an earlier epoch. If a delayed claim is granted after it has given the volume up,
   reads through other gateways may wait until a writer asks for the volume.

Reading found no fault in the trims' borrowing, the memory of dead links, or the runs of a map page.

## Repeated at 3ceb98c

Two independent audits attacked [the jury](rollback-quorum.md) in the simulator, and their findings are told there. An eleventh then ran the scenarios, and read all that had changed. It stopped early, to report the
first of these. By then 39 scenarios had passed, with no wrong answer or late write in 3,091,105 requests under 549 faults.

1. **A stale read, an hour old.** A leader that came back from a freeze did not wait for nodes that it had as suspect, though a successor that was rolled back may have written to just those. 20 seeds of 20. **Fixed.**
2. **Reads waited for ever,** in 8 of 200 seeds. A takeover had closed its volume to begin again, its own client had left, and reads that were forwarded to it did not make it claim. **Fixed.**
3. **Three tests had been made weaker** in [the hunt for flakes](flakes.md#disks-that-stand-still). Two were put back, and the third has a strict twin in the simulator.

Replay from tags alone took no flipped, misplaced or stale slot for good in 92 seeds, and yielding to recoveries reordered nothing in 200.

## Repeated at 97bd27f

A twelfth independent audit ran all 47 scenarios with new random faults, and all passed: 790 faults, and no wrong answer or late write in 3,035,723 aligned requests and 879,084 unaligned ones.
Both findings above were gone. Its own probes found more:

1. **The first fix was incomplete.** The five minutes for which a node is awaited ran from when it was last heard, so one that had been suspect for longer was not waited for. They now run from the absence. **Fixed.**
2. **A large stuck write landed on a later one,** in 5 of 17 runs, on a connection that was still open. The socket ran dry in the middle of it, which passed for the end of the backlog. **Fixed.**
3. **So does the write of a client that half closes,** goes on reading, and has its hang-up stuck behind a long backlog. Nothing tells it from a busy client. It is now a [stated limit](bugs/late-write-on-shared-volume.md).
4. The simulator's scenario of the nearest copy had no reader that shares only a rack. It has now.

## Repeated at 6b81270

A thirteenth independent audit **found no broken promise.** All 47 scenarios passed: 792 faults, no wrong answer or late write in 3,000,099 aligned and 718,848 unaligned requests, and 27 recoveries
within their bounds, the closest by 4.9 s. The last audit's first two findings were gone, and came back when their fixes were undone. The third is as stated. The probes of rollbacks had no stale read in 1,760 seeds.

## Repeated at ba1e3a3

After the node was rebuilt, and attachments, partial blocks, gateway threads and relays were added, another independent audit **found no wrong answer, lost write, late write or unsafe
placement.** It ran 19 trials with 1,260 faults under both policies. Each was a whole cluster on one VM, with every process in its own network namespace. It checked 32 million requests, 4.6
million of them unaligned writes, and 2,720 forced or migrated attachments. No stated bound was broken, though it was withdrawn in 291 of 1,399 samples. The simulator's 20,000 seeds from 3000000 were clean.

On earlier builds it had found four things, all since fixed:

1. After a blackout, one missing spindle kept 3-copy volumes waiting, though a whole missing node did not.
2. A spindle that was rolled back by a second or two went unnoticed until a scrub.
3. A node with a damaged table never finished recovery. The audit saw it once; a test of the node reproduces it.
4. One seed waited for ever after [a node's only flash was drained](single-disks.md#draining-a-nodes-only-flash).

Its checker at first took any acknowledged change by a new connection as the end of the old one's writes, and flagged 73 reads. In the three that were traced, that change was a zeroing of holes
elsewhere, which logs nothing. The checker now waits for a logged write, or zeroes the very bytes. An independent review called that weaker than the document, so
[the document](../docs/design/one-writer.md#connections) now states the case. Making such a zeroing wait for the log would close it.

Three checks failed on speed or time: `encode-race` and `garbage-and-loss` on eight-core VMs, and one fill that had not reached a lasting refusal within 100 s, which has not been traced.
It did not cover TLS, several cells, a slow or rolled-back store, clocks, packet loss, torn sectors, or links between separate machines.

## Repeated at 531475d

After snapshots, clones and upgrades were added, another independent audit **found no broken promise.** It ran for 15 minutes on thirteen VMs of one to six cores, with nine unequal
nodes, three gateways, three controllers and five etcd members. Its recorder and checker share no code with Weir, and the checker caught all seven faults that were planted in a record.

The power was cut 13 times, eight of them on every server. Direct I/O was disabled on eight nodes, so that a cut dropped what they had not synced. There were also 10 partitions or
dead links, 65 kills, 55 pauses, 8 failed disks, and 18 nodes that were wiped, set back or lost. Thirteen gateways were started beside a paused predecessor. One run kept the cell full.
In another, the cluster went to the next release, back, and forward for good, and no client got an error.

- There was no wrong answer, lost write or late write in 7.1 million requests. None of 1,165 attempts to write through an older connection or an ended attachment succeeded.
- Each of 1,527 snapshots held all that had been acknowledged, was a state that a power cut could have left, and never changed. All 367 groups that were taken together were of one instant.
- The data stayed right through 272 clones, 341 rollbacks, 106 undeletions, 182 renames, 99 commands to flatten and 176 changes of policy. No change was missed in 449 maps of changed blocks or holes.
- No extent had two pieces on one node in 457 samples. In one trial all the free space that status offered was accepted, and in two, deleting everything left no byte in use.
- Eight recoveries kept their bounds, the closest by 5.6 s.
- A gateway's clients paused for up to 0.8 s when it was restarted, and for up to 1.4 s when it was killed and started again. Others took over from a paused one in 6.3 to 8.4 s.

Three things were seen and not traced. Just after two failovers, `weir disk remove` once removed a disk and then said that there was no such disk. On the full cell, one group of snapshots
timed out, and none of it was made. Writes stalled for up to 29 s under overlapping faults, or on the full cell after a node was lost. Some of that is the client's own time-out of 20 s.

The code was then renamed and regrouped, and one further run of 100 s at fe05208f found nothing in 0.8 million requests and 189 snapshots. The checker was never loosened.

The audit did not cover TLS, tenants, several cells, shared volumes, drains, a rolled-back store, clocks, torn sectors, bit rot, slow spindles or latency.
It did not check that flattening and changes of policy come to an end, and it did not compute the headroom.

## Repeated at 65e08e06

A second independent audit, with the same recorder and checker, **found no broken promise** in 3.9 million requests, 653 snapshots and six timed recoveries. Two clusters of thirteen VMs had mixed policies: one was upgraded, and one filled.
There were 8 power cuts, 6 partitions or dead links, 44 kills, 31 pauses, 5 failed disks, and 7 nodes that were wiped, set back or lost. Two nodes were never destroyed at once, and the gaps listed above remain, except that conversions were seen to end.
Four accepted conversions finished although the cell was then filled, two of them across a power cut. In three, the fill raced the conversion, and all reported free space was accepted. On one machine, an earlier build stalled in the same trial.
During a conversion, status understates the free space for two copies (372 MiB offered, 660 accepted). One orderly restart of a gateway paused writes for 1.6 s, on one core and without the socket unit. Overlapping faults stalled writes for up to 21 s.
