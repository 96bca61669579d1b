# Large forwarded writes made a gateway tear down its link to the owner (P14)

**How it showed.** An independent tester of the clients found it on real processes, with no fault. Eight clients each kept one write of 32 MiB in flight to a shared volume of their own,
through a gateway that had 1 Gbit/s to the owner. It connected to the owner 83 times in 40 s, and a write waited for 23 s. With twelve, one had no answer at all.

**The cause.** A link fails once over 128 MiB are queued on it, since its peer then seems not to read. But a gateway admits up to 512 MiB from its clients, and queued all of it at once.
Every write was then in doubt, and was sent again, which failed the next connection.

**The fix.** A forwarded write waits in turn until at most 16 MiB are queued (`Link::wait_for_room`). Requests without data do not wait. A peer that does not read is still given up on after
five seconds of silence, and the writes that were waiting are then not in doubt.

**The test** is `forwarded_writes_that_are_more_than_a_link_may_queue_take_turns`.

**The cost.** None is known. No format has changed.
