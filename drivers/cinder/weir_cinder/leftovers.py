"""Attachments for which Cinder may never ask again, and which are ended once its records show that nobody needs them.

An attach that failed may be carried out later. A detach may leave the attachment to a guest that is leaving too, or
that then goes to another host. A restart forgets these, which leaves them to `Attachments.end_leftovers`.
"""

import logging
import random
import time

from .api import WeirError
from .attachments import Attachments
from .records import ReadRecords, may_need

LOG = logging.getLogger(__name__)

# Cinder's scheduler is waiting for the report of free space.
BUDGET_SECONDS = 10


class Leftovers:
    def __init__(self, attachments: Attachments) -> None:
        self._attachments = attachments
        self._suspects: dict[tuple[str, str], ReadRecords] = {}

    def suspect(self, name: str, host: str, records: ReadRecords) -> None:
        self._suspects[name, host] = records

    def forget(self, name: str, host: str) -> None:
        self._suspects.pop((name, host), None)

    def end_some(self) -> None:
        deadline, suspects = time.monotonic() + BUDGET_SECONDS, list(self._suspects.copy().items())
        # One whose cell is silent must not use up every round.
        random.shuffle(suspects)
        for (name, host), records in suspects:
            if time.monotonic() >= deadline:
                break
            try:
                self._end(name, host, records)
            except WeirError as error:
                LOG.warning("%s may stay attached to %s for now, although no guest has it there: %s", name, host, error)
                # Cinder may have forgotten a running guest, and some round would catch that between connections.
                if error.code == "volume_in_use":
                    self.forget(name, host)

    def _end(self, name: str, host: str, records: ReadRecords) -> None:
        def is_needed() -> bool:
            return self._suspects.get((name, host)) is not records or may_need(host, records())

        if not is_needed() and self._attachments.detach(name, host, is_needed, if_unused=True) and not is_needed():
            self.forget(name, host)
