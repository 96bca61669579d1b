# Leases on nodes
<!-- Control and operation: recorders extend leases while no controller does, short leases, and a design for writes -->

## The problem

Six seconds after the controllers or etcd's majority went, every guest froze, reads too, though every node and gateway was well. And since a lease had to outlast a failover, a dead gateway cost its clients 6.5 s.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| A longer lease | It lengthens every takeover, and still ends |
| Gateways always renew at the recorders | It would delete the leader's own leases, but not before version 9 is gone. Reads would need a quorum of recorders, where three of seven and a leader now do. And each recorder would get 2.5 calls a second from every gateway of its cell |
| Recorders extend only a lease that has not lapsed | It needs no list of sessions, since an ended session has lapsed. But one pause of 2 s would stop a gateway for the rest of the outage |
| Recorders extend only while no leader calls them | A leader whose store is slow calls them, and renews nothing |
| **The leader renews, and recorders extend what is overdue** | Either source is enough, so it is at least as available as before. A healthy cell pays one call a second to each recorder, whatever its size |

The price is two mechanisms. The leader's lease is as it was, and has run out only once the recorders' has been recalled too. That is one condition in one function, so claims, detaches, evictions, deletions and changes of tenant did not change.

## Smaller choices

- **The quorums are the old ones.** As many as save a change give a lease, and as many as let a leader run ahead recall it. Those were already made to overlap, and a grant needs the latter anyway.
- **Everything is in memory.** A recorder that starts has no roll, and says that it may have given a whole lease. Saving the roll would not help, since a node that starts without a controller serves nothing.
- **A recorder that hears that its leader runs ahead drops its roll.** A later leader may lack the sessions' grants, and could not know what to recall.
- **A new leader keeps the old roll until every session has called or been recalled.** A roll of only those that had called would strike off the others at each failover.
- **A recall waits for the store to take the record of the silence.** Without that, a leader that had lost etcd would find every gateway silent, and end the reads that this is for.
- **A short lease does not make the leader impatient.** Adoption after 2.4 s would have cost an overloaded gateway all its clients. Only a claim through another gateway, or a fence, takes the lease at its real length.
- **A gateway asks for 6 s once an answer has been late,** for 30 s. The two sources are timed apart, or an outage would make every lease long, and a gateway that stays cut off would be replaced only after 10.4 s.
- **A restart ends the old session at once if its connection has closed.** The 0.55 s of silence were for a cloned machine, whose original keeps its connection.

## The model

It has one session, two leaders, a change of recorders, and a recorder that restarts on a disk which has forgotten its promise. It runs the product's `Holder` and quorums. The largest search has 667,361 states, and all nine planted flaws are caught.
It leaves out running ahead, lost stores and recorders that are given up. Scenarios and a test of the quorums' overlap cover those. The change is between panels of two, since the search was not tried with three once it had been made small.

The first version kept real times in its state, and did not finish: it had 1.7 million states after 50 s. A tick as long as a lease lets a state say only what ends with the next tick.

The rules held at the first run. Three of them had come from working through the traps beforehand, and the model shows that each is needed.

| Without this rule | What happens |
|---|---|
| A gateway names its roster, and the old panel stays until its leases are recalled | A gateway that is cut off goes on with the retired recorders for ever |
| A roll names the recorder's run, and the leader confirms its term after hearing of that | A deposed leader gives its old roll to a recorder whose disk has gone back |
| A renewal makes earlier answers to a recall void | The session is back on a roll, and its next silence ends it at once |

## What the new faults found

The nemesis now takes the control plane away for up to 80 s, while gateways freeze, die and are cut off. It also cuts a gateway off together with up to half of the nodes. Neither has shown a fault in the leases. They found two older bugs.

- **Extents leaked.** One was opened, could not be saved, and a repeat of the call was then told that there was no room. The gateway forgot the number, and the extent stayed open until the next takeover.
  The leader cannot delete it, since a late repeat may be of an extent that is in use. It now tells the owner to seal it at zero.
- **`node rejoin` removed a sound spindle.** Its order to add the disk came before the node had heard that it was accepted, and silence was taken for a refusal. This is the "no spindle" of [the simulator's journal](simulator.md). It showed in 2 of 300 seeds, which pass now. It has no named test.

Working out the roll's rules also found [a stale read](bugs/lost-grant.md).

## Results

These ran on real processes with etcd and eight nodes, in the test profile on an overloaded machine.

| Fault | Result | Runs |
|---|---|---|
| All controllers, or two of three etcd members, are killed for 60 s, and a largest node halfway through | A volume that is only read waited 0.1 s at most. Busy writers stopped after 5 to 11 s, and one that wrote twice a second when the node died. Every block was right afterwards | 1 each |
| A gateway is killed and started again | Stalls of 0.24 to 0.31 s. Release 0.2.0 had 0.29 to 0.30 s in the same trial, so **this shows no gain.** Why the old release waited for less than its 0.55 s of silence was not traced | 3 each |
| A gateway freezes, and clients give each of two paths 2 s | 2.3 to 2.5 s. With 0.2.0 and 5 s for each path, 6.0 to 6.3 s | 3 each |
| The same, with 1 s for each path | 3.2 s, probably since they are back on the dead path when the lease ends | 3 |

A release build of 4fa8aa29 ran these three times each on eight quiet cores, with eight volumes at 2,000 op/s.

| A gateway | The longest stall |
|---|---|
| Is killed and started again | 0.14 to 0.18 s |
| Is killed, and its clients have a second path | 2.4 to 2.7 s |
| Freezes, and they give each path 2 s | 2.4 to 2.5 s |
| Freezes, and they give each path 1 s | 3.1 s |

So the 3 s hold for a client that gives a silent path about 2 s. `control-faults` gives it 4 s. Its longest stall was 4.7 s on quiet cores, and 6.8 s in two runs on an overloaded machine, probably since gateways then take long leases.

## At a thousand nodes

On one quiet machine of 32 cores, `thousand` passed in its one run. While two large nodes were lost it had 49,946 op/s, a read p99 of 2.8 ms and a longest stall of 51 ms. Nearly idle, it took 1.1 cores.

These are the kernel's counts of bytes on the controllers' TCP connections, both ways, for each node and second. Each row is 20 s of one run, with 16 gateways, and with four volumes and 16 op/s for each node.

| | With nodes | With gateways | With the directory |
|---|---|---|---|
| 128 nodes in one cell | 2,628 | 434 | |
| 1,000 nodes in eight cells | 2,607 | 331 | 161 |

## What the tests missed

With the wait for the recorders taken out, the first fourteen scenarios and 24 random seeds all passed. The leader's own 6.4 s hid it, since a recall begins after 4. It shows only when a client hurries an owner that is cut off from the controllers alone, and that has a scenario now.
Taking out the wait before an old panel is dropped failed no scenario either, [until one was written for it](tests-that-guard.md).

**The first build read older bytes without end in one case,** which an independent review found. A cell had gone on from an old store, [beyond the tolerance](../docs/reference/promises.md#beyond-the-tolerance), and a late node had exposed that.
The leader stopped renewing, as it always had, but that no longer stops anybody. It has no ballot then, so it now has the rolls dropped by a call that needs none. It does so only if no copy is newer than its store, or every recovery would stop the reads.
The test of that limit had asserted the warning, and not that reads stop. The lesson is that every place which used to stop gateways by saying nothing had to be looked at, and only those that end sessions were.

Two more seeds stalled in a recovery, for causes that are older than these leases. Each has a scenario.

- A leader that was cut off from its store went on calling the recorders until it resigned, so the erased store's leader waited for 18 s. It now stops claiming to lead after 3 s.
- A restored store had other disks on record for a recorder, and had just found it silent. It told the node to let go of them, and then waited for its copy for good. A store that is not validated now says that only to a node which has answered that it has no copy.

Two kinds of failing seed are left, both seen with `--nvme` on an earlier build, and judged only from their logs.

- Lost nodes had shrunk the recorders to three, and then the store went back and one of them was destroyed. The cell waits for `recover --without`, as it must. The nemesis counts failure domains and not recorders, so it allows that overlap, and its operator only forgets nodes.
- After two old stores had been put in, 168 KiB of pieces stayed on the nodes with no record. Status names them, and `weir metadata finish-restore` deletes them. That has been [traced and mended](bugs/unsaved-pieces.md) since.

## Writes: the design for reserved room

This was the plan. [What was built](credit.md) is simpler, and uses neither the roll nor the recall.

1. The leader gives each session **credit**: a few groups of nodes, each with reserved bytes, a range of piece identifiers and a key. Some group avoids each set of failures that the policy survives. It is saved before it is given, and counts as used room.
2. When `Open` is overdue, the gateway cuts an extent from its credit, and sends a numbered **note** of it to the recorders. It appends only once those that give a lease have synced that. Seals, and checkpoints that delete nothing, are notes too.
3. A recorder takes a note only from a session on its roll, under the same roster. So the recall that exists closes the notes as well, and its answer returns them.
4. The leader applies and saves a session's notes before it ends the session, regrants a volume or frees the credit. A live gateway hands them in before any other call.

What fits as it is: the roll, the roster in each call, the recall, the drop of the old panel only after a recall, and the choice of source by lateness. What does not:

- **A recall of notes needs more answers than one of a lease.** Three of seven overlap a quorum by one, and that one's disk may have gone back. It needs as many as validate a store. So a leader that runs ahead could no longer take over a volume whose owner may have notes.
- **Notes are durable,** so they need room beside the copy, and a signature that a node cannot forge.
- **Extent numbers are the gateway's,** so an `Open` that commits late and a note must not share one. The late one is sealed empty, as a withheld extent is now.
- **Credit hides free room,** and must be recalled before a write is refused.

## The rules in full

This is the detail behind [the manual's page](../docs/design/control-plane.md), as it stood at release 0.4.0.

A gateway holds one lease in each cell, for all the volumes that it owns there. It renews the lease every 0.4 s, and checks it before it answers a read.
Writes need no clock, because the next owner fences the nodes. It also forwards only under that lease, and serves each client only under the session in which the
client's volume was looked up. So the end of a session is the end of all its clients, which [evictions](../docs/design/one-writer.md#attachments) rely on.

A grant lists up to 8,192 extents, and the gateway asks for the rest in pages of that size.

A change of leader does not start a dead gateway's lease again. Once a gateway has been silent for 1 s, the leader records what is left of its lease four times
a second, and the next leader carries on from there. [The journal](failover.md) has the measurements.

The leader gives the [recorders](../docs/design/recorders.md) a **roll** of the sessions. A gateway whose lease is half over asks them to extend it, and has a lease once a quorum has agreed.
So connected clients go on reading for as long as the controllers or their store are away. After an hour the gateway needs [every recorder's agreement](../docs/design/recorders.md#a-quorum-that-is-forgotten). While renewals are answered, no gateway calls a recorder for this.

A gateway's silence therefore tells the leader nothing. Before it ends a session for any reason but a proven death, it **recalls** the lease. It has so many recorders strike the session off that the others are no quorum, and waits out what those have given.
It begins that after 4 s of silence, or after 2 s if a client is waiting, and only while its own store answers. A change of recorders recalls every lease of the old ones in the same way, but only once the new ones have a roll and the gateways have heard of them.

| Meanwhile | |
|---|---|
| Reads of connected clients | They go on, also if as many recorders fail as [their quorum](../docs/design/recorders.md#saving-a-change) allows. A gateway whose clients rest claims their volume after 2 s if it knows no owner, and asks every 15 s whether one elsewhere has changed |
| A resting connection's write | It goes on, since its gateway has [claimed ahead](../docs/design/one-writer.md#how-weir-knows), and newer connections [give way](../docs/design/one-writer.md#how-weir-knows). It waits if the connection is only seconds old, if it is that of a migration which has not been completed, or if another connection has kept it from claiming ahead |
| Data that was moved just before | Its reads go on, since the old pieces are kept until each gateway with a lease has heard. They may wait if the cell is short of room, or a failover has come between. News is lost with its leader, so gateways fetch all their layouts again from each new one |

Recorders extend nothing once a leader has [run ahead](../docs/design/recorders.md#running-ahead) of them, or has met [an objection](../docs/design/control-plane.md#detecting-a-rollback) that no copy explains. [The journal](leases-on-nodes.md) has the options and the model.
