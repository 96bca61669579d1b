"""Trials of a metadata store that is erased or goes back under load, and that nobody puts right."""

import asyncio
import shutil
from collections.abc import Awaitable, Callable

from cells import attach, written
from cluster import CLIENTS, DATA, Cluster
from faults import Faults
from load import Guest, Load
from nbd import Connection
from trials import UNEQUAL, Rounds, trial


async def confirm_commands(cluster: Cluster, load: Load) -> Callable[[], Awaitable[None]]:
    """Gives a few commands, and returns the check that none of them has been undone."""
    kept, deleted = await written(load, "kept"), (await written(load, "deleted"))["export"]
    held, ended = await attach(cluster, load)
    name = f"{kept['export']}@s"
    command = await cluster.insist(f"snapshot create {name}", done_if="already")
    snapshot = load.announce(name, kept, snapshot_of=kept["disk"], t0=command["t0"], t1=command["t1"], group=None)
    await Guest(cluster, kept).sweep("write")
    del load.volumes[deleted]
    await cluster.insist(f"volume delete {deleted} --yes --force", done_if="there is no")
    current = (await cluster.insist(f"volume attach {held['export']} --gateway g0 --force"))["out"]["export"]

    async def check() -> None:
        there = {
            each["name"] for kind in ("volume", "snapshot") for each in (await cluster.insist(f"{kind} list"))["out"]
        }
        for each in kept["export"], held["export"], name:
            cluster.expect(63, each in there, f"{each} had been confirmed, and no longer exists")
        cluster.expect(63, deleted not in there, f"{deleted} had been deleted, and is back")
        await asyncio.gather(*(Guest(cluster, disk, gateways=["g0"]).sweep("read") for disk in (kept, held, snapshot)))
        for export in ended, current:
            connection = await Connection.open(cluster, held, "g0", CLIENTS[0], export, timeout=30)
            text = f"{export} {'opens' if connection.is_open else 'is refused'}, and the attachment is {current}"
            cluster.expect(63, connection.is_open == (export == current), text)
            connection.leave()

    return check


async def recovers(cluster: Cluster) -> bool:
    since = cluster.now() + 1
    is_back = await cluster.until(lambda: cluster.is_whole(since), 120)
    cluster.expect(63, is_back, f"the cell has not recovered in 120 s: {cluster.status['warnings']}")
    return is_back


@trial()
async def lost_store(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> str | None:
    """etcd is erased or goes back, at times in a blackout, with nodes destroyed, or with a failover in its recovery."""
    await load.start()
    for _ in rounds():
        is_erased, control = cluster.random.random() < 0.5, cluster.etcd + cluster.controllers
        others = cluster.random.choice(
            [[], cluster.gateways, cluster.random.sample(cluster.nodes, 4), cluster.gateways + cluster.nodes]
        )
        lost = cluster.random.sample(cluster.nodes, cluster.random.choice([0, cluster.tolerance]))
        with faults.fault("copy the store"):
            await faults.save_store()
        check = await confirm_commands(cluster, load)
        with faults.fault(f"{'erase' if is_erased else 'set back'} the store, and restart", control + others, [48, 63]):
            await cluster.stop(*control, *others, *lost)
            await faults.destroy(*lost)
            faults.swap_stores()
            faults.drop_other_store()
            for name in cluster.etcd * is_erased:
                shutil.rmtree(DATA / name)
            # A volume whose last copy has restarted waits for the other nodes, so those then come back blank at once.
            away = [] if set(others) & set(cluster.nodes) else lost
            cluster.start(*(name for name in cluster.everyone if name not in away))
            if cluster.random.random() < 0.4:
                await asyncio.sleep(cluster.random.uniform(2, 7))
                await cluster.stop(*cluster.controllers)
                cluster.start(*cluster.controllers)
        async with cluster.going_on_without(away):
            if not await recovers(cluster):
                return "the cell is stopped"
            await check()
        faults.bring_back(*away)
        await cluster.whole()
    return None


@trial(word_in_advance=True)
async def unaided_store(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> str | None:
    """The same with `WEIR_AFTER_BLACKOUT=go-on`, so the cell must recover with no command."""
    return await lost_store(cluster, load, faults, rounds)


@trial(sizes=UNEQUAL[:8])
async def blank_first(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> str | None:
    """A blackout erases etcd and some nodes. Those boot first, and could take the empty store for a new cell's."""

    async def expect_service(gateway: str) -> None:
        connection = await Connection.open(cluster, load.volumes["cold"], gateway, CLIENTS[0], timeout=30)
        is_served = connection.is_open
        connection.leave()
        cluster.expect(63, is_served, f"{gateway} opens no volume, and status says {cluster.status['warnings']}")
        if not is_served:
            await faults.kill(gateway, 0)

    await load.start(snapshots=False, attachments=False)
    for _ in rounds():
        lost, check = cluster.random.sample(cluster.nodes, cluster.tolerance), await confirm_commands(cluster, load)
        with faults.fault("blackout that erases the store", tests=[48, 63]):
            await cluster.stop(*cluster.everyone)
            await faults.destroy(*lost)
            for name in cluster.etcd:
                shutil.rmtree(DATA / name)
            cluster.start(*cluster.etcd, *cluster.controllers, *cluster.gateways, *lost)
            await asyncio.sleep(cluster.random.choice([4, 10]))
            command = await cluster.weir("metadata recover --timeout 2s")
            cluster.expect(63, not command["ok"], "`metadata recover` succeeded while only blank nodes ran")
            refusal = (await cluster.weir("volume show plain", 3))["error"]
            cluster.expect(48, "there is no" not in refusal, f"an erased store denied a volume: {refusal}")
            cluster.start(*cluster.everyone)
        if await cluster.until(lambda: "knows another metadata store" in str(cluster.status["warnings"]), 15):
            cluster.expect(63, False, f"{lost} have joined the erased store, and must be erased again")
            # The trial goes on, and the history tells whether anything was lost.
            await faults.destroy(*lost)
            faults.bring_back(*lost)
        if not await recovers(cluster):
            return "the cell is stopped"
        await asyncio.gather(*map(expect_service, cluster.gateways))
        await check()
    return None
