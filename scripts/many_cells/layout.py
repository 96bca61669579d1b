"""Which machine does what. Three for each cell have a controller, and five etcd. Three more have the directory.

Every other machine is a worker, with a node, a gateway and guests, whose volumes are in its own cell.
"""

import json
import math
import subprocess
from dataclasses import asdict, dataclass
from pathlib import Path

MEMBERS, CONTROLLERS, DIRECTORIES, RACKS = 5, 3, 3, 8
SERVERS = CONTROLLERS + MEMBERS
NODES_TB = [48, 12, 48, 8, 24, 48, 4, 16, 32, 48, 12, 4, 24, 48, 8, 16, 4]
MIB_PER_TB, FLASH_SHARE = 16, 0.05
VOLUMES, VOLUME_MIB = 8, 2
SERVICES = ["store", "peer", "controller", "directory", "node", "gateway", "nbd"]


@dataclass
class Layout:
    """Its folder holds the authority too, from which each machine issues its own credentials."""

    folder: Path
    host_pattern: str
    machines: int
    cells: int
    rate: int
    shared_hosts: int | None

    @classmethod
    def read(cls, folder: Path) -> "Layout":
        return cls(**{**json.loads((folder / "layout.json").read_text()), "folder": folder.resolve()})

    def write(self) -> None:
        self.folder.mkdir(parents=True)
        (self.folder / "layout.json").write_text(json.dumps({**asdict(self), "folder": None}))
        subprocess.run(["weir", "ca", "create", self.folder / "ca"], check=True, stdout=subprocess.DEVNULL)

    def leaders(self, cell: int) -> range:
        return range(SERVERS * cell, SERVERS * cell + CONTROLLERS)

    def members(self, cell: int) -> range:
        return range(self.leaders(cell).stop, SERVERS * (cell + 1))

    @property
    def directories(self) -> range:
        return range(SERVERS * self.cells, SERVERS * self.cells + DIRECTORIES)

    @property
    def workers(self) -> range:
        return range(self.directories.stop, self.machines)

    def workers_of(self, cell: int) -> range:
        return self.workers[cell :: self.cells]

    def cell(self, machine: int) -> int | None:
        if machine in self.workers:
            return self.workers.index(machine) % self.cells
        return None if machine in self.directories else machine // SERVERS

    def rack(self, machine: int) -> int:
        if machine in self.workers:
            return self.workers.index(machine) // self.cells % RACKS
        return machine % SERVERS - (CONTROLLERS if "etcd" in self.roles(machine) else 0)

    def roles(self, machine: int) -> list[str]:
        if machine in self.workers:
            return ["node", "gateway"]
        if machine in self.directories:
            return ["directory"]
        return ["controller"] if machine % SERVERS < CONTROLLERS else ["etcd"]

    def host_number(self, machine: int) -> int:
        if self.shared_hosts and machine in self.workers:
            return self.workers.start + self.workers.index(machine) % self.shared_hosts
        return machine

    def host(self, machine: int) -> str:
        return self.host_pattern.format(self.host_number(machine))

    def port(self, machine: int, service: str) -> int:
        return 3000 + len(SERVICES) * machine + SERVICES.index(service)

    def addresses(self, machines: range | list[int], service: str) -> str:
        return ",".join(f"{self.host(it)}:{self.port(it, service)}" for it in machines)

    def controllers(self, cell: int) -> str:
        return self.addresses(self.leaders(cell), "controller")

    def volumes(self, worker: int) -> list[str]:
        return [f"m{worker}-{nth}" for nth in range(VOLUMES)]

    def command(self, machine: int, role: str, data: Path) -> list[str]:
        """Returns the command line of a role, which keeps all that it has in `data`."""
        words, cell = f"weir {role} --credentials {data}/credentials", self.cell(machine) or 0
        if role == "etcd":
            peers = ",".join(f"m{it}=https://{self.addresses([it], 'peer')}" for it in self.members(cell))
            words += f" -- --name m{machine} --data-dir {data}/store --initial-cluster {peers}"
            for kind, service, told in [("client", "store", "advertise"), ("peer", "peer", "initial-advertise")]:
                words += f" --listen-{kind}-urls https://0.0.0.0:{self.port(machine, service)}"
                words += f" --{told}-{kind}-urls https://{self.addresses([machine], service)}"
            return words.split()
        words += f" --name m{machine} --tcp-only --listen 0.0.0.0:{self.port(machine, role)}"
        words += f" --advertise {self.addresses([machine], role)}"
        if role in ("controller", "directory"):
            words += f" --etcd {self.addresses(self.members(cell), 'store')}"
        else:
            words += f" --machine m{machine} --rack c{cell}r{self.rack(machine)}"
        if role == "controller":
            words += f" --cell {cell} --failure-domain rack --rebuild-after 5s --encode-after 10s"
        if role == "directory":
            words += "".join(f" --controllers {self.controllers(it)}" for it in range(self.cells))
        if role == "gateway":
            words += f" --directory {self.addresses(self.directories, 'directory')} --read-cache 0 --threads 1"
            words += f" --nbd 127.0.0.1:{self.port(machine, 'nbd')} --lock-file {data}/lock"
        if role == "node":
            terabytes = NODES_TB[self.workers_of(cell).index(machine) % len(NODES_TB)]
            flash_mib = math.ceil(terabytes * MIB_PER_TB * FLASH_SHARE)
            words += f" --controllers {self.controllers(cell)} --dir {data}/disks --spindles {terabytes // 4}"
            words += f" --capacity {terabytes * MIB_PER_TB - flash_mib}MiB --flash {flash_mib}MiB"
        return words.split()
