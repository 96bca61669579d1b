"""The trial of the word "Healthy", which status must not say while any part is away."""

import asyncio
import signal

from cluster import Cluster
from faults import Faults
from load import Load
from trials import UNEQUAL, Rounds, trial


def is_healthy(cluster: Cluster, since: float) -> bool:
    is_up = all(node["state"] == "up" for node in cluster.status["nodes"].values())
    return (
        cluster.status["t0"] > since
        and is_up
        and not cluster.status["degraded_bytes"] + len(cluster.status["warnings"])
    )


async def is_noticed(cluster: Cluster) -> bool:
    """Within 30 s, status must stop saying "Healthy" for 6 s on end, which is longer than a failover disturbs it."""
    began = said = cluster.now()
    while said < began + 30 and cluster.now() < said + 6:
        _, text, _ = await cluster.execute(
            cluster.binary, "status", "--tcp-only", "--cluster", cluster.listed(cluster.controllers, 7000), timeout=10
        )
        said = cluster.now() if "Healthy" in text else said
        await asyncio.sleep(0.3)
    return said < began + 30


@trial(sizes=UNEQUAL[:8])
async def health(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """One process of each role in turn is killed, frozen or cut off, though it may be only a spare."""
    await load.create("plain")
    load.use("plain")
    await load.create("attached")
    await cluster.insist(f"volume attach attached --gateway {' --gateway '.join(cluster.gateways)}")
    for _ in rounds():
        for role in cluster.etcd, cluster.controllers, cluster.gateways, cluster.nodes:
            name, since = cluster.random.choice(role), cluster.now()
            is_well = await cluster.until(lambda: is_healthy(cluster, since), 120)
            cluster.expect(68, is_well, f"120 s after the last fault, status says {cluster.status['warnings']}")
            how = cluster.random.choice(["kill", "pause", "cut off"])
            pairs = [(cluster.address[name], cluster.address[other]) for other in cluster.everyone if other != name]
            async with faults.dropping(f"{how} {name}", (pairs + [pair[::-1] for pair in pairs]) * (how == "cut off")):
                await cluster.stop(*[name] * (how == "kill"))
                cluster.send(signal.SIGSTOP, *[name] * (how == "pause"))
                cluster.expect(68, await is_noticed(cluster), f"status is healthy 30 s after: {how} {name}")
                cluster.send(signal.SIGCONT, name)
                cluster.start(name)
