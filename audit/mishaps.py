"""Trials in which no data is destroyed beyond the tolerance, but things come back late, old or in the wrong place."""

import asyncio
import resource
from collections.abc import Sequence
from pathlib import Path

import records
from cluster import DATA, Cluster
from faults import Faults, written_spans
from load import Guest, Load
from nbd import numbers
from trials import UNEQUAL, Rounds, trial


def rotate(table: dict[str, str], names: list[str]) -> None:
    values = [table.get(name, name) for name in names]
    table.update(zip(names, values[1:] + values[:1]))


def move(cluster: Cluster, names: list[str]) -> None:
    """Gives each of these stopped processes the next one's addresses, for good."""
    for table in cluster.home, cluster.address, *[cluster.front] * (names[0] in cluster.gateways):
        rotate(table, names)


@trial()
async def addresses(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """Nodes and gateways come back at each other's addresses, at times after a blackout, and some nodes only later."""
    await load.start()
    for number, _ in enumerate(rounds()):
        await asyncio.sleep(2)
        nodes = cluster.random.sample(cluster.nodes, cluster.random.choice([2, 3, 5, len(cluster.nodes)]))
        # The address that is on record for a late node is meanwhile another's.
        late = nodes[: cluster.random.randint(0, cluster.tolerance)]
        if number % 2 == 0:
            # All the nodes of a new extent are late, and others answer at their addresses.
            late = cluster.random.choice([on for _, _, on in cluster.extents["extents"] if len(on) <= 3][-5:])
            others = cluster.random.sample([node for node in cluster.nodes if node not in late], len(late))
            nodes = [node for pair in zip(late, others) for node in pair]
        gateways = cluster.random.sample(cluster.gateways, cluster.random.choice([0, 0, 2, 3]))
        dead = cluster.random.choice(
            [nodes + gateways, nodes + cluster.gateways, nodes + gateways + cluster.controllers, cluster.everyone]
        )
        with faults.fault(f"move {nodes + gateways} to each other's addresses, and restart", dead, [2, 25]):
            await cluster.stop(*dead)
            for names in filter(None, [nodes, gateways]):
                move(cluster, names)
            for name in cluster.random.sample(dead, len(dead)):
                if name not in late:
                    cluster.start(name)
                    await asyncio.sleep(cluster.random.choice([0, 0, 0.3]))
            await asyncio.sleep(12 if late else 0)
            cluster.start(*late)
        await cluster.whole()


@trial()
async def names(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """Intact disks run for a while under each other's names, or under new ones. None may be erased."""
    await load.start()
    for _ in rounds():
        await asyncio.sleep(2)
        nodes = cluster.random.sample(cluster.nodes, cluster.random.choice([2, 3, 4, len(cluster.nodes)]))
        dead = cluster.random.choice([nodes, nodes + cluster.gateways, cluster.everyone])
        how = cluster.random.choice(["each other's names", "each other's names and addresses", "new names"])
        with faults.fault(f"start {nodes} under {how}, and restart", dead, [2, 25, 33]):
            await cluster.stop(*dead)
            if how == "new names":
                cluster.alias = {node: f"new-{node}" for node in nodes}
            else:
                rotate(cluster.alias, nodes)
            if "addresses" in how:
                move(cluster, nodes)
            cluster.start(*dead)
            await asyncio.sleep(cluster.random.choice([4, 12, 18]))
            await cluster.stop(*nodes)
            cluster.alias = {}
            cluster.start(*nodes)
        await cluster.whole()


async def await_disks(cluster: Cluster, why: str) -> None:
    since = cluster.now() + 1

    def idle() -> list[str]:
        return [
            path
            for node in cluster.status["nodes"].values()
            for path, state in node["disks"].items()
            if state != "active"
        ]

    is_used = await cluster.until(lambda: cluster.status["t0"] > since and not idle(), 60)
    cluster.expect(26, is_used, f"60 s after {why}, these disks are not in use: {idle()}")


@trial()
async def late_disks(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """After a blackout, any number of nodes start with blank disks in place of theirs, which appear later."""
    await load.start()
    for _ in rounds():
        await asyncio.sleep(2)
        nodes = cluster.random.sample(
            cluster.nodes, cluster.random.choice([cluster.tolerance, 3, 5, len(cluster.nodes)])
        )
        parts = cluster.random.choice([[""], ["slow"], ["flash"], ["", "slow", "flash", "slow/spindle-1"]])
        late = {node: cluster.random.choice(parts) for node in nodes}
        with faults.fault(f"blackout with late disks {late}", tests=[1, 2, 16, 25, 34]):
            await cluster.stop(*cluster.everyone)
            for node, part in late.items():
                (DATA / node / part).rename(DATA / f"{node}.old")
            cluster.start(*cluster.everyone)
            await asyncio.sleep(cluster.random.choice([5, 14, 20]))
            # A node without any of its disks makes their files anew so often that it would race with the renaming.
            whole = [node for node, part in late.items() if not part]
            await cluster.stop(*cluster.random.choice([whole, nodes, cluster.everyone]))
            for node, part in late.items():
                (DATA / node / part).rename(DATA / f"{node}.blank")
                (DATA / f"{node}.old").rename(DATA / node / part)
                await cluster.execute("rm", "-rf", DATA / f"{node}.blank")
            cluster.start(*cluster.everyone)
        await cluster.whole()
        await await_disks(cluster, "they appeared")
        await faults.recover()


def exchange(pairs: list[tuple[Path, Path]]) -> None:
    for one, other in pairs:
        one.rename(DATA / "in-hand")
        other.rename(one)
        (DATA / "in-hand").rename(other)


@trial()
async def swapped(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """Nodes run for a while with each other's disks, and one has its spindles in each other's place. No command is given."""
    await load.start()
    for _ in rounds():
        await asyncio.sleep(2)
        alone, *nodes = cluster.random.sample(cluster.nodes, cluster.random.choice([3, 5, 9]))
        parts = cluster.random.choices(["", "flash", "slow", "slow/spindle-1"], k=len(nodes) // 2)
        pairs = [(DATA / a / part, DATA / b / part) for a, b, part in zip(nodes[::2], nodes[1::2], parts)]
        dead = cluster.random.choice([[alone, *nodes], [alone, *nodes, *cluster.gateways], cluster.everyone])
        with faults.fault(f"swap {parts} between the pairs of {nodes}, and restart", dead, [2, 25, 33]):
            await cluster.stop(*dead)
            exchange([*pairs, (DATA / alone / "slow/spindle-0", DATA / alone / "slow/spindle-1")])
            cluster.start(*dead)
            await asyncio.sleep(cluster.random.choice([3, 8, 14]))
            await cluster.stop(*nodes)
            exchange(pairs)
            cluster.start(*nodes)
        await await_disks(cluster, "they were put back")
        await faults.recover()


@trial(policies=[3])
async def unasked(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """Nodes have blank disks until their data has been rebuilt. They must write nothing to them before `node rejoin`."""
    await load.start()
    for _ in rounds():
        nodes = cluster.random.sample(cluster.nodes, cluster.tolerance)
        parts = {node: cluster.random.choice(["", "flash", "slow", "slow/spindle-1"]) for node in nodes}
        with faults.fault(f"wipe {parts}, and give no command", tests=[2, 25]):
            await cluster.stop(*nodes)
            for node, part in parts.items():
                await faults.replace(node, part)
            cluster.replaced.clear()
            cluster.start(*nodes)
        await asyncio.sleep(3 * cluster.rebuild_after)
        for node, part in parts.items():
            touched = {path for path, _, _ in written_spans(node) if path.is_relative_to(DATA / node / part)}
            used = [str(path) for path in touched if path.read_bytes().strip(b"\0")]
            cluster.expect(25, not used, f"{used} were blank, and have been written without a command")
        with faults.fault("rejoin", nodes):
            for node in nodes:
                await cluster.insist(f"node rejoin {node}")
        await faults.recover(scrub=False)


@trial(sizes=UNEQUAL[:8])
async def outage(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """On any number of nodes, which have two flash devices, every disk refuses writes for a while, and then works again."""

    def limit(nodes: Sequence[str], size: int) -> None:
        for node in nodes:
            resource.prlimit(cluster.running[node].pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    for node in cluster.nodes:
        await cluster.insist(f"disk add {node} {DATA / node}/flash/second --flash --size 12MiB", done_if="already")
    await load.start()
    for number, _ in enumerate(rounds()):
        await asyncio.sleep(2)
        nodes = cluster.random.sample(cluster.nodes, cluster.random.choice([cluster.tolerance, 4, 8]) if number else 8)
        dead = cluster.random.choice([[], [], cluster.gateways, cluster.gateways + nodes])
        with faults.fault(f"no disk takes writes, and then {dead} restart, on", nodes, [2, 26]):
            # A full file system still takes writes to the labels, at the start of each disk.
            limit(nodes, cluster.random.choice([0, 1 << 16]) if number else 1 << 16)
            await asyncio.sleep(cluster.random.choice([3, 14, 20]) if number else 20)
            await cluster.stop(*dead)
            cluster.start(*dead)
            limit(nodes, resource.RLIM_INFINITY)
        await await_disks(cluster, "they worked again")
        await faults.recover()


@trial(sizes=[256, 192] + [128, 96] * 7, rack_size=2)
async def racks(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """Controllers that lack `--failure-domain rack` take over, and whole racks are destroyed."""
    await load.start()
    for _ in rounds():
        leader = cluster.leader()
        for name in sorted(cluster.controllers, key=lambda name: name == leader):
            cluster.flags[name] = "--failure-domain rack" * (name == leader and cluster.random.random() < 0.5)
            await faults.kill(name, 2 * (name == leader))
        await asyncio.sleep(8)
        await cluster.whole()
        lost = cluster.random.sample(sorted(set(cluster.racks.values())), cluster.tolerance)
        nodes = [node for node, rack in cluster.racks.items() if rack in lost]
        await asyncio.gather(faults.destroy(*nodes), *(faults.kill(name, 0) for name in cluster.gateways))
        await cluster.whole()
        faults.bring_back(*nodes)
        await cluster.whole()


@trial()
async def slip(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds, spares_some: bool = False) -> str | None:
    """In a blackout etcd goes back by a moment, and some nodes are late. If it is refused, the right store is put back."""
    await load.start(snapshots=False, attachments=False)
    load.bases = ["plain", "shared"]
    for _ in rounds():
        name, change = f"new{next(numbers)}", cluster.random.choice(["writes", "volume", "snapshot"])
        with faults.fault(f"blackout with an old store that lacks {change}", tests=[48]):
            await faults.save_store()
            await asyncio.sleep(cluster.random.choice([0, 0.3, 1, 3]))
            if change == "volume":
                await Guest(cluster, await load.create(name)).sweep("write")
            elif change == "snapshot":
                await load.take()
            spared = cluster.gateways + cluster.nodes if spares_some else []
            await cluster.stop(*(each for each in cluster.everyone if each not in spared))
            faults.swap_stores()
            newest = list(dict.fromkeys(node for _, _, nodes in reversed(cluster.extents["extents"]) for node in nodes))
            late = newest[: cluster.random.choice([cluster.tolerance, cluster.copies, 6])]
            await cluster.stop(*late)
            cluster.start(*(each for each in cluster.everyone if each not in late))
            await asyncio.sleep(cluster.random.choice([9, 15]))
            cluster.start(*late)
            await asyncio.sleep(6)
            status = (await cluster.insist("status"))["out"]
            is_refused = any("metadata store is older" in warning for warning in status["warnings"])
            cluster.record(
                records.Step(e="step", text=f"{late} were late, and status says {status['warnings']}", t=cluster.now())
            )
            if is_refused:
                await cluster.stop(*cluster.etcd, *cluster.controllers)
                faults.swap_stores()
                cluster.start(*cluster.everyone)
            faults.drop_other_store()
        since = cluster.now() + 3
        is_back = await cluster.until(lambda: cluster.is_whole(since), 40)
        cluster.expect(48, is_back, f"the cell does not serve: {cluster.status['warnings'][:1]}")
        if not is_back:
            return "the cell is stopped"
        there = {
            each["name"] for kind in ("volume", "snapshot") for each in (await cluster.insist(f"{kind} list"))["out"]
        }
        gone = {*load.volumes, *load.snapshots} - there
        cluster.expect(48, not gone, f"{gone} had been confirmed, and no longer exist")
        if gone:
            return "what the clients use is gone"
        await cluster.whole()
    return None


@trial()
async def nudge(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> str | None:
    """The same, but the gateways run on, and so do the nodes that are not late."""
    return await slip(cluster, load, faults, rounds, spares_some=True)


@trial(policies=[3], sizes=UNEQUAL[:8], rebuild_after=45)
async def absent(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """After a blackout one node stays away, and is not soon taken for lost. Volumes must serve within 15 s."""
    await load.start(snapshots=False)
    away = cluster.extents["extents"][-1][2][0]
    with faults.fault("blackout", tests=[1, 16]):
        await cluster.stop(*cluster.everyone)
        cluster.start(*(name for name in cluster.everyone if name != away))
    since = cluster.now()
    await load.read_everything()
    cluster.expect(
        16, cluster.now() - since < 15, f"without {away}, the volumes served only after {cluster.now() - since:.1f} s"
    )
    with faults.fault("start", [away]):
        cluster.start(away)
