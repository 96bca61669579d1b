# A leader whose link dropped large packets kept leading (P15)

**How it showed.** An independent tester of the core found it on real processes. A router dropped the leader's packets of over 1,400 bytes, as a wrong MTU does. Open volumes went on,
but no volume of more than a few dozen extents could be opened, and status gave no answer. Both standbys were healthy, and neither took over.

**The cause.** A leader's reach is [judged by the nodes' greetings](../dead-links.md#giving-way), which are small. A grant or a status is not.

**The fix.** On each new connection for greetings, which is every 4 s, a node also sends one with 10 KiB of padding, and the reply has as much. If that has no answer while the connection lasts,
the node stops greeting that controller until one has. A standby then counts more nodes than the leader, and takes over by the rule that was there already, which cannot go round in a circle.
The padded greeting itself is not counted, or a node with a wrong MTU of its own would come and go in every count. In the tester's case the volumes now open 7 s after the fault begins.

The padding is a payload, which release 0.1.0 ignores. Its controllers answer without any, and its nodes send none, so the fix works once both are upgraded.

**The tests** are `a_leader_whose_link_drops_large_packets_gives_way_once` and `a_wrong_mtu_at_a_standby_or_at_nodes_costs_no_failover`.

**What the next tester found.** One node that lost half of its large packets cost six failovers in 150 s, since by chance it greeted now one controller and now another.
A node that sends heartbeats and no greetings now counts as relayed, and it takes a third of the nodes for that to matter (`a_wrong_mtu_between_the_leader_and_a_single_node_costs_no_failover`).
Another tester found that this undid the fix where a node ran on the leader's machine, since a standby had to hear as many nodes as the leader. It is now enough to be ahead by a third of them (`one_node_that_greets_only_the_leader_does_not_keep_it_in_office`).

In a cell of three nodes one is a third, so a lossy one still caused failovers (K44). A single relayed node now moves no leader that another node greets.
Demanding a lead of two nodes was rejected: with a node on each of three controllers' machines, a standby is only ever one ahead. The test is `a_wrong_mtu_between_the_leader_and_a_single_node_costs_no_failover_in_a_cell_of_three_nodes`.

**The cost.** In a cell with several controllers, each exchanges 2.5 KiB/s more with each node, each way. A leader also gives way if only the large packets to it are dropped.
After a dead link of over 4 s, a node's first greeting takes one round trip more.

**What it does not cover.** Only the paths between nodes and controllers are tried, though in the simulator a gateway finds its own way around such a link. A cell with one controller has nobody to take over, and status does not name the MTU as the reason.
