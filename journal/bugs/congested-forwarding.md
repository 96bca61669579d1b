# Large forwarded writes made a gateway tear down its link to the owner (P14)

**How it showed.** An independent tester of the clients found it on real processes, with no fault. Eight clients each kept one write of 32 MiB in flight to a shared volume of their own,
through a gateway that had 1 Gbit/s to the owner. It connected to the owner 83 times in 40 s, and a write waited for 23 s. With twelve, one had no answer at all.

**The cause.** A link fails once over 128 MiB are queued on it, since its peer then seems not to read. But a gateway admits up to 512 MiB from its clients, and queued all of it at once.
Every write was then in doubt, and was sent again, which failed the next connection.

**The fix.** A forwarded write waits in turn until at most 16 MiB are queued (`Link::wait_for_room`). Requests without data do not wait. A peer that does not read is still given up on after
five seconds of silence, and the writes that were waiting are then not in doubt.

**Another victim** was found by trying the same on the links to nodes. Each volume may have 16 MiB of appends in flight, and nothing bounded their sum. With 16 ordinary volumes and
1 Gbit/s to the nodes, no write was answered in 30 s, and the gateway connected to one node 55 times. A node's window now counts as full while over 16 MiB are queued on a link to it.
The same run then kept its connections, and the longest wait was 26 s, where a fair queue would give 14 s.
That wait breaks no promise, since every request ends and there is no fault. Nor does the simulator show it: with writes of 32 MiB, the second test below ends after 14.2 s, of which the link needs 12. Its cause was probably that of [the repeated appends](repeated-appends.md).

**The tests** are `forwarded_writes_that_are_more_than_a_link_may_queue_take_turns` and `appends_of_many_volumes_to_one_node_that_are_more_than_a_link_may_queue_take_turns`.

**The cost.** While a link to a node is that far behind, a volume with a copy there sends more only if it has under 8 slots in flight, as it does for a lagging node. No format has changed.
