"""Trials of losses that nobody helps with, and of the order of repair."""

import asyncio
from collections.abc import Sequence
from functools import partial
from statistics import mean

from cluster import MIB, Cluster
from faults import Faults, Passing
from load import BLOCK, READS, Guest, Load
from trials import UNEQUAL, Rounds, trial


@trial()
async def unattended(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """The gateways die under load and stay away. Twice, as many nodes as may be lost are then destroyed."""
    for name in "first", "second", "third", "fourth":
        await Guest(cluster, await load.create(name, shared=name == "fourth")).sweep("write")
    for _ in rounds():
        for name in load.volumes:
            load.use(name)
        await asyncio.sleep(3)
        with faults.fault("kill the gateways"):
            await cluster.stop(*cluster.gateways)
            await asyncio.gather(
                *(guest.stop(at_once=True) for name in load.volumes for guest in load.guests.pop(name))
            )
        await asyncio.sleep(1.5)
        newest, lost = cluster.extents["extents"][-1][2], []
        for _ in range(2):
            nodes = [node for node in dict.fromkeys(newest + cluster.nodes) if node not in lost][: cluster.tolerance]
            await faults.destroy(*nodes)
            await cluster.whole()
            lost += nodes
        with faults.fault("start the gateways"):
            cluster.start(*cluster.gateways)
        await load.read_everything()
        faults.bring_back(*lost)
        await cluster.whole()


@trial(sizes=UNEQUAL[:8])
async def blank(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """After a blackout, the nodes of a new extent have blank disks among their own, and get `weir node rejoin`."""
    await load.start()
    for _ in rounds():
        await asyncio.sleep(2)
        nodes = cluster.extents["extents"][-1][2][: cluster.tolerance]
        parts = {node: cluster.random.choice(["flash", "flash", "slow", "slow/spindle-1"]) for node in nodes}
        with faults.fault(f"blackout that wipes {parts}", tests=[1, 2, 16, 25]):
            await cluster.stop(*cluster.everyone)
            for node, part in parts.items():
                await faults.replace(node, part)
            cluster.start(*cluster.everyone)
        await faults.recover(scrub=False)


@trial(policies=[3], sizes=[256] * 7)
async def shrink(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """Of seven nodes with 4+2 stripes, two are destroyed, and then a third. The stripes must become copies meanwhile."""

    def has_stripes() -> bool:
        return any(len(nodes) > 3 for _, _, nodes in cluster.extents["extents"])

    await load.start()
    for _ in rounds():
        assert await cluster.until(has_stripes, 60), "there are no stripes"
        await asyncio.sleep(5)
        lost = cluster.random.sample(cluster.nodes, 3)
        for nodes in lost[:2], lost[2:]:
            await faults.destroy(*nodes)
            await asyncio.sleep(cluster.rebuild_after + cluster.random.uniform(0, 3))
            await faults.restart(cluster.random.choice([cluster.leader(), *cluster.gateways]), 0)
            await cluster.whole()
        faults.bring_back(*lost)
        await cluster.whole()


def own_block(guest: Guest, base: int) -> tuple[int, int]:
    return base + guest.random.randrange(64) * BLOCK, BLOCK


@trial()
async def owners(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """Gateways die under the writes of three VMs, which have the same blocks on one shared volume and their own on another."""
    for name, flag in ("team", "--accept-late-writes"), ("apart", ""):
        disk, load.guests[name] = await load.create(name, shared=True), []
        await Guest(cluster, disk).sweep("write")
        for index, gateway in enumerate(cluster.gateways):
            export = (await cluster.insist(f"volume attach {name} --gateway {gateway} {flag}"))["out"]["export"]
            guest = Guest(cluster, disk, 30, export, [gateway])
            if name == "apart":
                guest.draw = partial(own_block, guest, index * MIB)
            load.guests[name].append(guest.run(4, 150))
    for _ in rounds():
        await asyncio.sleep(3)
        kinds: list[Passing] = [faults.kill, faults.kill, faults.restart, faults.pause]
        await cluster.random.choice(kinds)(cluster.random.choice(cluster.gateways), cluster.random.choice([0, 2, 8]))


def lacking(cluster: Cluster, away: Sequence[str]) -> dict[str, int]:
    """For each extent, how many of its pieces are on these nodes."""
    return {name: len(set(nodes) & set(away)) for name, _, nodes in cluster.extents["extents"]}


@trial(policies=[3], throttle=True)
async def priorities(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """Under reads, three of ten nodes vanish for a while, and later two are destroyed. The least redundant extents come first."""
    for index in range(3):
        disk = await load.create(f"large{index}", 48 * MIB, BLOCK, flags="--stripe none")
        await Guest(cluster, disk).sweep("write")
        load.guests[disk["export"]] = [Guest(cluster, disk).run(4, 100, READS)]
    await asyncio.sleep(10)
    await cluster.whole()
    away = cluster.nodes[1:4]
    before = lacking(cluster, away)
    with faults.fault("kill", away):
        await cluster.stop(*away)
        await asyncio.sleep(28)
        after = lacking(cluster, away)
        cluster.start(*away)
    early = [name for name, count in before.items() if count == 1 and after.get(name) == 0]
    cluster.expect(31, not early, f"{early} still had redundancy, and were repaired within 28 s of a mass failure")
    if urgent := [name for name, count in before.items() if count == 2]:
        cluster.expect(
            31,
            any(after.get(name, 0) < 2 for name in urgent),
            f"none of {urgent}, which had one copy, was repaired in 28 s",
        )
    await cluster.whole()
    away = sorted(cluster.nodes, key=lambda name: cluster.status["nodes"][name]["used_bytes"])[-2:]
    before = lacking(cluster, away)
    helped: dict[str, float] = {}

    def is_repaired() -> bool:
        now = lacking(cluster, away)
        for name, count in now.items():
            if count < before.get(name, 0):
                helped.setdefault(name, cluster.extents["t0"])
        return not any(now.values())

    await faults.destroy(*away)
    await cluster.until(is_repaired, 120)
    one, two = ([t for name, t in helped.items() if before[name] == count] for count in (1, 2))
    if one and two:
        cluster.expect(
            31,
            mean(two) <= mean(one),
            f"{len(two)} extents with one copy got another at {mean(two):.1f} s on average, "
            f"and {len(one)} with two at {mean(one):.1f} s",
        )
    await cluster.whole()
    faults.bring_back(*away)
