"""An NVMe/TCP host's end of one path, which records its requests as the NBD client does.

Like Linux, it keeps one request for an event outstanding, and gives a command up only by closing all of its queues.
"""

import asyncio
import itertools
import random
import socket
import struct
import uuid
from collections.abc import Callable, Coroutine
from typing import NamedTuple

import records
from nbd import Connection, decode

SECTOR = 512
HOST_GREETING, COMMAND, COMPLETION, HOST_DATA, CONTROLLER_DATA, READY_FOR_DATA = 0, 4, 5, 6, 7, 9
SET_FEATURE, REQUEST_EVENT, KEEP_ALIVE, FABRICS = 0x09, 0x0C, 0x18, 0x7F
SET_PROPERTY, CONNECT = 0, 1
IDENTIFY, ACTIVE_NAMESPACES, INVALID_NAMESPACE = 0x06, 2, 0x0B
CONFIGURATION, ENABLED = 0x14, 1 | 6 << 16 | 4 << 20
QUEUE_COUNT, EVENTS, PATH_CHANGES = 0x07, 0x0B, 1 << 11
OPCODES = {"flush": 0, "write": 1, "read": 2, "zero": 8, "fill": 8, "trim": 9}
LAST_UNIT, MAY_DEALLOCATE, DEALLOCATE = 1 << 2, 1 << 25, 1 << 2
# After an error of the path, a host sends the command again.
RESULTS = {0: "ok", 0x81: "ENOSPC", 0x281: "EIO", 0x300: "abandoned"}
MOST_BYTES_IN_CAPSULE = 4096
HEADER, PORTION = struct.Struct("<BBBBI"), struct.Struct("<HHII4x")


class Reply(NamedTuple):
    status: int
    result: int
    data: bytes


class Queue:
    """One connection, with the data of each outstanding command and what is to be done with its reply."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader, self.writer, self.ids = reader, writer, itertools.cycle(range(1 << 15))
        self.outstanding: dict[int, tuple[bytearray, Callable[[Reply], None]]] = {}

    def put(self, kind: int, header: bytes, data: bytes = b"", flags: int = 0) -> None:
        length = HEADER.size + len(header)
        self.writer.write(HEADER.pack(kind, flags, length, length * bool(data), length + len(data)) + header + data)

    def send(
        self,
        opcode: int,
        namespace: int,
        words: list[int],
        then: Callable[[Reply], None],
        data: bytes = b"",
        expected_bytes: int = 0,
    ) -> None:
        """`words` begin with the command's tenth."""
        number = next(each for each in self.ids if each not in self.outstanding)
        is_in_capsule = 0 < len(data) <= MOST_BYTES_IN_CAPSULE
        pointer = struct.pack("<8xI3xB", len(data) + expected_bytes, 0x01 if is_in_capsule else 0x5A)
        command = struct.pack(f"<BBHI16x16s{len(words)}I", opcode, 0x40, number, namespace, pointer, *words)
        self.outstanding[number] = bytearray(data or b"\xee" * expected_bytes), then
        self.put(COMMAND, command.ljust(64, b"\0"), data * is_in_capsule)

    async def exchange(
        self, opcode: int, words: list[int], namespace: int = 0, data: bytes = b"", expected_bytes: int = 0
    ) -> Reply:
        replies: asyncio.Queue[Reply] = asyncio.Queue()
        self.send(opcode, namespace, words, replies.put_nowait, data, expected_bytes)
        return await replies.get()

    async def ask(self, opcode: int, words: list[int], namespace: int = 0, data: bytes = b"") -> int:
        if (reply := await self.exchange(opcode, words, namespace, data)).status:
            raise ConnectionRefusedError(f"command {opcode:#x} got status {reply.status:#x}")
        return reply.result

    async def receive(self) -> None:
        while True:
            kind, _, _, data_offset, length = HEADER.unpack(await self.reader.readexactly(HEADER.size))
            rest = await self.reader.readexactly(length - HEADER.size)
            if kind == COMPLETION:
                result, number, status = struct.unpack("<I8xHH", rest)
                data, then = self.outstanding.pop(number)
                then(Reply(status >> 1 & 0x7FF, result, bytes(data)))
                continue
            number, _, offset, size = PORTION.unpack_from(rest)
            if kind == CONTROLLER_DATA:
                self.outstanding[number][0][offset : offset + size] = rest[data_offset - HEADER.size :]
            elif kind == READY_FOR_DATA:
                self.put(HOST_DATA, rest, bytes(self.outstanding[number][0][offset : offset + size]), LAST_UNIT)
            else:
                raise LookupError(f"a unit of type {kind}")


class Path(Connection):
    """One controller, with an admin queue and one for I/O. Its export is an attachment's."""

    port, is_path = 4420, True

    async def handshake(
        self, address: tuple[str, int], source: str, export: str, context: str, holder: str | None
    ) -> None:
        self.queues: list[Queue] = []
        self.tasks: list[asyncio.Task[None]] = []
        host, controller = uuid.uuid5(uuid.NAMESPACE_URL, export), 0xFFFF
        names = f"nqn.2027-01.weir:{export.rpartition('/')[2]}", f"nqn.2014-08.org.nvmexpress:uuid:{host}"
        for number, (entries, keep_alive_ms) in enumerate([(32, 15_000), (128, 0)]):
            queue = Queue(*await asyncio.open_connection(*address, local_addr=(source, 0), limit=1 << 20))
            self.queues.append(queue)
            queue.put(HOST_GREETING, bytes(120))
            await queue.reader.readexactly(128)
            self.run(queue.receive())
            data = struct.pack("<16sH238x256s256s256x", host.bytes, controller, *map(str.encode, names))
            controller = await queue.ask(FABRICS, [number << 16, entries - 1, keep_alive_ms], CONNECT, data) & 0xFFFF
            if number == 0:
                await queue.ask(FABRICS, [0, CONFIGURATION, ENABLED], SET_PROPERTY)
                await queue.ask(SET_FEATURE, [QUEUE_COUNT, 0])
                await queue.ask(SET_FEATURE, [EVENTS, PATH_CHANGES])
        # The host of an ended attachment may be let in to see that its disk has gone. It must not reach that disk.
        if not any((await self.queues[0].exchange(IDENTIFY, [ACTIVE_NAMESPACES], expected_bytes=4096)).data):
            read = await queue.exchange(OPCODES["read"], [0, 0, 0], 1, expected_bytes=SECTOR)
            write = await queue.exchange(OPCODES["write"], [0, 0, 0], 1, bytes(SECTOR))
            if read.status == write.status == INVALID_NAMESPACE:
                raise ConnectionRefusedError("the subsystem has no namespace")

    def run(self, work: Coroutine[None, None, None]) -> None:
        """Runs work whose end closes the path."""

        def ended(task: asyncio.Task[None]) -> None:
            if not task.cancelled():
                if not isinstance(task.exception(), OSError | EOFError):
                    self.cluster.expect(66, False, f"path {self.number} got a malformed reply: {task.exception()!r}")
                self.give_up(by="server")

        self.tasks.append(asyncio.create_task(work))
        self.tasks[-1].add_done_callback(ended)

    async def receive(self) -> None:
        async def repeat(opcode: int, pause: float) -> None:
            while True:
                await self.queues[0].ask(opcode, [])
                await asyncio.sleep(pause)

        self.run(repeat(KEEP_ALIVE, 1))
        self.run(repeat(REQUEST_EVENT, random.choice([0, 0, 0.05])))

    def transmit(self, event: records.Io, data: bytes) -> None:
        op, first, sectors = event["op"], event["offset"] // SECTOR, event["length"] // SECTOR
        words = [first, 0, sectors - 1 | MAY_DEALLOCATE * (op == "zero")] * (op != "flush")
        if op == "trim":
            words, data = [0, DEALLOCATE], struct.pack("<4xIQ", sectors, first)

        def finish(reply: Reply) -> None:
            if pending := self.pending.pop(event["id"], None):
                event["result"], event["t1"] = RESULTS.get(reply.status, hex(reply.status)), self.cluster.now()
                if op == "read" and not reply.status:
                    event["runs"] = decode(reply.data, event["offset"], self.disk["unit"])
                pending[1].set_result(self.cluster.record(event))

        self.queues[1].send(OPCODES[op], 1, words, finish, data, event["length"] * (op == "read"))

    def hang_up(self, how: int = socket.SHUT_RDWR) -> None:
        for queue in self.queues:
            queue.writer.transport.abort()
        for task in self.tasks:
            task.cancel()
