"""Cinder's operations in Weir's terms. Nothing is stored here, so several volume services can share one cluster."""

import hashlib
import re
from collections.abc import Sequence
from dataclasses import dataclass

from .api import Api, Json, WeirError, split_address
from .settings import Settings

GIB = 1 << 30
# A host that has disconnected may be listed as a client for a moment longer.
LINGER_SECONDS = 5
PATHS = 2
NVME_PORT = 4420


def plain_name(text: str) -> str:
    """Returns a name that Weir takes for a tenant, a hypervisor or a key. Different texts get different names."""
    if re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}", text):
        return text
    return hashlib.sha256(text.encode(errors="surrogatepass")).hexdigest()


@dataclass(frozen=True)
class NewVolume:
    name: str
    size_gib: int
    project: str
    multiattach: bool = False
    settings: Settings = Settings()


@dataclass(frozen=True)
class Space:
    free_gib: float
    total_gib: float
    provisioned_gib: float
    volumes: int


class Backend:
    def __init__(self, api: Api, gateways: Sequence[str] = ()) -> None:
        """Without `gateways`, any that is running is used."""
        self._api = api
        self._gateways = gateways

    def space(self, copies: int) -> Space:
        total = self._api.call("GET", "capacity")["total"]
        [free] = (policy["free_bytes"] for policy in total["policies"] if policy["copies"] == copies)
        sizes = (free, free + total["stored_bytes"], total["provisioned_bytes"])
        free_gib, total_gib, provisioned_gib = (round(size / GIB, 2) for size in sizes)
        return Space(free_gib, total_gib, provisioned_gib, total["volumes"])

    def create(self, new: NewVolume, source: str | None = None) -> None:
        """`source` is a volume, or a snapshot as `VOLUME@NAME`."""
        body: Json = {"size_bytes": new.size_gib * GIB, "tenant": plain_name(new.project), "shared": new.multiattach}
        body |= {"source": source} if source else {"copies": new.settings.copies, "stripe": new.settings.stripe}
        self._apply(self._api.call("PUT", "volumes", new.name, body=body), new.settings)

    def retype(self, name: str, multiattach: bool, settings: Settings) -> bool:
        """Returns false if the data must be copied to a new volume, since none becomes shared or ceases to be."""
        volume = self._api.call("GET", "volumes", name)
        if volume["shared"] != multiattach:
            return False
        self._apply(volume, settings)
        return True

    def _apply(self, volume: Json, settings: Settings) -> None:
        name, same = volume["name"], {"id": volume["lasting_id"]}
        stripe = settings.stripe or f"4+{settings.copies - 1}"
        if (volume["copies"], volume["stripe"] or "none") != (settings.copies, stripe):
            policy = {"copies": settings.copies, "stripe": stripe}
            self._api.call("PUT", "volumes", name, "policy", body=policy, query=same)
        caps = {"ops_per_second": settings.ops_per_second, "bytes_per_second": settings.bytes_per_second}
        if any(volume["caps"][key] != cap for key, cap in caps.items()):
            self._api.call("PUT", "volumes", name, "caps", body=caps, query=same)

    def grow(self, name: str, size_gib: int) -> None:
        self._api.call("PUT", "volumes", name, "size", body={"size_bytes": size_gib * GIB})

    def give_to(self, name: str, project: str) -> None:
        self._api.call("PUT", "volumes", name, "tenant", body={"tenant": plain_name(project)})

    def delete(self, name: str) -> None:
        """Cinder takes the volume for detached. So an attachment that it has made and nobody uses is a leftover."""
        volume = self._find(name)
        if volume is None:
            return
        keys = [attachment["key"] for attachment in volume["attachments"] if attachment["key"]]
        if keys and not self._api.call("GET", "volumes", name, "clients")["clients"]:
            for key in keys:
                self._api.call("DELETE", "volumes", name, "attachments", key)
        query = {"id": volume["lasting_id"], "with_snapshots": "true"}
        self._once_unused("DELETE", "volumes", name, query=query)

    def take_snapshot(self, name: str, snapshot: str) -> None:
        self._api.call("PUT", "volumes", name, "snapshots", snapshot)

    def delete_snapshot(self, name: str, snapshot: str) -> None:
        self._once_unused("DELETE", "volumes", name, "snapshots", snapshot)

    def revert(self, name: str, snapshot: str, size_gib: int) -> None:
        """A rollback gives the volume the snapshot's size, and Cinder expects it to keep its own."""
        body = {"snapshot": snapshot, "volume_id": self._api.call("GET", "volumes", name)["id"]}
        if self._once_unused("POST", "volumes", name, "rollback", body=body)["size_bytes"] < size_gib * GIB:
            self.grow(name, size_gib)

    def attach(self, name: str, host: str) -> Json:
        """Returns what os-brick's `nvmeof` connector needs.

        Cinder attaches a volume that is not shared to a second host only to move its guest there. So the first host
        goes on writing until the second does, and then can write no more.
        """
        key, volume = plain_name(host), self._api.call("GET", "volumes", name)
        attachment = next((it for it in volume["attachments"] if it["key"] == key), None)
        if attachment is None:
            mode = "migrate" if volume["attachments"] and not volume["shared"] else "exclusive"
            body = {"gateways": self._choose_gateways(name, host), "hypervisor": key, "mode": mode}
            attachment = self._api.call("PUT", "volumes", name, "attachments", key, body=body)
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

    def detach(self, name: str, host: str | None) -> None:
        """Ends that host's attachment, or without a host all. It returns once they can write no more."""
        if self._find(name) is not None:
            self._api.call("DELETE", "volumes", name, "attachments", *([] if host is None else [plain_name(host)]))

    def _choose_gateways(self, name: str, host: str) -> list[str]:
        """Prefers a gateway on the host itself. Otherwise a volume always gets the same ones while they run, so the
        hosts that share it use one owner."""
        running: list[str] = self._api.call("GET", "gateways")["running"]
        usable = [gateway for gateway in running if not self._gateways or gateway in self._gateways]
        if not usable:
            raise WeirError("none of the gateways for OpenStack is running", "no_such_gateway")

        def rank(gateway: str) -> tuple[bool, bytes]:
            return gateway not in (host, host.partition(".")[0]), hashlib.sha256(f"{name} {gateway}".encode()).digest()

        return sorted(usable, key=rank)[:PATHS]

    def _find(self, name: str) -> Json | None:
        try:
            return self._api.call("GET", "volumes", name)
        except WeirError as error:
            if error.code == "no_such_volume":
                return None
            raise

    def _once_unused(self, method: str, *path: str, body: Json | None = None, query: Json | None = None) -> Json:
        waiting = ["volume_in_use"]
        return self._api.call(method, *path, body=body, query=query, wait_out=waiting, wait_seconds=LINGER_SECONDS)
