"""Gives volumes to hosts, and takes them back.

An attach and a detach may run at once, in different services. An attach always raises the volume's revision, and its
record exists before that. A detach reads the revision first, and the records next. So either it sees the newcomer's
record, or Weir refuses it and it looks again, or it is done before the attach takes its last look.
"""

import hashlib
import logging
import time
from collections.abc import Callable, Sequence
from contextlib import nullcontext
from ipaddress import ip_address

from .api import Api, Json, WeirError, plain_name, split_address, unless
from .records import ReadRecords, Record
from .volume import Volume

LOG = logging.getLogger(__name__)

PATHS = 2
NVME_PORT = 4420
# A gateway that is restarted is back within this time.
RESTART_SECONDS = 3
POLL_SECONDS = 0.5
MAX_CHOICES = 5


class Attachments:
    def __init__(self, api: Api, gateways: Sequence[str] = (), host_addresses: Sequence[str] = ()) -> None:
        """Without `gateways`, any that is running is used. Each of the `host_addresses` is `HOST=IP`."""
        self._api = api
        self._gateways = gateways
        self._addresses: dict[str, list[str]] = {}
        for entry in host_addresses:
            host, _, address = entry.partition("=")
            try:
                self._addresses.setdefault(host.strip(), []).append(str(ip_address(address.strip())))
            except ValueError as error:
                raise WeirError(f"'{entry}' in weir_host_addresses is not HOST=IP") from error

    def attach(self, name: str, host: str, identity: Json, records: ReadRecords) -> Json:
        """Returns what os-brick's `nvmeof` connector needs. The `identity` has the host's `nqn` and `id`, or None.

        A volume that is not shared gets a second host only to move its guest there. So the first host goes on writing
        until the second does, and then can write no more.
        """
        key, volume = plain_name(host), Volume(self._api, name)
        first_revision = volume.seen["attachments_revision"]

        def step() -> Json:
            if _find(volume, key) and volume.seen["attachments_revision"] == first_revision:
                volume.call_off_earlier_requests()
            if (old := _find(volume, key)) and _is_for_another(old, identity):
                # The host has been installed anew, or another has its name.
                volume.detach(key, if_unused=True)
                volume.look()
            if volume.attachments and not volume.seen["shared"]:
                _prepare_move(volume, host, records())
            return _find(volume, key) or self._make(volume, host, identity)

        attachment = volume.decide(step)
        target = attachment["nvme"]
        if target is None or target["tls_key"] is not None:
            self.detach(name, host)
            gateways = ", ".join(attachment["gateways"])
            raise WeirError(f"the gateways {gateways} serve no NVMe/TCP without TLS: each needs --nvme and --nvme-from")
        portals = [split_address(portal, NVME_PORT) for portal in target["portals"]]
        return {
            "target_nqn": target["nqn"],
            "vol_uuid": target["uuid"],
            "portals": [(address, str(port), "tcp") for address, port in portals],
            "discard": True,
        }

    def detach(
        self, name: str, host: str, is_needed: Callable[[], bool] = lambda: False, if_unused: bool = False
    ) -> bool:
        """Ends that host's attachment unless it is needed. Returns whether it has ended."""
        with unless("no_such_volume"):
            volume = Volume(self._api, name)

            def step() -> bool:
                if is_needed():
                    return False
                volume.detach(plain_name(host), if_unused)
                return True

            return volume.decide(step)
        return True

    def detach_all(self, name: str, sent: Sequence[Record], records: ReadRecords) -> None:
        """Ends every attachment, except those of guests that have come since the records that were `sent`."""
        known, old_keys = {it.id for it in sent}, {plain_name(it.host) for it in sent if it.host}
        with unless("no_such_volume"):
            volume = Volume(self._api, name)
            old_keys |= {it["key"] for it in volume.attachments}

            def step() -> None:
                newcomers = [it for it in records() if it.id not in known]
                if not newcomers:
                    volume.detach(None)
                    return
                for key in filter(None, old_keys - {plain_name(it.host) for it in newcomers if it.host}):
                    volume.detach(key)
                    volume.look()

            volume.decide(step)

    def end_leftovers(self, volume: Volume) -> None:
        """Ends all attachments of a volume that Cinder takes for detached, or none. An operator's have no key."""
        if volume.attachments and all(it["key"] for it in volume.attachments):
            volume.detach_once_unused()
            volume.look()

    def _make(self, volume: Volume, host: str, identity: Json) -> Json:
        key = plain_name(host)
        mode = "migrate" if volume.attachments and not volume.seen["shared"] else "exclusive"

        def choose_and_attach() -> Json:
            new = {"gateways": self._choose(volume.name, host), "hypervisor": key, "mode": mode}
            # Until an upgrade has been finished, Weir learns the host only when it connects.
            with unless("needs_upgrade"):
                return volume.attach(key, new | {"host": identity | {"addresses": self._addresses.get(host, [])}})
            return volume.attach(key, new)

        # A gateway may stop just after it has been chosen.
        for _ in range(MAX_CHOICES - 1):
            with unless("no_such_gateway"):
                return choose_and_attach()
            time.sleep(POLL_SECONDS)
        return choose_and_attach()

    def _choose(self, name: str, host: str) -> list[str]:
        """Prefers a gateway on the host itself. Otherwise a volume always gets the same ones while they run, so the
        hosts that share it use one owner."""
        wanted, deadline = min(PATHS, len(self._gateways) or PATHS), time.monotonic() + RESTART_SECONDS
        while True:
            usable = [gateway for gateway in self._running() if not self._gateways or gateway in self._gateways]
            if len(usable) >= wanted or time.monotonic() >= deadline:
                break
            time.sleep(POLL_SECONDS)
        if not usable:
            raise WeirError("none of the gateways for OpenStack is running", "no_such_gateway")
        if len(usable) < wanted:
            LOG.warning("%s gets only one path to %s, since no gateway but %s is running", host, name, usable[0])

        def rank(gateway: str) -> tuple[bool, bytes]:
            return gateway not in (host, host.partition(".")[0]), hashlib.sha256(f"{name} {gateway}".encode()).digest()

        return sorted(usable, key=rank)[:PATHS]

    def _running(self) -> list[str]:
        return list(self._api.call("GET", "gateways")["running"])


def _find(volume: Volume, key: str) -> Json | None:
    return next((it for it in volume.attachments if it["key"] == key), None)


def _is_for_another(attachment: Json, identity: Json) -> bool:
    known = attachment["nvme"]["host"] if attachment["nvme"] else {}
    return any(known.get(part) and own and known[part].lower() != own.lower() for part, own in identity.items())


def _prepare_move(volume: Volume, host: str, records: Sequence[Record]) -> None:
    """Refuses a second guest, and ends an old attachment of the host that the guest's next write would end."""
    if len({it.guest for it in records}) > 1:
        raise WeirError(
            f"'{volume.name}' is not shared, so a second guest would take it from the first. "
            "Retype it to multi-attach with --migration-policy on-demand"
        )
    key, keys = plain_name(host), [it["key"] for it in volume.attachments]
    later = keys[keys.index(key) + 1 :] if key in keys else []
    known = {plain_name(it.host) for it in records if it.host}
    is_moving = any(it.is_reserved for it in records)
    if later and (key not in known or (is_moving and not known.isdisjoint(later))):
        # With Cinder's older calls, which save no host, Nova asks again for the connection that its guest is using.
        with nullcontext() if is_moving else unless("volume_in_use"):
            volume.detach(key, if_unused=True)
        volume.look()
