# A client of a shared volume was disconnected when another gateway died (P15)

[The check of the promises](../promise-check.md) found that clients at healthy gateways lost their connections when the volume's owner died under their writes.

**The cause.** A forwarded write that may have arrived was not sent again, since it could then be applied twice, with another client's write in between.

**The fix.** The write goes to the next owner as a repeat, which is applied [only if it undoes nothing](../abandoned-writes.md#when-a-forwarded-write-gets-no-answer).
The evidence is the log itself, which the new owner replays anyway, so it does not die with the old one. The new epoch has fenced the first attempt.

**The tests.** `a_client_keeps_its_connection_when_the_owner_dies_under_its_write`, and `a_write_whose_owner_has_died_under_it_is_repeated_only_if_that_undoes_nothing`, in which another client sees the write and replaces it.

**What it cost.** `Forward` and its reply have a field more, from `weir upgrade finish` on. A shared volume's owner keeps up to 384 KiB about the writes that it has replayed. A repeat may cost a read.

**What cannot be kept.** If the bytes have been changed since, the write was either applied and replaced, or never applied. The first forbids applying it, and the second may forbid confirming it, so the connection is closed.
Telling them apart would take the writer's identity in each slot's tag, which has no room for it, and in each checkpoint.

**An independent review** tried unaligned writes and trims, with two owners dying in a row and another client writing before, between or after, and found no wrong answer in 150 seeds.
It found three cases that still broke the promise: changed bytes, the plain URI, and a link that breaks while the owner lives. The first two are still expected failures.

## A link that breaks while the owner lives

**The cause.** Only a new epoch fenced the first attempt, so a repeat could not go to the same owner.

**The fix.** Each write has a number. The owner keeps it with the last writer of each range, and so can tell whether anything but the first attempt has written those bytes since it was sent.
If nothing has, it takes the repeat, and from then on takes that connection's writes up to that number only as repeats. This serves every client of a shared volume.

**The tests.** `an_attachment_keeps_its_connection_when_the_link_to_the_owner_breaks_under_its_write`, and `a_write_whose_link_has_broken_under_it_is_repeated_only_if_that_undoes_nothing`.

**What it cost.** Two fields more in `Forward`, from `weir upgrade finish` on, and up to 1 MiB more for each shared volume. A repeat is still refused if another write of its bytes was accepted
since the owner's last answer, or once 4,096 connections have repeated writes in one epoch.

## Why a new owner closes older connections

A write is safe only if no other connection has written its bytes since its own was opened. Who wrote what is kept in the owner's memory, and neither the log nor a checkpoint has room for it.
So a new owner must refuse, or [a late write could land](late-write-on-shared-volume.md). Since the rule holds for attachments too, only those that accept late writes outlast an owner. No fix has been tried.

An owner that stops in good order could hand that memory over, and this was weighed on paper. It is up to 7 MiB for each volume, which is too much for the metadata, and the next owner is chosen only after the release, when the old one may be gone.
So it would go into the last checkpoint, as a new kind of slot. The next owner must then prove that nobody was granted the volume in between, also after a restored store, and must carry over evictions and the numbers of repeated writes.
A mistake there lets a late write land, where today a client connects again. So it stays open until it has a model.
