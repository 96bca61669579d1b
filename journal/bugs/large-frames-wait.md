# Large forwarded writes hung while they waited for their turn (P14, P15, P12)

**How it showed.** An independent tester of the clients found three hangs between gateways, on real processes.

1. With no fault, a dozen links that forwarded writes of over 5 MiB at 1 Gbit/s got no more answers at all.
2. A frozen gateway, or one dead link, stopped such writes for a minute or more, and without TLS also those of healthy gateways.
3. With TLS, six cells and twelve threads, 8 of 72 readers were never answered.

**The causes** were in the bounds of `wire/rpc/server`, which keep one caller from pinning a server's memory.

1. A caller may send four large frames at once. A connection that waited for its turn was not read, so it answered no ping. Its caller took the path for dead, and joined the end of the queue by another.
2. A frame whose sender had fallen silent kept its turn for 60 s.
3. A gateway has a link to another for each thread and each cell, and a certificate had 64 connections in all.

**The fix.** A server tells a waiting caller ten times a second that it is there, and the 60 s begin with the turn. A frame that has not grown for a second loses its connection if another is waiting.
At a gateway, a connection is counted against its cell once it has named that.

**The tests** are the last three of `wire/tests/relay.rs`.

**What the next tester found.** Without TLS all callers shared four turns, so one gateway with a slow link held up the others for 15 to 40 s. They are now told apart by their machines' addresses
(`large_calls_over_one_machine_s_slow_link_do_not_hold_up_those_of_another`). Gateways on one machine still share their turns.

**What it cost.** Each four silent frames still hold up the next for a second. A live sender that is silent for as long, while others wait, has to send again.
A gateway's certificate can pin as much at another gateway for each cell as it could in all. The protocol is unchanged, since 0.1.0 also takes a pong that it has not asked for.
