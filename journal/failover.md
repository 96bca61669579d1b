# A dead gateway behind a failing controller

**Problem.** A client should be served within 10 s of its gateway's death. [Starved VMs](many-machines.md#250-machines) took 16 and 21 s, and one kept a starved controller
as leader for 14 s. [The audit](audit.md) saw nearly 30 s with a lone controller that kept dying. Each wait on the way was listed, and given a story in
`sim/tests/stories/failover.rs`. Times are virtual, from one seed each, with a client that gives up after 5 s.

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
Then a story showed the stale read. Holding that renewal for a heartbeat, by when the nodes would expose the rollback, mended it, but let leases lapse under
starved controllers. So for that long it was granted only what the record had left.

That was still wrong: it took a heartbeat's time for a heartbeat. An independent audit cut the nodes off, or restarted the controller just then, and had stale
reads in 57 and 19 of 60 seeds. The limit is now in the record, so it outlives a term, and ends only when heartbeats bring the later stamp back.

The records brought a trap. A leader that nobody reaches writes them for every gateway, and its own writes used to count as proof that somebody reached it. Only confirmations count now.

The next audit found that with most nodes away, the one or two witnesses might be heard just after the others. So no inherited lease now ends in a term's first half second.
That can add as much to the figures above, which were not measured again. A third audit beat that too, with an outage of all controllers. So few witnesses no longer do:
the gateway waits for as many domains as there are copies. Four repairs in a row is the price of leaving the design's simple rule, and a fourth audit beat the last. [The jury](jury.md) replaced them all.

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
That is near the limit: with every controller running for 1 ms in 500, a lease still lapsed for a moment in 6 of 24 seeds.
