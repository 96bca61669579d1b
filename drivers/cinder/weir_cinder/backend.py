"""Cinder's operations in Weir's terms. Nothing is stored here, so several volume services can share one cluster."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from .api import Api, Json, WeirError, plain_name, unless
from .attachments import Attachments
from .pools import GIB
from .settings import Settings
from .volume import OUTDATED, Volume, call_off_creation

# The key of the attachment through which an image is written. It is too long to be a host's.
IMAGE = "image-" + "0" * 64


@dataclass(frozen=True)
class NewVolume:
    name: str
    size_gib: int
    project: str
    multiattach: bool = False
    settings: Settings = Settings()
    cell: int | None = None


class Backend:
    def __init__(self, api: Api, attachments: Attachments) -> None:
        self._api = api
        self._attachments = attachments

    def capacity(self) -> Json:
        return self._api.call("GET", "capacity")

    def create(self, new: NewVolume, source: str | None = None) -> None:
        """`source` is a volume, or a snapshot as `VOLUME@NAME`."""
        body: Json = {"size_bytes": new.size_gib * GIB, "tenant": plain_name(new.project), "shared": new.multiattach}
        empty = {"copies": new.settings.copies, "stripe": new.settings.stripe, "cell": new.cell}
        # An API server of 0.3 knows no classes.
        empty |= {} if new.settings.flash == "auto" else {"flash": new.settings.flash}
        body |= {"source": source} if source else empty
        _apply(Volume(self._api, new.name, self._api.call("PUT", "volumes", new.name, body=body)), new.settings)

    def retype(self, name: str, multiattach: bool, settings: Settings, cell: int | None) -> bool:
        """Returns false if the data must be copied to a new volume, since none changes its cell or its sharing."""
        volume = Volume(self._api, name)
        if volume.seen["shared"] != multiattach or cell not in (None, volume.seen["cell"]):
            return False
        volume.decide(volume.call_off_earlier_requests)
        _apply(volume, settings)
        return True

    def export_of(self, name: str) -> str:
        """It leads to this volume or to none, whoever has the name by then. An API server of 0.3 gives only the name."""
        return str(Volume(self._api, name).seen.get("export", name))

    @contextmanager
    def writing(self, name: str, gateway: str) -> Iterator[str]:
        """Yields the export of an attachment of the driver's own. Its end also ends the connections that have broken,
        which would otherwise keep the volume in use."""
        volume = Volume(self._api, name)

        def attach() -> Json:
            volume.detach(IMAGE)
            volume.look()
            if volume.attachments:
                raise WeirError(f"'{name}' is attached, so no image is written to it", "volume_in_use")
            return volume.attach(IMAGE, {"gateways": [gateway]})

        try:
            yield volume.decide(attach)["nbd"]["export"]
        finally:
            with unless("no_such_volume"):
                volume.look()
                volume.decide(lambda: volume.detach(IMAGE))

    def grow(self, name: str, size_gib: int) -> None:
        Volume(self._api, name).grow(size_gib * GIB)

    def give_to(self, name: str, project: str) -> None:
        volume = self.release(name)
        volume.decide(lambda: volume.set("tenant", {"tenant": plain_name(project)}))

    def delete(self, name: str) -> None:
        call_off_creation(self._api, name)
        with unless("no_such_volume"):
            volume = self.release(name)
            volume.decide(volume.delete)

    def take_snapshot(self, name: str, snapshot: str) -> None:
        volume = Volume(self._api, name)
        volume.decide(lambda: volume.take_snapshot(snapshot))

    def delete_snapshot(self, name: str, snapshot: str) -> None:
        with unless("no_such_volume", "no_such_snapshot"):
            volume = Volume(self._api, name)
            volume.decide(volume.call_off_earlier_requests)
            volume.delete_snapshot(snapshot)

    def revert(self, name: str, snapshot: str, size_gib: int) -> None:
        """Cinder expects the volume to keep its size. Until an upgrade has been finished, that takes a second step."""
        volume = self.release(name)
        volume_id = volume.seen["id"]

        def step() -> None:
            with unless("needs_upgrade"):
                return volume.roll_back(snapshot, volume_id, keep_size=True)
            volume.roll_back(snapshot, volume_id, keep_size=False)

        volume.decide(step)
        if volume.seen["size_bytes"] < size_gib * GIB:
            volume.grow(size_gib * GIB)

    def release(self, name: str) -> Volume:
        """Frees a volume that Cinder takes for detached from the requests and attachments that it has forgotten."""
        volume = Volume(self._api, name)
        volume.decide(volume.call_off_earlier_requests)
        volume.decide(lambda: self._attachments.end_leftovers(volume))
        return volume


def _apply(volume: Volume, settings: Settings) -> None:
    stripe = settings.stripe or f"4+{settings.copies - 1}"
    caps = {"ops_per_second": settings.ops_per_second, "bytes_per_second": settings.bytes_per_second}
    first_flash = volume.seen.get("flash", "auto")

    def set_flash(flash: str) -> None:
        if volume.seen.get("flash", "auto") != flash:
            volume.set("flash", {"flash": flash})

    def step() -> None:
        # Only more flash and a policy can be refused, so they come first. Flash is the one that can be given back.
        if settings.flash == "always":
            set_flash(settings.flash)
        try:
            if (volume.seen["copies"], volume.seen["stripe"] or "none") != (settings.copies, stripe):
                volume.set("policy", {"copies": settings.copies, "stripe": stripe})
        except WeirError as error:
            if error.code not in OUTDATED:
                set_flash(first_flash)
            raise
        set_flash(settings.flash)
        if volume.seen.get("compress", True) != settings.compress:
            volume.set("compression", {"compress": settings.compress})
        if any(volume.seen["caps"][key] != cap for key, cap in caps.items()):
            # No type sets a burst, so it is an operator's. The API would lift one that is left out.
            volume.set("caps", volume.seen["caps"] | caps)

    volume.decide(step)
