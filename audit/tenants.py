"""Trials with TLS everywhere but between etcd's members."""

import asyncio
import shutil
from collections.abc import Awaitable

import records
from cluster import CLIENTS, KEYS, MIB, Cluster
from faults import Faults
from load import BLOCK, Load
from nbd import Connection, numbers
from operations import go_away
from trials import Rounds, mixed, trial


async def hand_over(cluster: Cluster, load: Load, faults: Faults) -> None:
    """Red's gateway is away while its volume is given to blue. Red must see nothing that blue writes, and change nothing."""
    name, (gateway, other) = f"handed{next(numbers)}", cluster.random.sample(cluster.gateways, 2)
    disk = await load.create(name, MIB, shared=cluster.random.random() < 0.5, flags="--tenant red")

    def connect(gateway: str, holder: str) -> Awaitable[Connection]:
        return Connection.open(cluster, disk, gateway, CLIENTS[0], holder=holder)

    async def write(gateway: str, holder: str) -> tuple[Connection, int]:
        for _ in range(60):
            connection = await connect(gateway, holder)
            if (event := await connection.request("write", 0, BLOCK))["result"] == "ok":
                return connection, event["id"]
            await asyncio.sleep(0.5)
        raise TimeoutError(f"{holder} cannot write to {name}")

    (await write(cluster.random.choice([gateway, other]), "red"))[0].give_up()
    cluster.expect(55, not (await connect(gateway, "blue")).is_open, f"blue opened {name}, which is red's")
    red, _ = await write(gateway, "red")
    is_over = asyncio.Event()
    absence = asyncio.create_task(go_away(cluster, faults, gateway, is_over))
    await asyncio.sleep(cluster.random.choice([0.1, 2, 9]))
    await asyncio.gather(
        cluster.insist(f"volume set-tenant {name} blue"),
        *[faults.restart(cluster.leader(), 0) for _ in range(cluster.random.random() < 0.3)],
    )
    blue, _ = await write(other, "blue")
    late = asyncio.gather(red.request("read", 0, BLOCK, patience=15), red.request("write", BLOCK, BLOCK, patience=15))
    await asyncio.sleep(cluster.random.choice([0, 1]))
    is_over.set()
    await absence
    served = [event["op"] for event in await late if event["result"] == "ok"]
    cluster.expect(55, not served, f"after {name} had become blue's, {gateway} served {served} to red")
    cluster.expect(55, not (await connect(gateway, "red")).is_open, f"red opened {name}, which has become blue's")
    seen = (await blue.request("read", BLOCK, BLOCK)).get("runs", [[0]])
    cluster.expect(55, seen[0][0] == 0, f"red wrote to {name}, which had become blue's")
    for connection in red, blue:
        connection.give_up()


async def strangers(cluster: Cluster, load: Load) -> None:
    disk, gateway = await load.create("leaked", MIB, flags="--tenant leaky"), cluster.gateways[0]
    plain = await Connection.open(cluster, disk, gateway, CLIENTS[0], holder=None)
    cluster.expect(54, not plain.is_open, "a client opened a volume without TLS")
    for flags in [], ["--credentials", f"{KEYS}/leaky"], ["--credentials", f"{KEYS}/n0"]:
        status, _, _ = await cluster.execute(
            cluster.binary,
            "volume",
            "create",
            "stranger",
            "--size",
            "1MiB",
            "--tcp-only",
            "--cluster",
            cluster.listed(cluster.controllers, 7000),
            *flags,
        )
        cluster.expect(54, status != 0, f"a volume was created with {flags or 'no credentials'}")
    connection = await Connection.open(cluster, disk, gateway, CLIENTS[0], holder="leaky")
    assert (await connection.request("write", 0, BLOCK))["result"] == "ok"
    status, _, error = await cluster.execute(
        cluster.binary, "ca", "revoke", "tenant", "leaky", "--ca", KEYS / "ca", "--yes"
    )
    assert status == 0, error
    for name in cluster.release:
        shutil.copy(KEYS / "ca/ca-crl.pem", KEYS / name)
    await asyncio.sleep(1.5)
    cluster.expect(
        56, (await connection.request("read", 0, BLOCK))["result"] != "ok", "a revoked key's connection still reads"
    )
    again = await Connection.open(cluster, disk, gateway, CLIENTS[0], holder="leaky")
    cluster.expect(56, not again.is_open, "a revoked key opened a volume")


@trial(policies=[3], tls=True)
async def tenants(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """Under TLS and the usual load, volumes change tenants while a gateway is away, and a key is revoked."""
    for name in "red", "blue", "leaky":
        await cluster.issue("tenant", name)
    await load.start()
    await strangers(cluster, load)
    for _ in rounds():
        await hand_over(cluster, load, faults)
        await faults.storm(2, 1)
        await cluster.whole()


@trial(tls=True)
async def checked_jobs(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """Under TLS, where other nodes check each job, data is repaired, encoded and drained through the faults of `mixed`."""
    await mixed(cluster, load, faults, rounds)
    node, t0 = cluster.random.choice(cluster.nodes), cluster.now()
    await cluster.insist(f"node drain {node} --wait")
    cluster.record(records.Drain(e="drain", name=node, is_whole_node=True, t0=t0, t1=cluster.now()))
    await cluster.whole()
    await faults.destroy(node)
    faults.bring_back(node)
