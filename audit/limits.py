"""Promises that name a limit or a refusal, each tried once under load."""

import asyncio
import signal

from cluster import CLIENTS, DATA, MIB, Cluster
from faults import Faults
from load import BLOCK, Guest, Load
from nbd import Connection
from trials import Rounds, trial


async def restart_gateway(cluster: Cluster, load: Load, faults: Faults) -> None:
    disk, gateway = await load.create("restarted", MIB), cluster.random.choice(cluster.gateways)
    guest = Guest(cluster, disk, gateways=[gateway])
    await guest.request("write", 0, BLOCK)
    await faults.kill(gateway, 0)
    since = cluster.now()
    await guest.request("write", 0, BLOCK)
    cluster.expect(18, cluster.now() - since < 5, f"{gateway} served {cluster.now() - since:.1f} s after its restart")
    await guest.stop()
    with faults.fault("pause", [gateway]):
        cluster.send(signal.SIGSTOP, gateway)
        command = [
            str(word).replace(":7000", ":7001", word == f"{cluster.address[gateway]}:7000").replace(":10809", ":10810")
            for word in cluster.inside(gateway)
        ]
        second = asyncio.create_task(cluster.execute(*command, timeout=5))
        await asyncio.sleep(2)
        connection = await Connection.open(
            cluster, disk, gateway, CLIENTS[0], timeout=2, via=(cluster.front[gateway], 10810)
        )
        cluster.expect(18, not connection.is_open, f"a second {gateway} served beside the frozen one")
        await second
        cluster.send(signal.SIGCONT, gateway)


async def in_use(cluster: Cluster, load: Load) -> None:
    disk = await load.create("used", MIB)
    await cluster.insist("snapshot create used@s")
    named, spared = [
        await Connection.open(cluster, disk, gateway, source) for gateway, source in zip(cluster.gateways, CLIENTS[:2])
    ]
    await named.request("write", 0, BLOCK)
    await cluster.expect_refusal(40, "snapshot rollback used@s --yes")
    await cluster.insist("snapshot delete used@s --yes")
    await cluster.expect_refusal(40, "volume delete used --yes")
    clients = (await cluster.insist("volume clients used"))["out"]["clients"]
    await cluster.insist(
        f"volume evict used {next(each['id'] for each in clients if each['gateway'] == named.gateway)}"
    )
    results = [(await each.request("read", 0, BLOCK))["result"] for each in (named, spared)]
    cluster.expect(47, results == ["abandoned", "ok"], f"the evicted client and the other got {results}")
    spared.give_up()


async def caps_and_quotas(cluster: Cluster, load: Load) -> None:
    disk = await load.create("capped", MIB, flags="--tenant small")
    await cluster.insist("volume cap capped --ops 100")
    await cluster.insist("tenant quota small --size 2MiB --volumes 2")
    await asyncio.sleep(2)
    readers, since = [Guest(cluster, disk, gateways=[gateway]) for gateway in cluster.gateways], cluster.now()
    await asyncio.gather(*(reader.request("read", 0, BLOCK) for reader in readers for _ in range(300)))
    cluster.expect(
        46, cluster.now() - since > 7, f"900 reads took {cluster.now() - since:.1f} s under a cap of 100 a second"
    )
    await asyncio.gather(*(reader.stop() for reader in readers))
    made = await asyncio.gather(*(cluster.weir(f"volume create quota{i} --size 1MiB --tenant small") for i in range(6)))
    cluster.expect(
        46,
        sum(each["ok"] for each in made) == 1,
        f"{sum(each['ok'] for each in made)} volumes fitted a quota with room for one",
    )


async def foreign_disk(cluster: Cluster) -> None:
    path, content = DATA / "foreign", b"somebody's file system, or so it seems" * MIB
    path.write_bytes(content)
    await cluster.expect_refusal(33, f"disk add {cluster.nodes[0]} {path}")
    cluster.expect(33, path.read_bytes() == content, "a disk with foreign data was changed")
    path.unlink()


async def lose_control(cluster: Cluster, faults: Faults) -> None:
    """The checker sees to it that no request fails or hangs."""
    for names in cluster.controllers, cluster.etcd[: cluster.tolerance + 1]:
        with faults.fault("stop for 12 s", names, [50]):
            await cluster.stop(*names)
            await asyncio.sleep(12)
            cluster.start(*names)
        await cluster.whole()
    for kind in faults.kill, faults.pause:
        leader = cluster.leader()
        fault = asyncio.create_task(kind(leader, 10))
        cluster.expect(51, await cluster.until(lambda: cluster.leader() != leader, 10), f"{leader} was not replaced")
        await fault
        await cluster.whole()


async def maintenance(cluster: Cluster, faults: Faults) -> None:
    node = max(cluster.nodes, key=lambda name: cluster.status["nodes"][name]["used_bytes"])
    with faults.fault("maintain", [node]):
        since = cluster.now()
        await cluster.insist(f"node maintain {node} --for 20s")
        await cluster.stop(node, number=signal.SIGTERM)
        is_lost = await cluster.until(lambda: cluster.status["nodes"][node]["state"] == "lost", 40)
        cluster.expect(
            32,
            is_lost and cluster.now() - since > 19,
            f"{node} was {cluster.status['nodes'][node]['state']} "
            f"after {cluster.now() - since:.1f} s, with 20 s of maintenance",
        )
    await cluster.whole()
    faults.bring_back(node)
    await cluster.whole()


async def add_node(cluster: Cluster, faults: Faults) -> None:
    node = cluster.nodes[-1]
    await cluster.insist(f"node drain {node} --wait")
    await faults.destroy(node)
    await cluster.whole()
    await cluster.insist(f"node forget {node} --yes")
    await asyncio.sleep(2)
    before = cluster.status["free_bytes"][str(cluster.copies)]
    faults.bring_back(node)
    has_risen = await cluster.until(lambda: cluster.status["free_bytes"][str(cluster.copies)] > before + 8 * MIB, 15)
    cluster.expect(24, has_risen, f"free_bytes stayed near {before:,} when {node} was added")
    await cluster.whole()


@trial(policies=[3])
async def limits(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """Locks, volumes in use, evictions, caps, quotas, foreign disks, a lost control plane, maintenance and a new node."""
    await load.start(snapshots=False)
    await in_use(cluster, load)
    await caps_and_quotas(cluster, load)
    await foreign_disk(cluster)
    await restart_gateway(cluster, load, faults)
    await lose_control(cluster, faults)
    await maintenance(cluster, faults)
    await add_node(cluster, faults)
