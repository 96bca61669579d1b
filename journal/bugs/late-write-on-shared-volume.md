# On a shared volume, an abandoned write replaced an acknowledged one (W1)

**How it showed.** An independent review gave up on a write behind a slow link, a proxy or a half-closed socket, and wrote the block again over another connection.
The first write then landed on the second. A few seconds of a slow link did it in 4 of 15 random runs.

**The cause.** The gateway [guessed from timing](../abandoned-writes.md) whether a write's client was still there. No such guess is sound, and the documents admitted six ways in which it failed.
The simulator's seeds excused a late write from any connection that had been cut off.

**The fix.** Through the plain URI, a write is refused if another connection has written its bytes since its own was opened, and the connection is closed. The handshake learns the owner's
write sequence, and the owner keeps the last writer of each range. Clients that overwrite each other's blocks get an attachment each, with one writer at a time among its connections.
[The rules](../../docs/design/abandoned-writes.md). The liveness check, the backlogs and the kept places are gone.

**The tests.** The first four in [`late_writes.rs`](../../crates/testing/sim/tests/scenarios/writers/late_writes.rs), the last four in [`sharing.rs`](../../crates/testing/sim/tests/scenarios/writers/sharing.rs),
`moves_between_threads_cost_the_plain_uri_no_connection_and_forget_no_write`, and `two_qemus_overwrite_each_other_s_blocks_through_attachments_until_one_is_detached`.
The seeds excuse nothing now, and have slow links and attachments of shared volumes. The planted bug `closed-connection` is gone, since safety no longer rests on a hang-up.

**What it cost.**

- Through the plain URI, a new connection for each overwrite of another's bytes, and one after the volume has changed gateways. A busy writer of a block can keep others from it.
- A round trip to the owner in each handshake, and up to 6 MiB for each shared volume.
- Multi-conn is no longer advertised for writing, so `nbdcopy` writes over one connection. `weir bench` can no longer tell from a URI that `--connections` will not work.
- A detach has the owner release the volume, which can cost the other clients their connections.
- Version 9 adds the attachments to the record, and one to each forwarded write. The rule for the plain URI needs no new format, so it holds at once, while its remedy has to
  wait for the end of the upgrade. That was chosen over keeping the guesses until then, since a right answer comes first.

**What was not kept.** A trial with the last sequence that the gateway happened to have heard, and the last 4,096 writes, was safe, but closed most connections at their first write.
Asking the owner in every handshake made a mere opening claim a volume that nobody owned, so the lookup now says when there is nobody to ask.

**An independent review** read the rules against forwarding, moves between threads, unaligned writes, a lookup that finds no owner, and an owner of the old release, and found no write that breaks them.
The rule for an attachment assumes that two gateways of one name do not serve at once.

## Between two attachments

At first attachments overwrote each other freely. So one's abandoned write could land on a later write of *another*, as the audit saw in `sharing-3`.

**Only a new connection can show that a write is still wanted.** Take a client with one write under way, of bytes that another has just written. In one run it sent that write afterwards, and waits.
In the other it sent it before, has given up, and its hang-up is held up. The gateway has received the same bytes in both, and NBD gives it no question to ask. To apply the write is wrong in the second run,
and to confirm it without applying it is wrong in the first. So the gateway can only refuse. To act on a hang-up sooner, or on a newer connection of the attachment, would make the case rarer, and leave the second run as it is.

**The fix.** An attachment obeys the rule of the plain URI too. Two things keep that from starving it:

- The owner holds a place for a write that it has refused, for up to 2 s, and other writes of those bytes wait (`gateway/volume/held_places.rs`).
- The connection's other writes that were accepted are answered before it is closed, so that they are not sent, and applied, a second time.

`weir volume attach --accept-late-writes` keeps the old rule, for a client that cannot connect again.

**What was measured.** Two `qemu-io` at two gateways each wrote the same 64 KiB 1,000 times, with a debug build on a busy machine.

| Attached | `reconnect-delay` | Writes that failed | Time |
|---|---|---|---|
| With no flag | 120 | None | 9.9 and 10.0 s |
| With no flag | None | 999 and 247 | |
| With `--accept-late-writes` | None | None | 1.5 and 1.7 s |

**The tests.** The last three in `late_writes.rs`, and `two_qemus_that_connect_again_overwrite_each_other_s_blocks_with_no_error`. The seeds excuse a late write only on an attachment that accepts them.
The scenarios and the real test in which attachments overwrite each other and must keep their connections now give the flag. So do the audit's patient guests, while its hasty ones do not.

**What it cost.**

- A client with no `reconnect-delay` gets I/O errors when it overwrites another's blocks. Status says why.
- Each such overwrite costs a handshake and a claim, which the controller commits.
- A change of the volume's gateway costs every attachment without the flag one connection, so [the fix for P15](owner-dies-under-a-write.md) serves only those with it.
- A client that does not come back holds up others' writes of its bytes for 2 s.
- A forwarded write has a field more.
