"""Which machine does what. Machine 0 has the controller, the nodes follow from the largest down, and then the gateways."""

import json
import math
import subprocess
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROLE_PORT, NBD_PORT, STREAM_PORT = 7000, 10809, 7100


@dataclass
class Fleet:
    """Its folder holds the job, the hosts and the credentials, and must be copied to every machine."""

    folder: Path
    job: dict[str, Any]
    quarters: int
    host_pattern: str

    @classmethod
    def read(cls, folder: Path) -> "Fleet":
        job = tomllib.loads((folder / "job.toml").read_text())
        return cls(folder.resolve(), job, **json.loads((folder / "fleet.json").read_text()))

    @classmethod
    def create(cls, folder: Path, job: Path, quarters: int, host_pattern: str, weir: Path) -> "Fleet":
        folder.mkdir(parents=True)
        (folder / "job.toml").write_text(job.read_text())
        (folder / "fleet.json").write_text(json.dumps({"quarters": quarters, "host_pattern": host_pattern}))
        fleet = cls.read(folder)
        authority = str(fleet.credentials("ca"))
        subprocess.run([weir, "ca", "create", authority], check=True, stdout=subprocess.DEVNULL)
        holders = [(fleet.role(it), fleet.name(it)) for it in fleet.machines] + [("operator", "operator")]
        for role, name in holders:
            words = ["ca", "issue", role, name, "--ca", authority, "--out", str(fleet.credentials(name))]
            subprocess.run([weir, *words], check=True, stdout=subprocess.DEVNULL)
        return fleet

    @property
    def nodes(self) -> range:
        return range(1, 1 + len(self.job["nodes_tb"]) * self.quarters)

    @property
    def gateways(self) -> range:
        return range(self.nodes.stop, self.nodes.stop + self.job["gateways"] * self.quarters)

    @property
    def machines(self) -> range:
        return range(self.gateways.stop)

    def role(self, machine: int) -> str:
        return "node" if machine in self.nodes else "gateway" if machine in self.gateways else "controller"

    def name(self, machine: int) -> str:
        first = {"controller": 0, "node": self.nodes.start, "gateway": self.gateways.start}[self.role(machine)]
        return f"{self.role(machine)[0]}{machine - first}"

    def host(self, machine: int) -> str:
        return self.host_pattern.format(machine)

    def credentials(self, name: str) -> Path:
        return self.folder / "credentials" / name

    def terabytes(self, node: int) -> int:
        return int(sorted(self.job["nodes_tb"] * self.quarters, reverse=True)[node - self.nodes.start])

    def cores(self, machine: int) -> int:
        if machine in self.nodes:
            return 8 if self.terabytes(machine) >= 32 else 4 if self.terabytes(machine) >= 12 else 2
        return 8 if machine in self.gateways else 4

    def volumes(self, group: str, gateway: int | None = None) -> list[str]:
        names = [f"{group}-{nth}" for nth in range(self.job["groups"][group]["volumes"] * self.quarters)]
        return names if gateway is None else names[gateway - self.gateways.start :: len(self.gateways)]

    def nodes_paired_with(self, gateway: int) -> list[int]:
        """Returns the nodes to which a gateway's machine times bare TCP. Large ones have more such partners."""
        weighted = [node for node in self.nodes for _ in range(self.cores(node) // 2)]
        return weighted[gateway - self.gateways.start :: len(self.gateways)]

    def role_flags(self, machine: int, data: Path) -> list[str]:
        name, role = self.name(machine), self.role(machine)
        flags = f"{role} --name {name} --credentials {self.credentials(name)} --tcp-only"
        flags += f" --listen 0.0.0.0:{ROLE_PORT} --advertise {self.host(machine)}:{ROLE_PORT}"
        if role == "controller":
            flags += f" --dir {data}/store --state-dir {data}/state --rebuild-after 5s --encode-after 10s"
        else:
            flags += f" --controllers {self.host(0)}:{ROLE_PORT} --machine {name}"
        if role == "gateway":
            flags += f" --nbd 127.0.0.1:{NBD_PORT} --read-cache 0 --lock-file {data}/lock"
        if role == "node":
            terabytes = self.terabytes(machine)
            raw_mib, speed = terabytes * self.job["mib_per_tb"], 2 if terabytes >= 24 else 1
            flash_mib = math.ceil(raw_mib * self.job["flash_share"])
            flags += f" --dir {data}/disks --capacity {raw_mib - flash_mib}MiB --flash {flash_mib}MiB --throttle"
            flags += f" --spindles {max(1, terabytes // 4)}"
            flags += f" --flash-iops {80_000 * speed} --flash-bandwidth {500_000_000 * speed}"
        return flags.split()
