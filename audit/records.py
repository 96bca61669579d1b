"""The events of a trial's record, which has one on each line. `e` gives the kind, and times are seconds since the start."""

import json
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any, Literal, NotRequired, TypedDict, cast


class Moment(TypedDict):
    t: float


class Period(TypedDict):
    t0: float
    t1: float


class Trial(TypedDict):
    e: Literal["trial"]
    name: str
    copies: int
    racks: dict[str, str]
    wall: float


class Origin(TypedDict, total=False):
    """Where a disk's first bytes came from, unless they are zeros."""

    # A snapshot was taken of that disk between these times, and together with all of the same group.
    snapshot_of: str
    t0: float
    t1: float
    group: str | None
    # A clone or a rollback began as this snapshot, by this promise.
    base: str
    promise: int


class Shape(TypedDict):
    size: int
    unit: int
    shared: bool
    stride: int | None


class Disk(Shape, Origin):
    """One life of a volume, or a snapshot. A rollback begins another."""

    e: Literal["disk"]
    disk: str
    export: str


class Handshake(Period):
    e: Literal["connection"]
    conn: int
    disk: str
    export: str
    gateway: str
    source: str
    # It is an NVMe controller, which may write again after a newer one has.
    is_path: NotRequired[bool]
    error: str | None


class Io(Period):
    e: Literal["io"]
    conn: int
    op: str
    id: int
    offset: int
    length: int
    # When a patient guest first asked, over whichever connection.
    since: float | None
    # `ok`, `abandoned`, or the name of an error.
    result: str
    text: NotRequired[str]
    # Who hung up on it.
    by: NotRequired[str]
    # What a read saw: the number of a write, and how many units in a row have it.
    runs: NotRequired[list[tuple[int, int]]]
    # The lengths and flags of a map of changes.
    spans: NotRequired[list[tuple[int, int]]]


class Unanswered(TypedDict):
    e: Literal["unanswered"]
    disk: str
    op: str
    since: float
    t1: float


class Changes(TypedDict):
    e: Literal["changes"]
    disks: list[str]
    spans: list[tuple[int, int]]


class Undeleted(Moment):
    e: Literal["undeleted"]
    disk: str


class Command(Period):
    e: Literal["command"]
    line: str
    ok: bool
    status: int | None
    # The JSON that it printed, whose shape is the command's own.
    out: Any
    error: str


class Node(TypedDict):
    state: str
    draining: bool
    capacity_bytes: int
    used_bytes: int
    # The state of the disk at each path.
    disks: dict[str, str]


class Status(Period):
    e: Literal["status"]
    nodes: dict[str, Node]
    active_controller: str
    term: int
    # For each number of copies.
    free_bytes: dict[str, int]
    degraded_bytes: int
    converting_bytes: int
    redundancy_bound_seconds: int
    no_bound_reason: str | None
    gateways: list[object]
    warnings: list[str]
    counters: dict[str, int]


# Its name, the bytes of each piece, and the nodes that have them.
Extent = tuple[str, int, list[str]]


class Extents(Period):
    e: Literal["extents"]
    extents: list[Extent]


class Fault(Period):
    e: Literal["fault"]
    text: str
    # The promises that a wrong answer after it would break, besides the third.
    tests: list[int]


class Drain(Period):
    e: Literal["drain"]
    name: str
    is_whole_node: bool


class Filling(Moment):
    """The cluster is made full on purpose."""

    e: Literal["filling"]


class Overwriting(Period):
    """A full cluster gets only overwrites, and must take them."""

    e: Literal["overwriting"]


class Step(Moment):
    e: Literal["step"]
    text: str


class Expect(Moment):
    e: Literal["expect"]
    promise: int
    ok: bool
    text: str


class Exit(Moment):
    e: Literal["exit"]
    name: str
    status: int
    last: list[str]


class Log(TypedDict):
    e: Literal["log"]
    name: str
    lines: int
    alarming: list[str]


class Lag(Period):
    """The audit itself got no processor."""

    e: Literal["lag"]


class Unfinished(Moment):
    e: Literal["unfinished"]
    why: str


ByClient = Disk | Handshake | Io | Unanswered | Changes | Undeleted
ByOperator = Command | Status | Extents | Drain
ByTrial = Trial | Fault | Filling | Overwriting | Step | Expect | Exit | Log | Lag | Unfinished
Event = ByClient | ByOperator | ByTrial


class ByKind(TypedDict):
    trial: list[Trial]
    disk: list[Disk]
    connection: list[Handshake]
    io: list[Io]
    unanswered: list[Unanswered]
    changes: list[Changes]
    undeleted: list[Undeleted]
    command: list[Command]
    status: list[Status]
    extents: list[Extents]
    fault: list[Fault]
    drain: list[Drain]
    filling: list[Filling]
    overwriting: list[Overwriting]
    expect: list[Expect]
    exit: list[Exit]
    log: list[Log]
    lag: list[Lag]
    unfinished: list[Unfinished]


def by_kind(events: Iterable[Event]) -> ByKind:
    kinds: dict[str, list[Event]] = defaultdict(list)
    for event in events:
        kinds[event["e"]].append(event)
    return cast(ByKind, kinds)


def read(path: Path) -> list[Event]:
    with open(path) as file:
        return [json.loads(line) for line in file if line.endswith("\n")]
