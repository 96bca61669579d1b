"""Trials of what an operator does on purpose, while faults go on: upgrades, new policies, rollbacks and attachments."""

import asyncio
import signal
from collections.abc import Sequence
from pathlib import Path

import records
from cluster import CLIENTS, MIB, Cluster
from faults import Faults, has_stored
from load import BLOCK, READS, Guest, Load
from nbd import Connection, encode, numbers
from trials import Rounds, trial


async def install(cluster: Cluster, faults: Faults, name: str, binary: Path) -> None:
    await cluster.until(lambda: name not in faults.busy, 120)
    cluster.release[name] = binary
    if name in cluster.nodes and cluster.random.random() < 0.5:
        await faults.maintain(name, 0)
    else:
        await faults.kill(name, 0, cluster.random.choice([signal.SIGKILL, signal.SIGTERM]))
    await asyncio.sleep(0.7)


async def damage(faults: Faults) -> None:
    await faults.damage([faults.wipe, faults.set_back, faults.glitch, faults.rot])
    await faults.recover()


async def roll(cluster: Cluster, faults: Faults, binary: Path) -> None:
    """Restarts every process with this binary, in any order and through faults. Halfway, data is destroyed."""
    names = cluster.random.sample(list(cluster.release), len(cluster.release))

    async def install_all(some: Sequence[str]) -> None:
        for name in some:
            await install(cluster, faults, name, binary)

    for half in names[: len(names) // 2], names[len(names) // 2 :]:
        await asyncio.gather(install_all(half), faults.storm(3, 8))
        await cluster.whole()
        if cluster.last_release in cluster.release.values() and cluster.binary in cluster.release.values():
            command = await cluster.weir("upgrade finish", binary=cluster.binary)
            cluster.expect(53, not command["ok"], "an upgrade was finished while the old release ran")
            await damage(faults)


@trial(begins_old=True)
async def upgrade(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """The last release makes and loads a cluster, which goes forward, back, forward, and through `upgrade finish`."""

    async def version() -> int:
        return int((await cluster.insist("status"))["out"]["upgrade"]["cluster_version"])

    await load.start()
    assert await cluster.until(
        lambda: len(load.snapshots) > 2 and any(len(nodes) > 3 for _, _, nodes in cluster.extents["extents"]), 90
    ), "there are no snapshots or no stripes"
    # Nothing deletes or rewrites these, so what the last release stored is still there to be read at the end.
    await Guest(cluster, await load.create("heirloom")).sweep("write")
    command = await cluster.insist("snapshot create heirloom@old")
    heirloom = load.announce(
        "heirloom@old",
        load.volumes["heirloom"],
        snapshot_of=load.volumes["heirloom"]["disk"],
        t0=command["t0"],
        t1=command["t1"],
        group=None,
    )
    await Guest(cluster, heirloom).sweep("read")
    heirlooms = [heirloom, load.volumes["heirloom"], load.volumes["cold"]]
    with faults.fault("the upgrade begins", tests=[53]):
        old = await version()
    for step, binary in ("forward", cluster.binary), ("back", cluster.last_release), ("forward again", cluster.binary):
        cluster.record(records.Step(e="step", text=step, t=cluster.now()))
        await roll(cluster, faults, binary)
        cluster.expect(53, await version() == old, f"the cluster's version changed on the way {step}")
        await asyncio.gather(*(Guest(cluster, disk, 30).sweep("read") for disk in heirlooms))
    cluster.record(records.Step(e="step", text="finish", t=cluster.now()))
    await asyncio.gather(cluster.insist("upgrade finish"), faults.storm(3, 2))
    cluster.expect(53, await version() == old + 1, "`upgrade finish` did not raise the version")
    await cluster.whole()
    node = cluster.random.choice(cluster.nodes)
    with faults.fault("start the last release on", [node]):
        await cluster.stop(node)
        words = [cluster.last_release if word == cluster.binary else word for word in cluster.inside(node)]
        status, _, error = await cluster.execute(*words, timeout=10)
        cluster.expect(53, status, f"a node of the last release ran after the finish: {error}")
        cluster.start(node)
    await cluster.whole()
    await damage(faults)
    await faults.crash()
    await faults.recover()
    await asyncio.gather(*(Guest(cluster, disk, 30).sweep("read") for disk in heirlooms))


@trial(policies=[2])
async def policy(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """Busy volumes go from 2 copies to 3 while snapshots are taken. As soon as that is confirmed, two nodes are destroyed."""
    for name, shape in ("plain", {}), ("shared", dict(shared=True)), ("slow", dict(size=16 * MIB)):
        await Guest(cluster, await load.create(name, **shape)).sweep("write")
        load.use(name, rate=5 if name == "slow" else 100)
        load.bases.append(name)

    async def change(name: str, copies: int) -> None:
        stripe = cluster.random.choice(["none", f"4+{copies - 1}"])
        await cluster.insist(f"volume policy {name} --copies {copies} --stripe {stripe} --wait")

    async def count_copies() -> None:
        """The first write after the command is looked for on the nodes' disks, before any conversion can have copied it."""
        await cluster.insist("volume policy counted --copies 2 --stripe none --wait")
        await counted.request("write", 0, BLOCK)
        await cluster.insist("volume policy counted --copies 3")
        event = await counted.request("write", 0, BLOCK)
        with faults.fault("pause", cluster.nodes):
            cluster.send(signal.SIGSTOP, *cluster.nodes)
            holders = [
                node
                for node in cluster.nodes
                if await asyncio.to_thread(has_stored, node, encode(event["id"], 0, 512, 512))
            ]
            cluster.send(signal.SIGCONT, *cluster.nodes)
        cluster.expect(
            1, len(holders) >= 3, f"write {event['id']} came after a change to 3 copies, and is only on {holders}"
        )
        await cluster.insist("volume policy counted --copies 3 --wait")

    load.guests["counted"] = [counted := Guest(cluster, await load.create("counted", MIB))]
    for _ in rounds():
        for _ in range(3):
            await count_copies()
        await asyncio.gather(*(change(name, 2) for name in load.bases))
        await asyncio.sleep(cluster.random.choice([0.5, 5]))
        await asyncio.gather(
            load.take(), faults.storm(cluster.random.randint(0, 2), 1), *(change(name, 3) for name in load.bases)
        )
        # The two nodes that share the most extents are the pair whose loss would hurt the most.
        pairs = [tuple(sorted(nodes)) for _, _, nodes in cluster.extents["extents"] if len(nodes) == 2]
        nodes = max(pairs, key=pairs.count, default=cluster.extents["extents"][-1][2][:2])
        with faults.fault("after a new policy, restart the gateways and destroy", nodes, [1, 2, 44]):
            await cluster.stop(*cluster.gateways, *nodes)
            await faults.destroy(*nodes)
            cluster.start(*cluster.gateways)
        await cluster.whole()
        await load.read_everything()
        faults.bring_back(*nodes)
        await cluster.whole()


async def go_away(cluster: Cluster, faults: Faults, gateway: str, until: asyncio.Event) -> None:
    """Freezes a gateway, or cuts it off from the controllers or from the whole cluster."""
    how = cluster.random.choice([None, cluster.controllers, cluster.controllers + cluster.nodes + cluster.gateways])
    if how:
        pairs = [(cluster.address[gateway], cluster.address[other]) for other in how if other != gateway]
        async with faults.dropping(f"cut {gateway} off", pairs + [(b, a) for a, b in pairs]):
            await until.wait()
    else:
        with faults.fault("pause", [gateway]):
            cluster.send(signal.SIGSTOP, gateway)
            await until.wait()
            cluster.send(signal.SIGCONT, gateway)


@trial(policies=[3])
async def away(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """A gateway that owns a volume, or forwards to it, is away while the volume is rolled back or deleted."""
    await load.start(snapshots=False)
    for _ in rounds():
        name, (gateway, other) = f"away{next(numbers)}", cluster.random.sample(cluster.gateways, 2)
        disk = await load.create(name, MIB, shared=cluster.random.random() < 0.5)
        owner, has_client = cluster.random.choice([gateway, gateway, other]), cluster.random.random() < 0.6
        await Guest(cluster, disk, gateways=[owner]).sweep("write")
        command = await cluster.insist(f"snapshot create {name}@s", done_if="already")
        base = load.announce(
            f"{name}@s", disk, snapshot_of=disk["disk"], t0=command["t0"], t1=command["t1"], group=None
        )
        await Guest(cluster, base, gateways=[owner]).sweep("read")
        await Guest(cluster, disk, gateways=[owner]).sweep("write")
        old = await Connection.open(cluster, disk, gateway, CLIENTS[0])
        await old.request("write", 0, BLOCK)
        if not has_client:
            old.leave()
        if is_deleted := cluster.random.random() < 0.4:
            await cluster.insist(f"snapshot delete {name}@s --yes --force", done_if="there is no")
        line = f"volume delete {name} --yes --purge" if is_deleted else f"snapshot rollback {name}@s --yes"
        is_over = asyncio.Event()
        absence = asyncio.create_task(go_away(cluster, faults, gateway, is_over))
        await asyncio.sleep(cluster.random.choice([0.1, 2, 9]))
        if not (is_done := (await cluster.weir(line))["ok"]):
            await cluster.insist(f"volume evict {name} --all", done_if="no client")
            await cluster.insist(line + " --force" * is_deleted, done_if="there is no")
        if has_client:
            cluster.expect(
                40,
                not is_done,
                f"`{line}` went ahead while {gateway} was away with a client of it, and {owner} owned it",
            )
        if is_deleted:
            # The old client is given up with the name, and must still not reach its next bearer.
            await load.create(name, MIB, shared=disk["shared"], is_reused=True)
        else:
            load.volumes[name] = load.announce(name, base, base=base["disk"], promise=39)
        await Guest(cluster, load.volumes[name], gateways=[other]).request("write", BLOCK, BLOCK)
        late = asyncio.gather(
            old.request("write", 0, 2 * BLOCK, patience=15), old.request("read", 0, BLOCK, patience=15)
        )
        await asyncio.sleep(cluster.random.choice([0, 1]))
        is_over.set()
        await absence
        await Guest(cluster, load.volumes[name], gateways=[gateway]).sweep("read")
        served = [event["op"] for event in await late if event["result"] == "ok"]
        if has_client:
            cluster.expect(47, not served, f"after `{line}`, {gateway} served {served} to a client from before")
        old.give_up()
        await Guest(cluster, load.volumes[name], gateways=[gateway]).sweep("write")
        await Guest(cluster, load.volumes[name], gateways=[other]).sweep("read")
        await cluster.whole()


@trial()
async def sharing(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """Writers overwrite each other's blocks, each through an attachment of its own. Some are detached as they write."""

    async def join(disk: records.Disk, patience: float) -> Guest:
        gateway = cluster.random.choice(cluster.gateways)
        # The patient ones must keep their connections, and the others must have no late write.
        flags = " --accept-late-writes" * (disk["export"] == "team")
        export = (await cluster.insist(f"volume attach {disk['export']} --gateway {gateway}{flags}"))["out"]["export"]
        return Guest(cluster, disk, patience, export, [gateway]).run(rate=60)

    async def replace_writers(disk: records.Disk) -> None:
        writers = [await join(disk, 5) for _ in range(3)]
        while not load.is_stopping:
            old = writers.pop(0)
            await cluster.insist(
                f"volume detach {disk['export']} --attachment {old.export}",
                done_if="no such|no attachment|not attached",
            )
            writers.append(await join(disk, 5))
            await load.try_write(disk, old.gateways[0], old.export)
            await asyncio.sleep(cluster.random.uniform(0.2, 1.5))
            await old.stop(at_once=True)
        await asyncio.gather(*(writer.stop() for writer in writers))

    for name, patience in ("team", 120), ("team-hasty", 1.5):
        disk = await load.create(name, shared=True)
        await Guest(cluster, disk).sweep("write")
        load.guests[name] = [await join(disk, patience) for _ in range(3)] + [
            Guest(cluster, disk, patience).run(1, 40, READS)
        ]
    load.operate(replace_writers(await load.create("team-changing", shared=True)))
    for _ in rounds():
        await asyncio.gather(
            faults.damage([faults.wipe, faults.set_back]), faults.storm(cluster.random.randint(3, 9), 8)
        )
        await faults.recover(scrub=False)
