"""What Cinder's records of attachments say about who needs a volume.

Cinder has a record for each guest, and Weir an attachment for each host. Cinder saves a record's host only after the
driver has attached, and drops a record only after the driver has detached.

Cinder does not say which record a call is for. But it saves the connector as the driver has left it, and gives that to
the detach. So an attach adds a tag to it, and a detach notes in its own record that the guest has left, before it
reads the others. Of two detaches at once, in whichever services, one therefore sees that both have left.

A note does not show that its detach has worked, since a service that is killed cannot take it back. So that one waits
for the other's record to go.
"""

import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass

# Cinder drops a record just after its detach has returned.
DROPPED_WITHIN_SECONDS = 3
# Cinder's API waits 60 s for a detach.
MAX_WAIT_SECONDS = 24
LOOK_SECONDS = 0.05


@dataclass(frozen=True)
class Record:
    id: str
    guest: str
    host: str | None
    # Such a record has no host yet, but its guest may just have been given any host's attachment.
    is_reserved: bool
    has_left: bool = False


# Returns the records as they are at that moment.
ReadRecords = Callable[[], Sequence[Record]]


def may_need(host: str, records: Sequence[Record]) -> bool:
    return any(it.host == host or it.is_reserved for it in records)


def one_who_stays_may_need(host: str, records: Sequence[Record]) -> bool:
    """Nova reserves the volume for a guest that it shelves or moves, and attaches it only after the detach."""
    gone = {it.guest for it in records if it.has_left and it.host == host}
    return may_need(host, [it for it in records if not it.has_left and not (it.is_reserved and it.guest in gone)])


def outlasts_detach(host: str, own: str, records: ReadRecords, began: float) -> bool:
    """Whether the host's attachment must outlast the detach of the record `own`, which has been noted as left.

    Detaches that wait for each other give up in the order of their records, so the last sees all others go.
    """
    turn = 1
    while not one_who_stays_may_need(host, now := records()):
        leaving = [it.id for it in now if it.has_left and it.host == host and it.id != own]
        if not leaving:
            return False
        turn = max(turn, 1 + sum(it < own for it in leaving))
        if time.monotonic() - began >= min(turn * DROPPED_WITHIN_SECONDS, MAX_WAIT_SECONDS):
            break
        time.sleep(LOOK_SECONDS)
    return True


def another_may_need(host: str, sent: Sequence[Record], now: Sequence[Record]) -> bool:
    """Whether the host's attachment must outlast a detach with no tag, which came with the records that were `sent`."""
    candidates = [it for it in sent if it.host == host]
    if not candidates:
        # Cinder attaches a volume with no record to copy it, and lets no guest attach meanwhile.
        return any(it.host == host for it in now)
    if len(candidates) > 1:
        return may_need(host, now)
    [leaving] = candidates
    own = [it for it in now if it == leaving or (it.is_reserved and it.guest == leaving.guest and leaving in now)]
    return may_need(host, [it for it in now if it not in own])
