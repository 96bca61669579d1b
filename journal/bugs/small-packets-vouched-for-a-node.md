# A node that could move no block counted as a good copy

**How it showed.** All machines used jumbo frames, and one node's switch port was set back to 1,500 bytes. Heartbeats and pings are small, so the node stayed up and nothing was rebuilt.
Maintenance of a second node was accepted, and a volume of two copies then gave no answer.

**The cause.** Every sign of life was a small message. [An earlier fix](wrong-mtu.md) had padded only the nodes' greetings to controllers, and [a gateway's probes](gateway-without-nodes.md) had the same hole.

| Option | Verdict |
|---|---|
| Pad the controller's ping of a node | It mends one of three places. The small inventory would then bring the node up again each time |
| Pad every heartbeat and renewal | It costs 40 KiB/s for each, and still misses a gateway's links to nodes |
| Send no call until a large ping has come back | It is the strictest, but adds a round trip to each new connection |
| **Begin each connection with a large ping, and repeat it every 5 s of use** | Chosen. No reply can overtake the pong, so such a path is simply silent |

That alone failed where only the packets *to* a gateway were lost. Each new connection still delivered one renewal, so the deaf gateway kept its volumes. After a connection that got no answer, the next one's calls therefore wait for the pong.

**The fix** is in the link, so no role knows of packet sizes any more. A wrong MTU is now a partition, for which every role has rules already. The search for a relay uses large pings too, so it takes only paths that carry blocks.

**The cost** is 20 KiB for each new connection, and 4 KiB/s for each one in use. Idle links cost nothing. A lone controller with a wrong MTU used to serve in part, and is now an outage of the controllers.
A server of 0.3.x answers with a small pong, so beside it only one direction is tried.

**The tests** are `a_node_that_no_block_can_reach_or_leave_is_rebuilt_although_its_heartbeats_are_small` and `a_gateway_that_no_block_can_reach_or_leave_gives_way_to_another`.
