"""Trials of power cuts, in which nodes' disks lose and tear what they had not synced."""

import asyncio
import shlex
import signal
import subprocess
from collections.abc import Sequence
from pathlib import Path

import records
import unsynced
from cluster import DATA, Cluster, shell
from faults import DISKS, Faults
from load import Load
from trials import UNEQUAL, Rounds, trial

WRITE_CACHE = DATA / "write_cache"


class Power:
    """Keeps a write cache under the disks of each node."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.lost_sectors = cluster, 0
        self.caches: dict[str, subprocess.Popen[bytes]] = {}

    async def install(self, faults: Faults) -> None:
        source = shlex.quote(str(Path(__file__).with_name("write_cache.c")))
        shell(f"cc -std=gnu2x -O2 -Wall -Werror {source} $(pkg-config --cflags --libs fuse3) -o {WRITE_CACHE}")
        await self.put_under(faults, self.cluster.nodes)

    async def put_under(self, faults: Faults, nodes: Sequence[str]) -> None:
        """A cache makes no files, so the nodes must have run without one."""
        with faults.fault("put write caches under", nodes):
            await self.cluster.stop(*nodes, number=signal.SIGTERM)
            await self.switch_on(nodes)
        await self.cluster.whole()

    async def switch_on(self, names: Sequence[str]) -> None:
        nodes = [name for name in names if name in self.cluster.nodes]
        for node in nodes:
            (DATA / f"{node}.undo").mkdir(exist_ok=True)
            self.caches[node] = subprocess.Popen([WRITE_CACHE, DATA / node, DATA / f"{node}.undo"])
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
            for disk in DISKS:
                self.lose_unsynced(node, DATA / node / disk)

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
