"""Trials of a full cell with snapshots, and of clients that take all that they can."""

import asyncio
import contextlib
import re
import signal
import struct
from pathlib import Path
from typing import cast

import records
from cluster import CLIENTS, MIB, Cluster
from faults import Faults
from load import BLOCK, READS, Guest, Load
from nbd import Connection
from trials import SKEWED, Rounds, trial


async def snapshot(cluster: Cluster, load: Load, name: str) -> None:
    command, parent = await cluster.insist(f"snapshot create {name}"), load.volumes[name.split("@")[0]]
    load.snapshots[name] = load.announce(
        name, parent, snapshot_of=parent["disk"], t0=command["t0"], t1=command["t1"], group=None
    )
    await Guest(cluster, load.snapshots[name]).sweep("read")


@trial(sizes=SKEWED)
async def full_snapshots(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """A cell with snapshots is filled. Parts of shared blocks are trimmed, and others overwritten with a node in maintenance."""

    def used() -> int:
        return sum(node["used_bytes"] for node in cluster.status["nodes"].values())

    for name in "own", "probed", "held", "rolled", "replaced":
        await Guest(
            cluster, await load.create(name, (16 if name in ("held", "replaced") else 4) * MIB, flags="--stripe none")
        ).sweep("write")
        if name not in ("own", "probed"):
            await snapshot(cluster, load, f"{name}@s")
    for name in "rolled", "replaced":
        await Guest(cluster, load.volumes[name]).sweep("write")
    # Writes count in the list only from the next checkpoint, which this brings about.
    await snapshot(cluster, load, "replaced@later")
    ballast = await load.create("ballast", 512 * MIB, BLOCK, flags="--stripe none")
    filler, holder, end = Guest(cluster, ballast, 100), Guest(cluster, load.volumes["held"], 100), 0
    cluster.record(records.Filling(e="filling", t=cluster.now()))
    for step in MIB, 16 * BLOCK, BLOCK:
        while (await filler.request("write", end, step))["result"] == "ok":
            end += step
    taken = {
        "the first overwrite": (await holder.request("write", 0, BLOCK))["result"] != "ENOSPC",
        "a snapshot": (await cluster.weir("snapshot create rolled@more"))["ok"],
        "a clone": (await cluster.weir("volume clone held@s more"))["ok"],
    }
    # The cell was full in between only if it still is.
    if (await filler.request("write", end, BLOCK))["result"] == "ENOSPC":
        for what, is_taken in taken.items():
            cluster.expect(42, not is_taken, f"a full cell did not refuse {what}")
    await asyncio.gather(filler.stop(), holder.stop())
    ballast["size"] = end
    load.guests["own"] = [Guest(cluster, load.volumes["own"], 100).run(4, 100, {"write": 1, "read": 1})]
    trimmer = Guest(cluster, load.volumes["held"], 100)
    trimmer.draw = lambda: (trimmer.random.randrange(0, 16 * MIB, BLOCK), trimmer.random.choice([512, 512, 512, BLOCK]))
    load.guests["held"] = [trimmer.run(8, 600, {"trim": 2, "zero": 1, "read": 1})]
    load.guests["ballast"] = [Guest(cluster, ballast, 100).run(1, 20, READS)]
    await asyncio.sleep(15)
    await load.probe(20, load.volumes["probed"], 75, "after trims of shared blocks")
    node = cluster.random.choice(cluster.nodes[:4])
    with faults.fault("maintain", [node]):
        await cluster.insist(f"node maintain {node} --for 5m")
        await cluster.stop(node, number=signal.SIGTERM)
        await asyncio.sleep(20)
        # With 2 copies the node is rebuilt all the same, and after a loss overwrites may be refused.
        await load.probe(
            20,
            load.volumes["probed"],
            20,
            f"with {node} in maintenance",
            ops=["write"] * (cluster.copies == 3) + ["read"],
        )
        cluster.start(node)
        await cluster.insist(f"node resume {node}")
    await cluster.whole()
    await load.stop()
    command = await cluster.weir("snapshot rollback rolled@s --yes")
    cluster.expect(42, command["ok"], f"a full cell did not roll back: {command['error']}")
    if command["ok"]:
        load.volumes["rolled"] = load.announce(
            "rolled", load.snapshots["rolled@s"], base=load.snapshots["rolled@s"]["disk"], promise=39
        )
    await asyncio.sleep(5)
    listed = next(each for each in (await cluster.insist("snapshot list"))["out"] if each["name"] == "replaced@s")
    before, frees = used(), listed["frees_bytes"]
    # The figure includes a share of the map.
    cluster.expect(
        42,
        abs(frees - 16 * MIB) < 0.16 * MIB,
        f"deleting a snapshot that alone holds 16 MiB is said to free {frees:,} bytes",
    )
    del load.snapshots["replaced@s"]
    command = await cluster.weir("snapshot delete replaced@s --yes")
    # Up to a fifth of an extent is not squeezed out.
    is_freed = command["ok"] and await cluster.until(lambda: before - used() >= 0.8 * frees * cluster.copies, 60)
    cluster.expect(
        42, is_freed, f"{frees:,} bytes were to be freed, and {before - used():,} raw ones were {command['error']}"
    )


def memory(cluster: Cluster, name: str, field: str) -> int:
    return int(re.findall(rf"{field}:\s*(\d+)", Path(f"/proc/{cluster.running[name].pid}/status").read_text())[0]) << 10


async def http(cluster: Cluster, name: str, request: str) -> str:
    reader, writer = await asyncio.open_connection(cluster.address[name], 8080)
    writer.write(f"{request} HTTP/1.1\r\nHost: weir\r\nConnection: close\r\nContent-Length: 0\r\n\r\n".encode())
    with contextlib.closing(writer):
        return (await asyncio.wait_for(reader.read(), 20)).decode(errors="replace")


async def browse(cluster: Cluster, load: Load) -> None:
    await load.create("secret", MIB)
    token = (await cluster.insist("volume attach secret --gateway g0"))["out"]["export"].removeprefix("secret")[1:]
    await asyncio.sleep(3)
    for name in cluster.leader(), "g0":
        for path in "/", "/metrics", "/status.json", "/volumes.json", "/history.json":
            cluster.expect(
                58, token not in await http(cluster, name, f"GET {path}"), f"{path} at {name} shows an attachment's URI"
            )
        for verb in "POST", "PUT", "DELETE":
            answer = await http(cluster, name, f"{verb} /volumes.json")
            cluster.expect(58, not answer.startswith("HTTP/1.1 2"), f"{name} took a {verb}")


@trial(policies=[3])
async def greedy(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """Beside the usual load, hundreds of clients read no replies, send half a write or a handshake, or send noise to every port."""
    for node in cluster.nodes:
        size = memory(cluster, node, "VmRSS")
        cluster.expect(62, size < 20 * MIB, f"{node} is idle, and takes {size:,} bytes")
    for name in *cluster.controllers, "g0":
        cluster.flags[name] = f"--http {cluster.address[name]}:8080 --insecure-http"
        await faults.kill(name, 0)
    await cluster.whole()
    await load.start(snapshots=False)
    await browse(cluster, load)
    hogs, probed = (
        [await load.create(f"hog{index}", 32 * MIB, BLOCK) for index in range(4)],
        await load.create("probed", MIB),
    )
    await asyncio.gather(*(Guest(cluster, disk).sweep("write") for disk in hogs))
    before = {name: memory(cluster, name, "VmRSS") for name in cluster.gateways}
    for gateway in cluster.gateways:
        writers = []
        for index in range(200):
            connection = await Connection.open(cluster, hogs[index % 4], gateway, CLIENTS[2])
            if connection.is_open:
                cast(asyncio.Transport, connection.writer.transport).pause_reading()
                command, length, count = cluster.random.choice(
                    [(0, 32 * MIB, 64), (0, MIB, 500), (0, BLOCK, 5000), (7, 32 * MIB, 5000), (1, 32 * MIB, 1)]
                )
                connection.writer.write(
                    struct.pack(">IHHQQI", 0x25609513, 0, command, 0, 0, length) * count + bytes(MIB * (command == 1))
                )
                writers.append(connection.writer)
        ports = [
            (cluster.front[gateway], 10809),
            (cluster.address["g0"], 8080),
            (cluster.address[cluster.leader()], 8080),
        ]
        for place in ports * 60 + [(cluster.address[name], 7000) for name in cluster.release] * 10:
            with contextlib.suppress(OSError):
                writers.append((await asyncio.open_connection(*place))[1])
                writers[-1].write(cluster.random.randbytes(cluster.random.choice([0, 3, 40, 5000])))
        for _ in range(4):
            await load.probe(57, probed, 20, f"while {gateway} was flooded", [gateway])
            await asyncio.sleep(3)
        for name, size in before.items():
            # Requests may hold 512 MiB, a write twice its length, and each connection half a MiB more.
            grown = memory(cluster, name, "VmHWM") - size
            cluster.expect(
                57, grown < 1124 * MIB, f"{name} had grown by {grown:,} bytes at most, when {gateway} was flooded"
            )
        for writer in writers:
            writer.transport.abort()
