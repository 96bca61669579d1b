# A look at a volume stopped its guest's writes in a later outage

This was a known issue, which an independent test at 4c34823a showed with `qemu-img info`. It is open.

**Cause.** Any new connection might take over, so the writer must [claim again](../docs/design/abandoned-writes.md) before its next write. It did so only at that write, however long ago the other had left.

**An attempt that was undone.** In 563d01b8 a route kept the connections that had been opened since the writer's claim, and once all had ended, the writer claimed again.
An independent test showed that this disconnects a newer writer with no fault at all. It happened in 9 of 2,649 tries to a client that connected again just after a look, and to most connections that moved between threads, since a move counted as an end.
That is worse than a wait which takes an outage. A new attempt must tell a move from an end, and must not claim between a new token and its opening.

**A related wait.** A connection's first write still needs a controller, and so does the first while a newer connection is open. To claim ahead of it would let a mere reader shut out the true writer or the target of a migration, since NBD does not say whether a client means to write.

**Tests.** `a_guest_goes_on_after_another_client_has_looked_at_its_volume_and_left` in [`outage_writes.rs`](../crates/testing/sim/tests/scenarios/takeovers/outage_writes.rs). It and the next one there are expected to fail.
