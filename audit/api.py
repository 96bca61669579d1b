"""The trial of the HTTP API, whose every call is made twice at once, repeated, and made again when it is out of date."""

import asyncio
import contextlib
import itertools
import json
import re
import ssl
from typing import Any, NamedTuple

import records
from cluster import CLIENTS, KEYS, MIB, Cluster
from faults import Faults
from load import BLOCK, Guest, Load
from nbd import Connection
from trials import UNEQUAL, Rounds, trial

SHAPE = records.Shape(size=MIB, unit=BLOCK, shared=False, stride=None)


class Answer(NamedTuple):
    status: int
    # The JSON, whose shape is the call's own.
    body: Any


class Caller:
    """A platform with a certificate of its own, which does as docs/guide/api.md says."""

    def __init__(self, cluster: Cluster, name: str) -> None:
        self.cluster, self.name = cluster, name
        self.tls = ssl.create_default_context(cafile=KEYS / name / "ca-cert.pem")
        self.tls.load_cert_chain(KEYS / name / "client-cert.pem", KEYS / name / "client-key.pem")
        # This is the `ETag` of the last answer that had one.
        self.tag = "*"
        # Each volume's name, with a pattern for the call that has changed it.
        self.changes: list[tuple[str, str]] = []

    async def ask(self, server: str, request: str, body: object) -> Answer:
        method, path = request.split()
        content = b"" if body is None else json.dumps(body).encode()
        reader, writer = await asyncio.open_connection(
            self.cluster.address[server], 7000, ssl=self.tls, server_hostname="api.weir"
        )
        try:
            head = f"{method} /v1/{path} HTTP/1.1\r\nHost: api.weir\r\nContent-Type: application/json\r\n"
            writer.write(f"{head}If-Match: {self.tag}\r\nContent-Length: {len(content)}\r\n\r\n".encode() + content)
            head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
            if tag := re.search(r"etag: (\S+)", head):
                self.tag = tag[1]
            length = re.search(r"content-length: (\d+)", head)
            content = await reader.readexactly(int(length[1]) if length else 0)
            return Answer(int(head.split()[1]), json.loads(content or b"null"))
        finally:
            writer.transport.abort()

    async def repeat(self, request: str, body: object = None) -> Answer:
        """Repeats a request until its answer is final. The first try is often given up at once."""
        cluster, deadline = self.cluster, self.cluster.now() + 180
        patience = cluster.random.choice([0.01, 0.03, 30])
        while cluster.now() < deadline:
            with contextlib.suppress(OSError, EOFError):
                answer = await asyncio.wait_for(self.ask(cluster.random.choice(cluster.api), request, body), patience)
                cluster.record(records.Step(e="step", text=f"{request} {body}: {answer}", t=cluster.now()))
                if answer.status in (412, 428):
                    continue
                if answer.status < 400 or not answer.body["error"]["retry"]:
                    return answer
            await asyncio.sleep(0.2 * (patience == 30))
            patience = 30
        raise TimeoutError(f"{request} had no final answer in 180 s")

    async def change(self, request: str, logged_as: str, body: object = None, same: str | None = None) -> Any:
        """Makes a change twice at once. Both must succeed, and agree on the field `same`."""
        answers = await asyncio.gather(self.repeat(request, body), self.repeat(request, body))
        is_done = all(answer.status < 300 for answer in answers)
        agree = is_done and (not same or answers[0].body[same] == answers[1].body[same])
        self.cluster.expect(67, agree, f"{request} {body} was made twice, and got {answers}")
        self.changes.append((re.split("[/?]", request)[1], logged_as))
        return min(answers, key=lambda answer: answer.status).body

    async def expect(self, volume: str, field: str, value: object, when: str) -> None:
        shown = (await self.repeat(f"GET {volume}")).body
        self.cluster.expect(67, shown.get(field) == value, f"{when}, {field} is not {value}: {shown}")

    def check_logs(self) -> None:
        cluster = self.cluster
        logs = "".join((cluster.folder / f"{name}.log").read_text(errors="replace") for name in cluster.controllers)
        lines = "\n".join(re.findall(f"""change call=.*caller="platform '{self.name}'".*""", logs))
        for name, call in self.changes:
            is_logged = re.search(f'call="{call}.*"{name}["@]', lines)
            cluster.expect(67, is_logged, f"no controller has logged that {self.name} called {call} for {name}")


async def write_attached(caller: Caller, disk: records.Disk, outdated: list[tuple[str, object]]) -> None:
    """Attaches with the key that the `outdated` requests had, writes, and detaches. Those must change nothing."""
    cluster, volume = caller.cluster, f"volumes/{disk['export']}"
    body = {"gateways": [gateway := cluster.random.choice(cluster.gateways)]}

    async def guarded(method: str) -> str:
        revision = (await caller.repeat(f"GET {volume}")).body["attachments_revision"]
        return f"{method} {volume}/attachments/host?revision={revision}"

    export = (await caller.change(attach := await guarded("PUT"), ".*Attach", body, "nbd"))["nbd"]["export"]
    await asyncio.gather(*(caller.repeat(*each) for each in outdated))
    await Guest(cluster, disk, export=export, gateways=[gateway]).sweep("write")
    await caller.change(detach := await guarded("DELETE"), ".*(Attach|Detach)")
    outdated += [(attach, body), (detach, None)]
    await caller.repeat(attach, body)
    await caller.expect(volume, "attachments", [], "after a late attach")
    ended = await Connection.open(cluster, disk, gateway, CLIENTS[0], export, timeout=2)
    result = (await ended.request("write", 0, BLOCK, patience=2))["result"]
    cluster.expect(11, result != "ok", f"{export} wrote after it was detached")
    ended.leave()


async def live(caller: Caller, load: Load, name: str) -> None:
    """Takes one volume from its creation to its deletion, and then gives its name to another."""
    cluster, volume = caller.cluster, f"volumes/{name}"
    made = await caller.change(f"PUT {volume}", "Create", {"size_bytes": MIB, "copies": cluster.copies}, "lasting_id")
    disk, guard = load.announce(name, SHAPE), f"id={made['lasting_id']}"
    outdated: list[tuple[str, object]] = []
    await write_attached(caller, disk, outdated)

    t0 = cluster.now()
    await caller.change(f"PUT {volume}/snapshots/s?{guard}", ".*Snapshot", same="id")
    snapshot = load.announce(f"{name}@s", disk, snapshot_of=disk["disk"], t0=t0, t1=cluster.now(), group=None)
    await Guest(cluster, snapshot).sweep("read")
    await caller.change(f"PUT {volume}-clone", "(Create|Clone)", {"source": name}, "lasting_id")
    await write_attached(caller, disk, outdated)
    await Guest(cluster, load.announce(f"{name}-clone", SHAPE, base=snapshot["disk"], promise=38)).sweep("read")

    while any((await caller.repeat(f"GET {volume}/clients")).body.values()):
        await asyncio.sleep(0.2)
    rollback = {"snapshot": "s", "volume_id": made["id"]}
    await caller.change(f"POST {volume}/rollback", "Roll", rollback, "id")
    disk = load.announce(name, SHAPE, base=snapshot["disk"], promise=39)
    await Guest(cluster, disk).sweep("read")
    await write_attached(caller, disk, outdated)
    await caller.repeat(f"POST {volume}/rollback", rollback)
    await Guest(cluster, disk).sweep("read")

    await caller.change(grow := f"PUT {volume}/size?{guard}", "(Grow|Resize)", size := {"size_bytes": 2 * MIB})
    renaming = {"name": f"{name}-old", "lasting_id": made["lasting_id"]}
    await caller.change(f"POST {volume}/rename", "Rename", renaming, "lasting_id")
    heir = await caller.change(f"PUT {volume}", "Create", {"size_bytes": MIB, "copies": cluster.copies}, "lasting_id")
    delete = "force=true&with_snapshots=true&purge=true"
    for each in (grow, size), (f"POST {volume}/rename", renaming), (f"DELETE {volume}?{delete}&{guard}", None):
        await caller.repeat(*each)
    for field in "lasting_id", "size_bytes":
        await caller.expect(volume, field, heir[field], "after late requests for the name's last owner")
    for suffix in "", "-old", "-clone":
        await caller.change(f"DELETE {volume}{suffix}?{delete}", "Delete")
    await caller.expect(f"{volume}-old", "name", None, "after its deletion")


@trial(sizes=UNEQUAL[:8], tls=True, api_servers=2)
async def repeats(cluster: Cluster, load: Load, faults: Faults, rounds: Rounds) -> None:
    """Calls of the API are doubled, given up, repeated and made late, while its servers and the controllers fail."""

    async def work(name: str) -> None:
        await cluster.issue("platform", name)
        caller = Caller(cluster, name)
        for number in itertools.takewhile(lambda _: not load.is_stopping, itertools.count()):
            await live(caller, load, f"{name}-{number}")
        caller.check_logs()

    for number in range(4):
        load.operate(work(f"cloud{number}"))
    for _ in rounds():
        await asyncio.sleep(2)
        name = cluster.random.choice([*cluster.api, cluster.leader(), cluster.leader(), cluster.etcd[0]])
        await cluster.random.choice([faults.kill, faults.pause, faults.cut])(name, cluster.random.choice([0.3, 2, 4]))
