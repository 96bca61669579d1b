"""Trials of leases that the nodes extend while no controller renews them."""

import asyncio
import contextlib

from cluster import Cluster
from faults import Faults
from load import BLOCK, Guest, Load
from trials import UNEQUAL, Rounds, trial

HOT_BYTES = 16 * BLOCK


async def watch(cluster: Cluster, load: Load, name: str, gateway: str) -> Guest:
    """Makes a gateway a volume's owner, and returns a reader that stays there and asks for what that has in memory."""
    reader = Guest(cluster, load.volumes[name], 60, gateways=[gateway])
    await reader.request("write", 0, HOT_BYTES)
    reader.draw = lambda: (0, BLOCK)
    return reader.run(1, 200, {"read": 1})


async def overwrite_elsewhere(cluster: Cluster, load: Load, name: str, gateway: str) -> None:
    writer = Guest(cluster, load.volumes[name], 60, gateways=[other for other in cluster.gateways if other != gateway])
    for _ in range(20):
        await writer.request("write", 0, BLOCK)
        await asyncio.sleep(0.05)
    await writer.stop()


@trial(sizes=UNEQUAL[:8])
async def secession(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """An owner and some nodes lose the controllers and the other gateways. It is read while another takes writes."""
    await load.start(snapshots=False)
    await load.create("watched")
    for _ in rounds():
        gateway = cluster.random.choice(cluster.gateways)
        reader = await watch(cluster, load, "watched", gateway)
        side = [gateway, *cluster.random.sample(cluster.nodes, cluster.random.choice([0, 0, 1, 2, 3, 4]))]
        others = [name for name in cluster.controllers + cluster.gateways if name != gateway]
        pairs = [(cluster.address[one], cluster.address[other]) for one in side for other in others]
        async with faults.dropping(f"cut off {' '.join(side)}", pairs + [pair[::-1] for pair in pairs]):
            await asyncio.sleep(cluster.random.choice([0, 1, 3, 5]))
            writing = asyncio.create_task(overwrite_elsewhere(cluster, load, "watched", gateway))
            if cluster.random.random() < 0.5:
                await faults.restart(cluster.random.choice([cluster.leader(), *cluster.nodes[:2]]), 0)
            await asyncio.wait([writing], timeout=15)
        await writing
        await reader.stop()
        await cluster.whole()


@trial(sizes=UNEQUAL[:8])
async def leaderless(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """Reads must go on without the controllers or etcd, and a node. The owner may be cut off when those come back."""
    await load.start(snapshots=False)
    await load.create("watched")
    for _ in rounds():
        gateway = cluster.random.choice(cluster.gateways)
        reader = await watch(cluster, load, "watched", gateway)
        await asyncio.sleep(2)
        gone = cluster.random.choice([cluster.controllers, cluster.etcd[1:]])
        with faults.fault("kill", gone, [50]):
            await cluster.stop(*gone)
            await asyncio.sleep(8)
            node = cluster.random.choice(cluster.nodes)
            await cluster.stop(node)
            await asyncio.sleep(8)
            results = []
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(5):
                    results.append((await reader.request("read", 0, HOT_BYTES))["result"])
            cluster.expect(64, results == ["ok"], f"without {gone} and {node}, a read at {gateway} got {results}")
            pairs = [
                (cluster.address[gateway], cluster.address[name]) for name in cluster.controllers + cluster.gateways
            ]
            async with faults.dropping(f"cut off {gateway}", pairs * cluster.random.choice([0, 1, 1])):
                cluster.start(*gone, node)
                writing = asyncio.create_task(overwrite_elsewhere(cluster, load, "watched", gateway))
                await asyncio.wait([writing], timeout=30)
        await writing
        await reader.stop()
        await cluster.whole()
