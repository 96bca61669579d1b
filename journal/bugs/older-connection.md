# An abandoned write landed if its client went back to an older connection (W2)

**How it showed.** An independent review had a client with two paths give up on the first write of its newer connection, and write the block over the older one.
The abandoned write arrived, made its connection the writer, and replaced the acknowledged one.

**The cause.** The controller refused only a connection that was older than the writer. A newer one kept its right to take over for ever, since it looks just like the target of a migration.

**The fix.** A connection takes over only if no other has written since it was opened. Its handshake tells the owner, whose writer must
claim again before its next write. Each claim is recorded, and shuts out all other connections so far. [The rule](../../docs/design/one-writer.md#how-weir-knows).

**The tests.** The two that begin `a_first_write` in [`late_writes.rs`](../../crates/testing/sim/tests/scenarios/writers/late_writes.rs), and in [`one_writer.rs`](../../crates/testing/sim/tests/scenarios/writers/one_writer.rs)
`the_death_of_a_writer_s_gateway_does_not_hide_whether_it_wrote_after_a_connection_was_opened` and its two neighbours. The seeds' clients go back to older connections.

**What it cost.**

- The target of a migration connects once more. A writer that never pauses can keep a new connection out, until `weir volume attach --force` or an eviction.
- Each connection that is opened for writing costs the writer one claim and one commit. If the controller fails just then, that write waits for the next.
- A handshake waits for a dead owner's lease, which the first request did before. The first write then needs a claim of its own, so reads get ahead of it: in the simulator,
  with 16 busy volumes behind a narrow link, the longest stall of a takeover rose from 7.7 s to between 8.2 and 9.7 s.
- Version 9 adds the claims to the record, a field to the lookup, an operation to forwarding, and the call `AskForHandOver`. Until `weir upgrade finish` the old rule applies, and the bug with it.

**What was not kept.** Counting writes at the owner, as for a shared volume, loses the count with the owner, and would close the next connection after every failover.
A handshake that waited without limit was hung up on after 60 s while the store was in doubt, so it now ends after 15 s without the right to write.

**An independent review** went through failovers between lookup and handshake, moves between threads, restarts and migrations, and found two things.

- A mere handshake at a gateway that reached only the controller made a healthy owner hand over. Its writer was disconnected, and the volume went to the gateway that could not serve it.
  A gateway now asks for that only if some node answers it: `a_handshake_at_a_gateway_that_reaches_only_the_controller_takes_nothing_from_the_writer`.
- The target of a migration was exempt from the rule. See below.

In the simulator, a client that reconnected without pause kept the writer waiting for at most 8 ms, and for 1.5 s when the leading controller lost power.

## The target of a migration

At first an attachment that was made with `--migrate` took over whatever had been written since it connected. So its held-up first write landed on what a resumed source had written.
A gateway sees the same there as in a migration that succeeds: the target connects, the source writes, and the target writes.

**The fix.** With `--refuse-late-writes`, which the guide now gives, the target obeys the same rule as any connection, and so connects once more. Its source is paused by then, so the second try succeeds.
Status and the log mention it only if the client has not repeated its write after 2 s, and it does not count towards the warning that clients take turns.

**The tests.** `the_first_write_of_a_migration_that_failed_does_not_land_on_the_source_s`, and the real `the_first_write_of_a_migration_s_target_needs_a_new_connection_only_if_it_refuses_late_writes`.
A real Linux guest with the documented options migrates with no I/O error, in `a_guest_migrates_to_an_attachment_that_refuses_late_writes`.

**What it cost.** A flag, and a field in the attachment. A target with that flag and no `reconnect-delay` gets an error for its first write.

**What was undone.** The rule was the default at first. But `--migrate` is specified to take over at the target's first write, on the connection that it has, after the source has written the same block.
Those are the very messages of the bad case, so no server can both keep that and refuse the late write. Without the flag the bug therefore stays, and
`the_first_write_of_a_migration_that_failed_does_not_land_on_the_source_s` is expected to fail.

**A migration across an upgrade.** An independent tester of this fix found on real processes that an attachment from before `weir upgrade finish` was taken to refuse late writes, so its first write failed.
The field now says yes or no, and an attachment without it keeps the old rule (`the_first_write_of_a_migration_that_was_prepared_before_an_upgrade_succeeds`).

Refusing late writes has since become [the default again](migration.md).
