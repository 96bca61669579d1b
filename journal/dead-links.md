# Dead links, and leaders that give way
<!-- Control and operation: relays that only copy bytes, and a leader that gives way to one that more nodes reach -->

A link whose path is dead goes through a third server, which only copies bytes, so TLS stays end to end. One mechanism
serves every pair of roles, and a dead link costs a client at most 0.3 s in the simulator's scenarios. A leader that few
nodes reach gives way to a standby that more reach, and one that cannot give way no longer starts a storm of cleaning.

## The problem

An audit killed the one link between a gateway and the leading controller. That hypervisor's disks stopped until it was
mended, and status said nothing. It cut the leader off from six of nine nodes: three quarters of the stripes were rewritten
as copies on the other three, and reads stalled for 20 s. It set the leader's clock before its certificates: the leader
refused everybody, and kept leading. The simulator had partitions, but healed them before it checked liveness or the bound.

## Relaying

| Option | Why not, or why |
|---|---|
| A standby repeats each call under its own name, and says whose it was | The leader would have to believe it, so `impostors.rs` and the table of callers would each need a second path. A hang-up would not reach the leader, which uses it to drop the late renewals of dead gateways. It helps only calls to controllers. Not built |
| The leader gives way whenever a gateway cannot reach it | Two gateways with different dead links would trade the leadership for ever. Not built |
| **A tunnel of bytes, with a new handshake inside it** | The server sees the caller's own certificate. Order, hang-ups and back-pressure pass through. A lease counts from when its renewal was sent, so the extra hop cannot lengthen it. It lives in `Link`, below every role |

A tunnel to any address would let a gateway reach whatever listens on a controller's loopback. So the relay shakes hands with
the far end itself, and copies nothing until that has proved to be a Weir server of the expected role.

A time-out alone cannot tell a dead path from a slow server, and breaking a connection fails its calls. So a link leaves its
path only when the server **has answered on another** and is still silent on this one 50 ms later. A server that was paused
for 0.1 to 2.9 s lost no call. It takes up to 0.5 s to get there. The link returns to the direct path between two calls.

Controllers relay for callers of controllers. Nodes relay for everything else, so that no block passes through a controller.

| Dead link, at 200 op/s in the simulator | Longest request |
|---|---|
| Gateway and leader, 12 runs, both ways and each way | 0.29 s; under 0.06 s in the other eleven, which had an extent open |
| The same, and then the relay loses power | 0.01 s |
| Two gateways of a shared volume | 0.21 s |

**What we had not expected.** Three scenarios used a partition to keep a gateway from a node, or the leader from its witnesses, and the
relay went around it. One then failed, another said that it no longer reached the state that it tests, and the third would have
passed while testing nothing. They now cut the relays off too.

**What it does not cover.** A cell with one controller has no relay for the calls to it: a node behind a dead link is then lost
and rebuilt, and a gateway waits. A write to a shared volume that is being forwarded just as the link dies costs its client the
connection, since it may have been applied.

## Giving way

Every node says hello to every controller, on a connection that it makes anew every 4 s. The leader records how many it hears,
directly and through relays, and a standby compares that with its own count. It takes over after 1.5 s if it hears more than
the leader does in all, or as many while the leader needs relays for a third of them. Each such takeover improves the leader's
count, so it cannot go round in a circle. A standby that hears fewer than the leader no longer takes over from a leader that it
merely cannot ping. Without that, a gateway on the wrong side, or none at all, would have brought the old leader back.

The new connections are what exposes a wrong clock. Old ones go on working, since certificates are checked only in the
handshake. We first meant to have a controller check its own certificate, but its clock can be right for its own and wrong for newer ones.

We also thought of counting only the heartbeats that reach a standby, which needs no new call. But a node sends those only when it has lost
the leader, so a leader cut off from four of nine would look better than a standby that reaches all nine.

## The storm

We had guessed at repair. It was the cleaner. With six nodes lost the cell seems to have no room, so the controller pressed every
gateway to clean, and the output could only be copies on the three that were left. In the simulator, with every controller cut off
so that none could give way, 31 of 100 stripes were rewritten. A controller that misses more nodes than it hears now
leaves the garbage allowance where it was, and presses nobody: 0 of 100.

Suspending it whenever repair is held off would have been simpler. But that begins at a quarter of the nodes, which may be a real
rack, and cleaning is then what brings writes back.

## In the simulator

A seed keeps up to three dead links, one way or both, between any two roles or between a controller and its store. They
outlast the storm, so the checks of liveness, of the bound and of free space run through them. No two share a machine, and only
one has a controller at an end, so that a way around always exists. Before repair could go around them, 5 of the first 200 seeds missed the bound.

## The rules in short

This is the detail behind [the manual's page](../docs/design/control-plane.md), as it stood at release 0.4.0.

When a connection has been silent for 0.3 s although its server answers by another path, it moves to that path. Controllers relay for
one another's callers. Nodes relay between gateways, from a gateway or the leader to a node, and for repair. A relay only copies bytes, so
TLS runs from end to end. The connection moves back within seconds once the link works again, and status names those who use a relay.
A cell with one controller has no relay for the calls to it.

Every node greets every controller, so each controller knows how many nodes reach it. A standby takes over if more nodes reach it than reach the leader,
or if it is ahead by a third of the nodes in those that need no relay. [The journal](dead-links.md) has the reasons.
Every connection between roles begins by exchanging 10 KiB, and repeats that every 5 s while it is in use. So a link that [drops large packets](bugs/wrong-mtu.md) counts as dead.
