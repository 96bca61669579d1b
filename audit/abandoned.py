"""Trials of writes that are given up on. Each case has a volume of its own, whose name says which it is."""

import asyncio
import socket
from collections.abc import Awaitable
from contextlib import AbstractAsyncContextManager

import records
from cluster import CLIENTS, Cluster
from faults import Faults
from load import BLOCK, Load
from nbd import Connection, Proxy
from trials import Rounds, trial

X = 5 * BLOCK, BLOCK


class Abandoning:
    def __init__(
        self, cluster: Cluster, faults: Faults, disk: records.Disk, attachment: dict[str, str] | None = None
    ) -> None:
        self.cluster, self.faults, self.disk, self.export = (
            cluster,
            faults,
            disk,
            attachment["export"] if attachment else None,
        )
        self.first, self.other = (
            [attachment["gateway"]] * 2 if attachment else cluster.random.sample(cluster.gateways, 2)
        )
        self.second = cluster.random.choice([self.first, self.other])

    def open(self, gateway: str, source: int = 0, via: tuple[str, int] | None = None) -> Awaitable[Connection]:
        return Connection.open(self.cluster, self.disk, gateway, CLIENTS[source], self.export, via=via)

    async def busy(self, via: tuple[str, int] | None = None) -> Connection:
        connection = await self.open(self.first, via=via)
        await connection.request("write", *X)
        return connection

    def cut(self, source: int = 0) -> AbstractAsyncContextManager[None]:
        return self.faults.dropping(
            f"cut a client off from {self.first}", [(CLIENTS[source], self.cluster.front[self.first])]
        )

    async def write_again(self, gateway: str | None = None) -> None:
        self.later = await self.open(gateway or self.second, 1)
        await self.insist("write", *X)

    async def insist(self, op: str, offset: int, length: int) -> None:
        """The client is still there, so it repeats a request over a new connection if the gateway closes this one."""
        since = self.cluster.now()
        while (await self.later.request(op, offset, length, since=since))["result"] == "abandoned":
            if self.cluster.now() > since + 30:
                self.cluster.record(
                    records.Unanswered(
                        e="unanswered", disk=self.disk["disk"], op=op, since=since, t1=self.cluster.now()
                    )
                )
                return
            await asyncio.sleep(0.01)
            self.later = await self.open(self.later.gateway, 1)

    async def watch(self, seconds: int) -> None:
        for _ in range(seconds * 4):
            await self.insist("read", *X)
            await asyncio.sleep(0.25)
        self.later.give_up()

    async def cut_link(self) -> None:
        old = await self.busy()
        async with self.cut():
            await old.request("write", *X, patience=2)
            await self.write_again()
        await self.watch(3)

    async def cut_link_hasty(self) -> None:
        """The client waits for less than a second, and the router loses its hang-up."""
        old = await self.busy()
        async with self.faults.slow_link(self.first, 100):
            await old.request("write", X[0] - BLOCK, 2 * BLOCK, patience=0.05)
            async with self.cut():
                old.give_up()
                await self.write_again(self.other)
                await asyncio.sleep(1)
        await self.watch(3)

    async def slow_link(self) -> None:
        old = await self.busy()
        old.deepen()
        async with self.faults.slow_link(self.first):
            for block in range(16, 56):
                old.send("write", block * BLOCK, BLOCK)
            old.send("write", *X)
            for block in range(56, 66):
                old.send("write", block * BLOCK, BLOCK)
            await asyncio.sleep(2)
            old.give_up()
            await self.write_again(self.other)
            await self.watch(4)

    async def proxy(self) -> None:
        proxy = Proxy()
        old = await self.busy(via=await proxy.start((self.cluster.front[self.first], 10809)))
        proxy.flowing.clear()
        await old.request("write", *X, patience=2)
        await self.write_again()
        proxy.flowing.set()
        await self.watch(3)
        proxy.server.close()

    async def half_close(self) -> None:
        await self.cluster.insist(f"volume cap {self.disk['export']} --ops 2000")
        old = await self.busy()
        old.deepen()
        for index in range(8000):
            old.send("write", *(X if index == 5000 else ((16 + index % 900) * BLOCK, BLOCK)))
        await asyncio.sleep(1.1)
        old.give_up(how=socket.SHUT_WR)
        await self.write_again(self.other)
        await self.watch(5)
        old.give_up()

    async def older_connection(self) -> None:
        """The client gives up on its newer connection, and goes back to one that it already had."""
        self.later = await self.open(self.other, 1)
        await self.insist("write", *X)
        newer = await self.open(self.first)
        await newer.request("read", *X)
        newer.deepen()
        async with self.faults.slow_link(self.first):
            newer.send("write", 0, 32 * BLOCK)
            await newer.request("write", 32 * BLOCK, 16 * BLOCK, patience=2)
            await self.insist("write", *X)
            await self.watch(3)

    async def older_connection_proxy(self) -> None:
        proxy = Proxy()
        self.later = await self.open(self.second, 1)
        await self.insist("write", *X)
        newer = await self.open(self.first, via=await proxy.start((self.cluster.front[self.first], 10809)))
        proxy.flowing.clear()
        await newer.request("write", *X, patience=2)
        await self.insist("write", *X)
        proxy.flowing.set()
        await self.watch(3)
        proxy.server.close()

    async def zero_holes(self) -> None:
        """A write is held up at the nodes, while a newer connection zeroes a hole: in its place, or elsewhere."""
        old = await self.busy()
        await old.request("trim", 0, 16 * BLOCK)
        self.later = await self.open(self.first, 1)
        pause = asyncio.gather(*(self.faults.pause(node, 0.6) for node in self.cluster.nodes))
        await asyncio.sleep(0.05)
        await old.request("write", *X, patience=0.1)
        await self.insist("zero", self.cluster.random.choice([X[0], 0]), self.cluster.random.choice([512, BLOCK]))
        await self.insist("read", *X)
        await pause
        await self.watch(1)


CASES = [
    Abandoning.cut_link,
    Abandoning.cut_link_hasty,
    Abandoning.slow_link,
    Abandoning.proxy,
    Abandoning.half_close,
    Abandoning.older_connection,
    Abandoning.older_connection_proxy,
    Abandoning.zero_holes,
]


@trial()
async def abandon(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """Clients give up on writes in every way that the documents discuss, on ordinary and on shared volumes."""
    for number, _ in enumerate(rounds()):
        for case in CASES:
            for kind in "ordinary", "shared":
                disk = await load.create(f"{kind}-{case.__name__.replace('_', '-')}-{number}", shared=kind == "shared")
                await case(Abandoning(cluster, faults, disk))


@trial(policies=[3])
async def abandon_attached(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """The same, through an attachment of an ordinary or a shared volume."""
    for number, _ in enumerate(rounds()):
        for case in CASES:
            for kind in "ordinary", "shared":
                disk = await load.create(f"{kind}-{case.__name__.replace('_', '-')}-{number}", shared=kind == "shared")
                command = await cluster.insist(
                    f"volume attach {disk['export']} --gateway {cluster.random.choice(cluster.gateways)}"
                )
                await case(Abandoning(cluster, faults, disk, command["out"]))
