"""The trial of damage that no policy survives, which must cost only the blocks that are gone."""

import asyncio
import os

import records
from cluster import CLIENTS, MIB, Cluster
from faults import Faults, places_of
from load import BLOCK, Guest, Load
from nbd import Connection, encode
from trials import UNEQUAL, Rounds, trial


async def failing_blocks(cluster: Cluster, disk: records.Disk) -> set[int]:
    """Reads each block by itself. An error breaks no promise here, but wrong bytes do."""
    connection = await Connection.open(cluster, disk, cluster.random.choice(cluster.gateways), CLIENTS[0], timeout=60)
    failing = {}
    for offset in range(0, disk["size"], BLOCK):
        if (result := (await connection.request("read", offset, BLOCK, 60))["result"]) != "ok":
            failing[offset] = result
    connection.give_up()
    cluster.expect(65, set(failing.values()) <= {"EIO"}, f"{disk['export']} answered {set(failing.values())}")
    return set(failing)


@trial(sizes=UNEQUAL)
async def beyond(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """As many nodes as may be lost are destroyed, and some blocks rot on all the others."""
    doomed: dict[str, dict[int, bytes]] = {}
    for name in "copied", "striped":
        guest = Guest(cluster, await load.create(name, 24 * MIB, BLOCK, flags="--stripe none" * (name == "copied")))
        writes = [await guest.request("write", offset, MIB) for offset in range(0, 24 * MIB, MIB)]
        offsets = cluster.random.sample(range(0, 16 * MIB, BLOCK), 6)
        doomed[name] = {offset: encode(writes[offset // MIB]["id"], offset, BLOCK, BLOCK) for offset in offsets}
        await guest.stop()
        # A snapshot commits a checkpoint. The loss of a later write would close the volume.
        await cluster.insist(f"snapshot create {name}@s")
        await cluster.insist(f"snapshot delete {name}@s --yes")
    assert await cluster.until(lambda: any(len(on) > 3 for _, _, on in cluster.extents["extents"]), 90), "no stripes"
    await asyncio.sleep(5)
    lost = cluster.random.sample(cluster.nodes[:4], cluster.tolerance)
    with faults.fault("restart the gateways, rot blocks everywhere, and destroy", lost, [65]):
        await cluster.stop(*cluster.gateways, *cluster.nodes)
        await faults.destroy(*lost)
        for node in set(cluster.nodes) - set(lost):
            for content in [content for blocks in doomed.values() for content in blocks.values()]:
                for path, at in list(places_of(node, content)):
                    with open(path, "r+b") as file:
                        os.pwrite(file.fileno(), b"rot", at + BLOCK // 2)
        cluster.start(*(name for name in cluster.everyone if name not in lost))
    async with cluster.going_on_without(lost):
        await faults.recover()
        for name, blocks in doomed.items():
            disk = load.volumes[name]
            failing = await failing_blocks(cluster, disk)
            cluster.record(records.Step(e="step", text=f"{len(failing)} blocks of {name} fail", t=cluster.now()))
            # A stripe also loses the slots beside a rotten one, which may be pages of the map.
            if name == "copied":
                assert failing, "no block was lost"
                cluster.expect(
                    65, failing <= set(blocks), f"{sorted(failing - set(blocks))[:9]} fail, and had not rotted"
                )
            is_named = await cluster.until(lambda: not failing or name in str(cluster.status["warnings"]), 30)
            cluster.expect(65, is_named, f"{name} has lost blocks, and status says {cluster.status['warnings']}")
            guest = Guest(cluster, disk)
            for offset in failing:
                await guest.request(cluster.random.choice(["write", "trim"]), offset, BLOCK)
            await guest.sweep("read")
    faults.bring_back(*lost)
