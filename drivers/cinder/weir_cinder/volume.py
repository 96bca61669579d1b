"""A volume as it was last seen. Every request that changes one is made here, and names what was seen.

The guards make Weir refuse a request whose reasons no longer hold, even if it is repeated with a newer tag.
"""

from collections.abc import Callable
from typing import TypeVar

from .api import Api, Json, WeirError

T = TypeVar("T")

# A host that has disconnected may be listed as a client for a moment longer.
LINGER_SECONDS = 5
# Of the calls that come at once, one wins each round, and a volume has at most so many hosts.
MAX_LOOKS = 64
OUTDATED = ("attachments_changed", "attachment_conflict", "already_attached", "volume_changed", "overtaken")
# No host has this key, since it is longer than any plain name.
NOBODY = "nobody-" + "0" * 64


def call_off_creation(api: Api, name: str) -> None:
    """A creation that was given up can land until the next change of that name. This one finds nothing to do."""
    api.call("DELETE", "volumes", name, "attachments", NOBODY)


class Volume:
    def __init__(self, api: Api, name: str, seen: Json | None = None) -> None:
        self._api = api
        self.name = name
        self.seen = seen or api.call("GET", "volumes", name)
        self._same = {"id": self.seen["lasting_id"]}

    @property
    def attachments(self) -> list[Json]:
        """Unless the volume is shared, the first write of each ends those before it."""
        return list(self.seen["attachments"])

    def get(self, *path: str) -> Json:
        return self._api.call("GET", "volumes", self.name, *path, query=self._same)

    def look(self) -> None:
        self.seen = self.get()

    def decide(self, step: Callable[[], T]) -> T:
        """Takes the step again, after a new look, whenever the volume has changed under it."""
        for _ in range(MAX_LOOKS):
            try:
                return step()
            except WeirError as error:
                if error.code not in OUTDATED:
                    raise
            self.look()
        return step()

    def call_off_earlier_requests(self) -> None:
        """Whoever finds the volume as it should be changes no revision, so a late request could still undo that."""
        self.detach(NOBODY)
        self.look()

    def grow(self, size_bytes: int) -> None:
        self._api.call("PUT", "volumes", self.name, "size", body={"size_bytes": size_bytes}, query=self._same)

    def take_snapshot(self, snapshot: str) -> None:
        self._api.call("PUT", "volumes", self.name, "snapshots", snapshot, query=self._unchanged())

    def set(self, setting: str, body: Json) -> None:
        query = self._unchanged() | {"settings_revision": self.seen["settings_revision"]}
        self.seen = self._api.call("PUT", "volumes", self.name, setting, body=body, query=query)

    def attach(self, key: str, body: Json) -> Json:
        return self._api.call("PUT", "volumes", self.name, "attachments", key, body=body, query=self._unchanged())

    def detach(self, key: str | None, if_unused: bool = False) -> None:
        """Without a key, it ends all attachments."""
        query = self._unchanged() | ({"if_unused": "true"} if if_unused else {})
        self._api.call("DELETE", "volumes", self.name, "attachments", *([key] if key else []), query=query)

    def detach_once_unused(self) -> None:
        """Ends all attachments. Weir refuses that for as long as a host has not said goodbye."""
        self._once_unused("DELETE", "attachments", query=self._unchanged() | {"if_unused": "true"})

    def roll_back(self, snapshot: str, volume_id: str, keep_size: bool) -> None:
        body: Json = {"snapshot": snapshot, "volume_id": volume_id}
        body |= {"keep_size": True} if keep_size else {}
        self.seen = self._once_unused("POST", "rollback", body=body, query=self._unchanged())

    def delete(self) -> None:
        self._once_unused("DELETE", query=self._unchanged() | {"with_snapshots": "true"})

    def delete_snapshot(self, snapshot: str) -> None:
        found = self._api.call("GET", "volumes", self.name, "snapshots", snapshot)
        self._once_unused("DELETE", "snapshots", snapshot, query={"id": found["id"]})

    def _unchanged(self) -> Json:
        return self._same | {"revision": self.seen["attachments_revision"]}

    def _once_unused(self, method: str, *path: str, query: Json, body: Json | None = None) -> Json:
        path, waiting = ("volumes", self.name, *path), ["volume_in_use"]
        return self._api.call(method, *path, body=body, query=query, wait_out=waiting, wait_seconds=LINGER_SECONDS)
