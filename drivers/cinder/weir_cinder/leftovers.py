"""Attachments for which Cinder may never ask again, and which are ended once its records show that nobody needs them.

An attach that failed may be carried out later. A detach may leave the attachment to a guest that is leaving too, or
that then goes to another host. A restart forgets these, which leaves them to `Attachments.end_leftovers`.
"""

import logging
import random
import threading
import time
from collections.abc import Sequence
from dataclasses import dataclass, field

from .api import WeirError
from .attachments import Attachments
from .records import ReadRecords, Record, may_need

LOG = logging.getLogger(__name__)

# Cinder's scheduler is waiting for the report of free space.
BUDGET_SECONDS = 10
# Cinder drops a record just after its detach has returned. These are the pauses between the looks for that, 25 s in all.
WATCH_SECONDS = [0.05 * 2**nth for nth in range(9)]


@dataclass
class _Suspect:
    name: str
    host: str
    records: ReadRecords
    # For each detach that has kept the attachment, the identifiers of the records that may have needed it.
    detaches: list[set[str]] = field(default_factory=list)

    def have_all_left(self) -> bool:
        """Whether each guest has had a detach. A record also goes without one, if a running guest's state is reset."""
        return len(self.detaches) >= len(set[str]().union(*self.detaches))


class Leftovers:
    def __init__(self, attachments: Attachments) -> None:
        self._attachments = attachments
        self._suspects: dict[tuple[str, str], _Suspect] = {}

    def suspect(self, name: str, host: str, records: ReadRecords) -> None:
        self._suspects[name, host] = _Suspect(name, host, records)

    def watch_after_detach(self, name: str, host: str, sent: Sequence[Record], records: ReadRecords) -> None:
        suspect = self._suspects.setdefault((name, host), _Suspect(name, host, records))
        if own := {it.id for it in sent if it.host == host}:
            arriving = {it.id for it in (*sent, *records()) if may_need(host, [it])}
            suspect.detaches.append(own | arriving)
            threading.Thread(target=self._watch, args=[suspect], daemon=True).start()

    def forget(self, name: str, host: str) -> None:
        self._suspects.pop((name, host), None)

    def end_some(self) -> None:
        deadline, suspects = time.monotonic() + BUDGET_SECONDS, list(self._suspects.copy().values())
        # One whose cell is silent must not use up every round.
        random.shuffle(suspects)
        for suspect in suspects:
            if time.monotonic() >= deadline:
                break
            self._end(suspect, if_unused=True)

    def _watch(self, suspect: _Suspect) -> None:
        for pause in WATCH_SECONDS:
            time.sleep(pause)
            self._end(suspect, if_unused=not suspect.have_all_left())

    def _end(self, suspect: _Suspect, if_unused: bool) -> None:
        name, host = suspect.name, suspect.host

        def is_needed() -> bool:
            return self._suspects.get((name, host)) is not suspect or may_need(host, suspect.records())

        try:
            if not is_needed() and self._attachments.detach(name, host, is_needed, if_unused) and not is_needed():
                self.forget(name, host)
        except WeirError as error:
            LOG.warning("%s may stay attached to %s for now, although no guest has it there: %s", name, host, error)
            # Cinder may have forgotten a running guest, and some round would catch that between connections.
            if error.code == "volume_in_use":
                self.forget(name, host)
