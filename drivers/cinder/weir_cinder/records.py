"""What Cinder's records of attachments say about who needs a volume.

Cinder has a record for each guest, and Weir an attachment for each host. Cinder saves a record's host only after the
driver has attached, and drops a record only after the driver has detached.

Cinder does not say which record a call is for. But it saves the connector as the driver has left it, and gives that to
the detach. So an attach adds a tag to it, and a detach notes in its own record that the guest has left, before it
reads the others. Of two detaches at once, in whichever services, one therefore sees that both have left.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass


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
