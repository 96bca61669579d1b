# Writes before a goodbye were dropped if there were more than 128 (W8)

**How it showed.** An independent review found it at 6ad5a2e. A client sent 300 writes and `NBD_CMD_DISC`, closed its sending half, and waited. None was answered or stored.

**The cause.** A connection is not read beyond 128 requests, so the goodbye had not been seen, and the closed half was taken for a hang-up. Any request could
draw that conclusion for itself, so fewer writes could be dropped too, if the reader had not reached the goodbye yet.

**The fix.** Only the connection's reader decides that a client has hung up (`gateway/front/nbd/goodbye`). While it waits for room, it notices a closed end,
reads what is left in the socket, and goes on if a goodbye is among those requests. No [late write](../../docs/design/abandoned-writes.md) depends on how soon a hang-up is seen.

**Test.** `all_writes_before_a_goodbye_are_carried_out_however_many_there_are`.

**Cost.** What a closed socket's buffer held is kept in the gateway's memory instead, until the connection ends.

**An independent review** read it against the rules for late writes and against a revoked key, and found no wrong answer. A revoked client whose goodbye has been read
already is disconnected at its next reply. It found that memory outside the budgets, and it is [bounded now](gateway-memory.md).
