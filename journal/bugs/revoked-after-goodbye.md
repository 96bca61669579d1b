# A revoked tenant that had said goodbye went on wiping its volume (P56)

**How it showed.** An independent tester of the clients found it on real processes. A tenant sent long zeroings, and `NBD_CMD_DISC` behind them. Its key was revoked, and the gateway
logged that it had closed the connection. But the client stayed listed, and its zeroings went on until the first was answered.

**The cause.** A revocation only woke whoever was reading or writing the stream. After a goodbye nobody reads, and an empty outbox did not touch the stream.
A reader that waited for room, with a goodbye in its buffer, missed the revocation too.

**The fix.** An outbox that has nothing to write still waits to hear of a revocation (`Stream::check_permitted`). So every connection ends then, whatever its reader is doing,
and its requests are cancelled as after a hang-up.

**The test** is `a_tenant_that_has_said_goodbye_behind_long_zeroings_is_disconnected_when_it_is_revoked`, with both kinds of reader.

**The cost.** A TLS connection looks at its peer's standing once more each time that its outbox has emptied. No format has changed.
