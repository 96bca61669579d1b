"""Trials of several cells, and of backups of the metadata."""

import asyncio
import re
import shutil
import signal
from collections.abc import Sequence
from functools import partial
from pathlib import Path

import records
from cluster import CLIENTS, DATA, MIB, Cluster
from faults import Faults
from load import Guest, Load
from nbd import Connection, numbers
from trials import UNEQUAL, Rounds, trial


async def metadata(cluster: Cluster, verb: str, controller: str, path: Path) -> None:
    """Makes or restores a backup, as soon as the store answers."""
    for _ in range(30):
        status, _, error = await cluster.execute(
            cluster.binary, "metadata", *verb.split(), path, *cluster.store_of(controller).split()
        )
        if status == 0:
            cluster.record(records.Step(e="step", text=f"metadata {verb}", t=cluster.now()))
            return
        await asyncio.sleep(1)
    raise TimeoutError(f"`metadata {verb}` kept failing: {error}")


async def expect_names(cluster: Cluster, load: Load, promise: int, when: str) -> None:
    there = {each["name"] for kind in ("volume", "snapshot") for each in (await cluster.insist(f"{kind} list"))["out"]}
    gone = {*load.volumes, *load.snapshots} - there
    cluster.expect(promise, not gone, f"{when}, {gone} no longer exist")


async def written(load: Load, name: str, cell: int = 0, flags: str = "") -> records.Disk:
    disk = await load.create(f"{name}{next(numbers)}", MIB, cell=cell, flags=flags)
    await Guest(load.cluster, disk).sweep("write")
    return disk


async def lose_a_cell(cluster: Cluster, load: Load, faults: Faults, cell: int, with_directory: bool) -> None:
    names = cluster.far_cell if cell else cluster.etcd + cluster.controllers + cluster.nodes
    disk, is_frozen = await written(load, "other", cell=1 - cell), cluster.random.random() < 0.4
    when = f"with cell {cell} down" + " and the directory restarted" * with_directory
    with faults.fault(f"blackout of cell {cell}, {'frozen' if is_frozen else 'killed'}:", names, [52]):
        cluster.send(signal.SIGSTOP, *names) if is_frozen else await cluster.stop(*names)
        if with_directory:
            await faults.kill("d0", 0)
        await faults.kill(cluster.random.choice(cluster.gateways), 0)
        for gateway in cluster.gateways:
            await load.probe(52, disk, 20, when, [gateway])
        command = await cluster.weir(f"volume create made{next(numbers)} --size 1MiB --cell {1 - cell}", 15)
        cluster.expect(52, command["ok"], f"{when}, no volume could be created in the other: {command['error']}")
        cluster.send(signal.SIGCONT, *names)
        cluster.start(*names)


async def lose_the_directory(cluster: Cluster, load: Load, faults: Faults, how: str) -> None:
    """It comes back with its own store, with an earlier one or with none."""
    await faults.save("d0", "")
    disks = [await written(load, "unseen", cell=cell) for cell in (0, 1)]
    with faults.fault(f"kill, and bring back with {how} store:", ["d0"], [52]):
        await cluster.stop("d0")
        for gateway in cluster.gateways:
            await asyncio.gather(*(load.probe(52, disk, 20, "without the directory", [gateway]) for disk in disks))
        if how != "its own":
            shutil.rmtree(DATA / "d0")
        (DATA / "d0.old").rename(DATA / "d0") if how == "an old" else shutil.rmtree(DATA / "d0.old")
        cluster.start("d0")
    for cell, disk in enumerate(disks):
        await cluster.expect_refusal(52, f"volume create {disk['export']} --size 1MiB --cell {1 - cell}")
    for disk in disks:
        await load.probe(52, disk, 20, f"after the directory had come back with {how} store")


async def restore_a_cell(cluster: Cluster, load: Load, faults: Faults) -> None:
    """The second cell is restored from a backup in which a volume has a name that has since gone to the first."""
    kept, moved = [await written(load, name, cell=1, flags="--stripe none") for name in ("kept", "moved")]
    name, path = moved["export"], DATA / "backup"
    with faults.fault("restore cell 1, and restart the gateways", tests=[49]):
        await cluster.stop("k0")
        await metadata(cluster, "backup", "k0", path)
        cluster.start("k0")
        await cluster.insist(f"volume rename {name} was-{name}", done_if="there is no")
        await Guest(cluster, await load.create(name, MIB)).sweep("write")
        await cluster.stop("k0", *cluster.gateways)
        shutil.rmtree(DATA / "k0")
        await metadata(cluster, "restore --yes", "k0", path)
        cluster.start("k0", *cluster.gateways)
    for gateway in cluster.gateways:
        for disk in kept, load.volumes[name]:
            await load.probe(49, disk, 30, "after the restore of a cell", [gateway], ["read"])
    await cluster.insist("metadata finish-restore --yes --cell 1")


@trial(sizes=UNEQUAL[:8], second_cell=True)
async def cells(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """Each of two cells goes down, and the directory loses its store, while volumes in both are used."""
    await load.start()
    for name, shared in ("far", False), ("far-shared", True):
        await Guest(cluster, await load.create(name, shared=shared, cell=1)).sweep("write")
        load.use(name)
    cell, directory = partial(lose_a_cell, cluster, load, faults), partial(lose_the_directory, cluster, load, faults)
    steps = [partial(cell, 0, False), partial(cell, 1, False), partial(cell, cluster.random.randrange(2), True)]
    steps += [partial(directory, how) for how in ("its own", "an old", "no")]
    for step in cluster.random.sample(steps, len(steps)):
        await step()
        await faults.storm(2, 1)
        await cluster.whole()
    await load.stop()
    await expect_names(cluster, load, 52, "after the directory had lost its store")


@trial(policies=[3], sizes=UNEQUAL[:8], second_cell=True)
async def restored_cell(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """One of two cells is restored while the other is used, and a name has moved between them since the backup."""
    await load.start(snapshots=False)
    await restore_a_cell(cluster, load, faults)


async def settle(cluster: Cluster) -> None:
    """Waits until no extent has changed for 10 s."""
    for _ in range(12):
        before = sorted(cluster.extents["extents"])
        if not await cluster.until(lambda: sorted(cluster.extents["extents"]) != before, 10):
            return
        await asyncio.sleep(5)
    raise TimeoutError("the extents of an idle cell keep changing")


async def restore(cluster: Cluster, path: Path, dead: Sequence[str] = ()) -> None:
    await cluster.stop(*cluster.etcd, *cluster.controllers, *cluster.gateways, *dead)
    for name in cluster.etcd:
        shutil.rmtree(DATA / name)
    cluster.start(*cluster.etcd)
    await metadata(cluster, "restore --yes", "c0", path)
    cluster.start(*cluster.everyone)


async def attach(cluster: Cluster, load: Load) -> tuple[records.Disk, str]:
    disk = await written(load, "held")
    return disk, (await cluster.insist(f"volume attach {disk['export']} --gateway g0"))["out"]["export"]


async def check_restore(cluster: Cluster, load: Load, faults: Faults, disk: records.Disk, export: str) -> None:
    def doubted() -> list[str]:
        return re.findall(r"`weir (volume accept-loss \S+)`", " ".join(cluster.status["warnings"]))

    if await cluster.until(doubted, 20):
        cluster.expect(49, False, f"the nodes have every change, but status asks for {doubted()}")
        # The trial goes on, and the history tells whether anything was lost.
        with faults.fault("accept the loss"):
            while await cluster.until(doubted, 8):
                for line in doubted():
                    await cluster.weir(f"{line} --yes")
                await asyncio.sleep(2)
    await cluster.whole()
    connection = await Connection.open(cluster, disk, "g0", CLIENTS[0], export)
    cluster.expect(49, connection.is_open, f"the attachment {export} has not outlived a restore")
    connection.leave()
    await expect_names(cluster, load, 49, "after a restore")
    await load.read_everything()


@trial()
async def new_store(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds, number: int = signal.SIGTERM) -> None:
    """A cell is stopped in good order under load, and its metadata is moved to a new etcd by way of a backup."""
    await load.start()
    await faults.storm(4, 8)
    await cluster.whole()
    held = await attach(cluster, load)
    load.is_stopping = True
    await asyncio.gather(*load.operators)
    with faults.fault("stop the gateways and all others, back up and restore", tests=[49]):
        for names in cluster.gateways, cluster.controllers, cluster.nodes:
            await cluster.stop(*names, number=number)
        await metadata(cluster, "backup", "c0", DATA / "backup")
        await restore(cluster, DATA / "backup")
    await check_restore(cluster, load, faults, *held)
    # A script from the last release still gives this.
    await cluster.insist("metadata finish-restore --yes")


@trial()
async def killed_store(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """The same, but the processes are killed."""
    await new_store(cluster, load, faults, rounds, signal.SIGKILL)


@trial()
async def backup(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """A running cell is backed up once its load has ended. Another volume is then written, and etcd is lost and restored."""
    await load.start()
    await faults.storm(4, 8)
    await load.stop()
    await cluster.whole()
    held = await attach(cluster, load)
    await settle(cluster)
    await metadata(cluster, "backup", "c0", DATA / "backup")
    await written(load, "later")
    with faults.fault("restore an earlier backup, and restart the gateways", tests=[49]):
        await restore(
            cluster,
            DATA / "backup",
            cluster.random.sample(cluster.nodes, cluster.random.choice([0, 3, len(cluster.nodes)])),
        )
    await check_restore(cluster, load, faults, *held)
    for name in "plain", "shared", "cold":
        await load.probe(49, load.volumes[name], 20, "after a restore")
    await load.read_everything()
