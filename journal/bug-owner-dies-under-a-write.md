# A client of a shared volume was disconnected when another gateway died (P15)

[The check of the promises](promise-check.md) found that clients at healthy gateways lost their connections when the volume's owner died under their writes.

**The cause.** A forwarded write that may have arrived was not sent again, since it could then be applied twice, with another client's write in between.

**The fix.** The write goes to the next owner as a repeat, which is applied [only if it undoes nothing](../docs/abandoned-writes.md#when-the-owner-dies-under-a-forwarded-write).
The evidence is the log itself, which the new owner replays anyway, so it does not die with the old one. The new epoch has fenced the first attempt.

**The tests.** `a_client_keeps_its_connection_when_the_owner_dies_under_its_write`, and `a_write_whose_owner_has_died_under_it_is_repeated_only_if_that_undoes_nothing`, in which another client sees the write and replaces it.

**What it cost.** `Forward` and its reply have a field more, from `weir upgrade finish` on. A shared volume's owner keeps up to 384 KiB about the writes that it has replayed. A repeat may cost a read.

**What cannot be kept.** If the bytes have been changed since, the write was either applied and replaced, or never applied. The first forbids applying it, and the second may forbid confirming it, so the connection is closed.
Telling them apart would take the writer's identity in each slot's tag, which has no room for it, and in each checkpoint.

**An independent review** tried unaligned writes and trims, with two owners dying in a row and another client writing before, between or after, and found no wrong answer in 150 seeds.
It marked three cases as expected failures, since they still break the promise: changed bytes, the plain URI, and a link that breaks while the owner lives.
