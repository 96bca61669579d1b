# A look at a volume stopped its guest's writes in a later outage

This was a known issue, which an independent test at 4c34823a showed with `qemu-img info`. It is mended in part.

**Cause.** Any new connection might take over, so the writer must [claim again](../docs/design/abandoned-writes.md) before its next write. It did so only at that write, however long ago the other had left.

**Fix.** A route keeps the connections that have been opened since the writer's claim. Once all have ended, the writer claims again, exactly as a write would. Another gateway tells of such an end with the call that cancels a client's requests. If that is lost, nothing is worse than before.

**Cost.** A connection that is opened at the very moment of that claim must connect again before it can take over.

**What is left.** A connection's first write still needs a controller, and so does the first while a newer connection is open. To claim ahead of it would let a mere reader shut out the true writer or the target of a migration, since NBD does not say whether a client means to write.

**Tests.** `a_guest_goes_on_after_another_client_has_looked_at_its_volume_and_left` in [`outage_writes.rs`](../crates/testing/sim/tests/scenarios/takeovers/outage_writes.rs). The next one there shows what is left.
