"""Trials of NVMe hosts that have a path through each of several gateways."""

import asyncio
from typing import Self

import records
from cluster import Cluster
from faults import Faults, Passing
from load import BLOCK, MIX, READS, Guest, Load
from nbd import Connection, Proxy
from nvme import Path
from trials import UNEQUAL, Rounds, trial

COMMANDS = {op: share for op, share in MIX.items() if op != "map"}


class Host(Guest):
    """It keeps every path connected, so the one that it fails over to may be older than the one that it leaves."""

    paths: dict[str, Path]
    proxies: dict[str, Proxy]
    keepers: list[asyncio.Task[None]]

    @classmethod
    async def attach(cls, cluster: Cluster, disk: records.Disk, patience: float, flags: str = "") -> Self:
        gateways = cluster.random.sample(cluster.gateways, cluster.random.choice([2, 3]))
        line = f"volume attach {disk['export']} --gateway {' --gateway '.join(gateways)}"
        if not (command := await cluster.weir(f"{line} {flags}"))["ok"]:
            command = await cluster.insist(line + " --force" * (not disk["shared"]))
        self = cls(cluster, disk, patience, command["out"]["export"], gateways)
        self.paths, self.proxies, self.open = {}, {gateway: Proxy() for gateway in gateways}, self.first_path
        self.keepers = [asyncio.create_task(self.keep_connected(gateway)) for gateway in gateways]
        return self

    async def keep_connected(self, gateway: str) -> None:
        via = await self.proxies[gateway].start((self.cluster.front[gateway], Path.port))
        while True:
            path = await Path.open(self.cluster, self.disk, gateway, "127.0.0.1", self.export, 3, via=via)
            self.paths[gateway] = path
            while path.is_open:
                await asyncio.sleep(0.1)
            await asyncio.sleep(0.3)

    def live_paths(self) -> list[Path]:
        return [path for gateway in self.gateways if (path := self.paths.get(gateway)) and path.is_open]

    async def first_path(self) -> Connection:
        return next(iter(self.live_paths()), None) or Connection(self.cluster, self.disk, self.gateways[0])

    def wander(self) -> Self:
        """Also changes to a path for no reason, while commands are outstanding on the last."""

        async def change() -> None:
            while True:
                await asyncio.sleep(self.random.uniform(0.3, 3))
                self.connection = self.random.choice([*self.live_paths(), self.connection])

        self.keepers.append(asyncio.create_task(change()))
        return self

    async def stop(self, at_once: bool = False) -> None:
        await super().stop(at_once)
        for task in self.keepers:
            task.cancel()
        for path in self.paths.values():
            path.give_up()
        for proxy in self.proxies.values():
            proxy.server.close()


async def migrate(cluster: Cluster, load: Load, disk: records.Disk) -> None:
    """Hands a volume from host to host, while the last one goes on trying to write over all its paths."""
    old = (await Host.attach(cluster, disk, 5)).wander().run(mix=COMMANDS)
    while not load.is_stopping:
        await asyncio.sleep(load.random.uniform(1, 3))
        new = await Host.attach(cluster, disk, 5, load.random.choice(["--force", "--migrate"]))
        await new.request("write", *new.draw())
        new.wander().run(mix=COMMANDS)
        await asyncio.sleep(1)
        await old.stop(at_once=True)
        old = new
    await old.stop()


async def create(cluster: Cluster, load: Load, name: str) -> records.Disk:
    """Makes a volume that is also read over NBD."""
    disk = await load.create(name, shared=name.startswith("shared"))
    load.guests[name] = [Guest(cluster, disk).run(1, 25, READS)]
    return disk


@trial(sizes=UNEQUAL[:8], nvme=True)
async def paths(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """NVMe hosts change paths, share a volume and migrate, while their gateways and everything else fail."""
    for name, patiences in {"patient": [20.0], "hasty": [1.5], "shared": [1.5, 20]}.items():
        disk = await create(cluster, load, name)
        for patience in patiences:
            load.guests[name].append((await Host.attach(cluster, disk, patience)).wander().run(mix=COMMANDS))
    load.operate(migrate(cluster, load, await create(cluster, load, "migrating")))
    kinds: list[Passing] = [faults.kill, faults.restart, faults.pause, faults.cut, faults.slow_clients]
    for _ in rounds():
        await asyncio.sleep(2)
        await cluster.random.choice(kinds)(cluster.random.choice(cluster.gateways), cluster.random.choice([2, 7]))
        await (faults.crash() if cluster.random.random() < 0.25 else faults.storm(cluster.random.randint(2, 8), 6))
        await faults.recover()


@trial(sizes=UNEQUAL[:8], nvme=True)
async def held_path(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """Two writes and their hang-up are held up on one path, and arrive one by one after a later write over another."""
    hosts = [await Host.attach(cluster, await create(cluster, load, name), 20) for name in ("single", "shared")]
    for _ in rounds():
        host, place = cluster.random.choice(hosts), (cluster.random.randrange(16) * BLOCK, BLOCK)
        is_connected = await cluster.until(lambda: len(host.live_paths()) == len(host.gateways), 30)
        cluster.expect(66, is_connected, f"30 s after the last fault, {host.export} lacks a path")
        host.connection = held = cluster.random.choice(host.live_paths())
        # The path is either the one in use, or one that the held write is the first to use again.
        if cluster.random.random() < 0.5:
            await host.request("write", *place)
            # That write may have cost the path its connection, and have gone over another.
            held = next((path for path in host.live_paths() if path is host.connection), held)
        flowing = host.proxies[held.gateway].flowing
        flowing.clear()
        held.send("write", *place)
        await asyncio.sleep(0.02)
        await held.request(cluster.random.choice(["write", "write", "zero", "trim"]), *place, patience=0.05)
        host.connection = cluster.random.choice([*host.live_paths(), None])
        await host.request("write", *place)
        if cluster.random.random() < 0.15:
            await faults.restart(cluster.random.choice([cluster.leader(), *set(host.gateways) - {held.gateway}]), 0)
        # The first write arrives alone, and whatever the gateway does about it must not let the second in.
        flowing.set()
        flowing.clear()
        await asyncio.sleep(cluster.random.choice([0, 0.1, 0.5]))
        flowing.set()
        for _ in range(3):
            await asyncio.sleep(0.1)
            await host.request("read", *place)
    await asyncio.gather(*(host.stop() for host in hosts))
