"""Trials of power cuts, in which disks lose and tear what they had not synced."""

import asyncio
import shlex
import signal
import subprocess
from collections.abc import Sequence
from pathlib import Path

import records
import unsynced
from cluster import DATA, Cluster, shell
from faults import Faults
from load import Guest, Load
from trials import UNEQUAL, Rounds, trial

WRITE_CACHE = DATA / "write_cache"


class Power:
    """Keeps a write cache under the disks of each node, and under these `stores`."""

    def __init__(self, cluster: Cluster, stores: Sequence[str] = ()) -> None:
        self.cluster, self.cached, self.lost_sectors = cluster, [*cluster.nodes, *stores], 0
        self.caches: dict[str, subprocess.Popen[bytes]] = {}

    async def install(self, faults: Faults) -> None:
        source = shlex.quote(str(Path(__file__).with_name("write_cache.c")))
        shell(f"cc -std=gnu2x -O2 -Wall -Werror {source} $(pkg-config --cflags --libs fuse3) -o {WRITE_CACHE}")
        await self.put_under(faults, self.cached)

    async def put_under(self, faults: Faults, nodes: Sequence[str]) -> None:
        """A cache allocates no space, so the nodes must have run without one."""
        with faults.fault("put write caches under", nodes):
            await self.cluster.stop(*nodes, number=signal.SIGTERM)
            await self.switch_on(nodes)
        await self.cluster.whole()

    async def switch_on(self, names: Sequence[str]) -> None:
        nodes = [name for name in names if name in self.cached]
        for node in nodes:
            (DATA / f"{node}.undo").mkdir(exist_ok=True)
            kind = "direct" if node in self.cluster.nodes else "buffered"
            self.caches[node] = subprocess.Popen([WRITE_CACHE, DATA / node, DATA / f"{node}.undo", kind])
        assert await self.cluster.until(lambda: all((DATA / node).is_mount() for node in nodes), 30), "FUSE failed"
        self.cluster.start(*names)

    async def cut(self, names: Sequence[str]) -> None:
        cluster, caches = self.cluster, {name: self.caches.pop(name) for name in names if name in self.caches}
        for cache in caches.values():
            cache.send_signal(signal.SIGUSR1)
        # An answer that does not wait for its sync reaches the client meanwhile.
        await asyncio.sleep(cluster.random.choice([0.005, 0.05, 0.3]))
        # A node cannot end while it waits for its cache. It is killed first, so that it sees no error.
        stopping = asyncio.create_task(cluster.stop(*names))
        await asyncio.sleep(0)
        for cache in caches.values():
            assert cache.poll() is None, "a write cache has failed"
            cache.kill()
        await stopping
        for node, cache in caches.items():
            cache.wait()
            shell(f"umount --lazy {DATA / node}")
            for disk in sorted(filter(Path.is_file, (DATA / node).rglob("*"))):
                self.lose_unsynced(node, disk)

    def lose_unsynced(self, node: str, disk: Path) -> None:
        log, way = DATA / f"{node}.undo" / str(disk.stat().st_ino), self.cluster.random.choice(unsynced.WAYS)
        if log.exists():
            with open(disk, "r+b") as file:
                sectors = unsynced.undo(file.fileno(), log.read_bytes(), way, self.cluster.random)
            log.unlink()
            self.lost_sectors += sectors
            if sectors:
                text = f"{way}: {sectors} sectors of {disk} went back"
                self.cluster.record(records.Step(e="step", text=text, t=self.cluster.now()))


@trial(sizes=UNEQUAL[:8])
async def power(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """Any number of nodes lose power, alone or with all others, and at times again as they recover."""
    supply = Power(cluster)
    await supply.install(faults)
    await load.start()
    for _ in rounds():
        await asyncio.sleep(cluster.random.uniform(0.5, 3))
        some = cluster.random.sample(cluster.nodes, cluster.random.choice([1, 3, len(cluster.nodes)]))
        dead = cluster.random.choice(
            [some, some + cluster.gateways, cluster.nodes + cluster.gateways, cluster.everyone]
        )
        with faults.fault("power cut of", dead, [1, 2, 16, 25]):
            await supply.cut(dead)
            await supply.switch_on(dead)
            if cluster.random.random() < 0.4:
                await asyncio.sleep(cluster.random.choice([0.05, 0.3, 1, 4]))
                await supply.cut(dead)
                await supply.switch_on(dead)
        await cluster.whole()
    assert supply.lost_sectors, "no cut found anything that was not synced"
    found = (await cluster.insist("scrub --wait"))["out"]["damaged_pieces"]
    cluster.expect(1, found == 0, f"power cuts alone have damaged {found} pieces")


@trial(sizes=UNEQUAL[:8])
async def last_copy(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """All lose power, and all but one copy of a new extent are destroyed. That copy must have synced every write."""
    supply = Power(cluster)
    await supply.install(faults)
    await load.start()
    for _ in rounds():
        await asyncio.sleep(2)
        copies = cluster.random.choice([on for _, _, on in cluster.extents["extents"] if len(on) <= 3][-5:])
        lost = cluster.random.sample(copies, cluster.tolerance)
        with faults.fault("blackout that loses what was not synced", tests=[1, 2, 16]):
            await supply.cut(cluster.everyone)
            await faults.destroy(*lost)
            await supply.switch_on([name for name in cluster.everyone if name not in lost])
            faults.bring_back(*lost)
        await cluster.whole()
        await supply.put_under(faults, lost)
    assert supply.lost_sectors, "no cut found anything that was not synced"


async def cut_stores_too(cluster: Cluster, faults: Faults, rounds: Rounds, supply: Power) -> None:
    for _ in rounds():
        await asyncio.sleep(cluster.random.uniform(2, 6))
        share = cluster.random.choice([1, 1, 1, 0.5, 0.25])
        lost = cluster.random.sample(cluster.nodes, cluster.random.choice([0, cluster.tolerance]))
        dead = [name for name in cluster.everyone if name not in lost and cluster.random.random() < share]
        with faults.fault(f"power cut that destroys {lost}, of", dead, [1, 2, 16, 63]):
            await supply.cut(dead + lost)
            await faults.destroy(*lost)
            faults.bring_back(*lost)
            for _ in range(cluster.random.choice([0, 0, 1, 2])):
                await supply.switch_on(dead)
                await asyncio.sleep(cluster.random.uniform(0.1, 11))
                await supply.cut(dead)
            await supply.switch_on(dead)
        await cluster.whole()
        await supply.put_under(faults, lost)
        with faults.fault("scrub"):
            found = (await cluster.insist("scrub --wait"))["out"]["damaged_pieces"]
        cluster.expect(1, found == 0, f"power cuts alone have damaged {found} pieces")
    assert supply.lost_sectors, "no cut found anything that was not synced"


@trial(tls=True)
async def power_etcd(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """Under TLS, etcd too loses what it had not synced. Cuts interrupt the recovery, and destroy some nodes."""
    supply = Power(cluster, cluster.etcd)
    await supply.install(faults)
    await load.start()
    await cut_stores_too(cluster, faults, rounds, supply)


@trial(sizes=UNEQUAL[:8], second_cell=True)
async def power_cells(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """The same befalls the embedded stores of a second cell and of the directory."""
    supply = Power(cluster, cluster.etcd + cluster.far_cell[:1] + cluster.directory)
    await supply.install(faults)
    for name, cell in ("near", 0), ("far", 1), ("farther", 1):
        await Guest(cluster, await load.create(name, cell=cell)).sweep("write")
        load.use(name)
    load.operate(load.snapshot(["far", "farther"]))
    await cut_stores_too(cluster, faults, rounds, supply)
