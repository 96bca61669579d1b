"""The trial of nodes that keep answering late, so that logs leave them."""

import asyncio
import signal

from cluster import Cluster
from faults import Faults
from load import Guest, Load
from trials import UNEQUAL, Rounds, trial


async def stutter(cluster: Cluster, node: str) -> None:
    """Freezes a node for two thirds of the time, and never for so long that it misses a heartbeat."""
    while True:
        cluster.send(signal.SIGSTOP, node)
        try:
            await asyncio.sleep(0.08)
        finally:
            cluster.send(signal.SIGCONT, node)
        await asyncio.sleep(0.04)


@trial(sizes=UNEQUAL[:8])
async def late_node(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """A node stutters under busy writers. The gateways then die, and the prompt nodes of its newest extent are destroyed."""
    await load.start(snapshots=False)
    for name in "busy0", "busy1":
        load.guests[name] = [Guest(cluster, await load.create(name)).run(8, 600, {"write": 3, "read": 1})]
    for number, _ in enumerate(rounds()):
        await asyncio.sleep(2)
        node = cluster.random.choice(cluster.nodes[:3])
        with faults.fault("stutter", [node], [1]):
            stuttering = asyncio.create_task(stutter(cluster, node))
            if number == 0:
                is_named = await cluster.until(lambda: f"{node} keeps answering" in str(cluster.status["warnings"]), 30)
                cluster.expect(
                    68, is_named, f"{node} has been late for 30 s, and status says {cluster.status['warnings']}"
                )
            await asyncio.sleep(cluster.random.choice([0.3, 1, 2, 4]))
            shared = [on for _, _, on in cluster.extents["extents"] if node in on and len(on) <= 3] or [cluster.nodes]
            prompt = [other for other in shared[-1] if other != node][: cluster.tolerance]
            await asyncio.gather(faults.destroy(*prompt), *(faults.kill(name, 0) for name in cluster.gateways))
            await asyncio.sleep(3)
            stuttering.cancel()
        await cluster.whole()
        faults.bring_back(*prompt)
        await cluster.whole()
