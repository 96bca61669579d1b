"""The driver against a real local cluster, whose folder is $WEIR_CLUSTER. `real::drivers` starts one.

A host writes here through its attachment's NBD export, which has the same rights as its NVMe subsystem.
"""

import json
import os
import subprocess
import unittest
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest.mock import patch

import stand_ins

stand_ins.install()

from weir_cinder.api import Api, Json  # noqa: E402
from weir_cinder.driver import WeirDriver  # noqa: E402

GIB = 1 << 30
CLUSTER = Path(os.environ["WEIR_CLUSTER"])
CREDENTIALS = CLUSTER / "tls/cinder"


def _read_processes() -> dict[str, Json]:
    return {process["name"]: process for process in json.loads((CLUSTER / "processes.json").read_text())}


PROCESSES = _read_processes()
BACK_END = {"host": "node@weir#pool"}
stand_ins.TYPES |= {
    "plain": ({}, None),
    "shared": ({"multiattach": "<is> True"}, None),
    "cheap": ({"weir:copies": "2"}, {"consumer": "back-end", "specs": {"total_iops_sec": "500"}}),
    "mistyped": ({"weir:copys": "2"}, None),
    "wordy": ({"weir:copies": "two"}, None),
    "archive": ({"weir:flash": "never", "weir:compress": "off"}, None),
    "too wide": ({"weir:flash": "never", "weir:compress": "off", "weir:stripe": "8+2"}, None),
    "unsure": ({"weir:compress": "maybe"}, None),
    "eager": ({"weir:flash": "often"}, None),
}


def weir(*words: str) -> Any:
    done = subprocess.run([os.environ["WEIR"], "--json", *words], check=True, capture_output=True)
    return json.loads(done.stdout)


def restart(name: str) -> None:
    weir("restart", name)
    PROCESSES.update(_read_processes())


def qemu_io(export: str, *arguments: str) -> list[str]:
    host, port = PROCESSES["g0"]["nbd"].split(":")
    tls = f"tls-creds-x509,id=tls,endpoint=client,dir={CREDENTIALS}"
    image = f"driver=nbd,host={host},port={port},export={export},tls-creds=tls"
    return ["qemu-io", "--object", tls, *arguments, "--image-opts", image]


def can(export: str, action: str) -> bool:
    read_only = ["-r"] if action.startswith("read") else []
    return subprocess.run(qemu_io(export, *read_only, "-c", action), capture_output=True).returncode == 0


def start_driver(**options: object) -> WeirDriver:
    usual = {
        "weir_api": [PROCESSES["a0"]["address"]],
        "weir_credentials": str(CREDENTIALS),
        "weir_nbd_address": PROCESSES["g0"]["nbd"],
        "volume_dd_blocksize": "1M",
    }
    driver = WeirDriver(configuration=stand_ins.Configuration(**usual | options))
    driver.do_setup(None)
    driver.check_for_setup_error()
    return driver


def new_volume(size: int = 1, kind: str = "plain", project: str = "acme") -> SimpleNamespace:
    return SimpleNamespace(
        name=f"volume-{uuid.uuid4()}",
        size=size,
        project_id=project,
        volume_type_id=kind,
        multiattach=kind == "shared",
        volume_attachment=[],
        host=BACK_END["host"],
    )


Send = Callable[[], Json]


@contextmanager
def intercepted(handle: Callable[[str, str, Send], Json]) -> Iterator[None]:
    """Passes the method and the target of each request to `handle`, which decides when it is sent."""
    send = Api._send

    def instead(api: Api, host: str, port: int, method: str, target: str, body: Any, tag: str | None) -> Json:
        return handle(method, target, partial(send, api, host, port, method, target, body, tag))

    with patch.object(Api, "_send", instead):
        yield


def reserve(volume: SimpleNamespace, guest: str) -> SimpleNamespace:
    record = SimpleNamespace(id=str(uuid.uuid4()), instance_uuid=guest, connector=None, attach_status="reserved")
    volume.volume_attachment.append(record)
    return record


class DriverCase(unittest.TestCase):
    def setUp(self) -> None:
        self.driver = start_driver()

    def create(self, kind: str = "plain") -> SimpleNamespace:
        volume = new_volume(kind=kind)
        self.driver.create_volume(volume)
        return volume

    def snapshot(self, volume: SimpleNamespace) -> SimpleNamespace:
        snapshot = SimpleNamespace(name=f"snapshot-{uuid.uuid4()}", volume_name=volume.name)
        self.driver.create_snapshot(snapshot)
        return snapshot

    def attach(self, volume: SimpleNamespace, host: str, guest: str = "vm1") -> str:
        return self.connect(volume, reserve(volume, guest), host)

    def connect(self, volume: SimpleNamespace, record: SimpleNamespace, host: str) -> str:
        """Returns the export that has the token of the subsystem."""
        nqn: str = self.driver.initialize_connection(volume, {"host": host})["data"]["target_nqn"]
        record.connector, record.attach_status = {"host": host}, "attached"
        return f"{volume.name}/{nqn.rpartition(':')[2]}"

    def detach(self, volume: SimpleNamespace, host: str) -> bool:
        is_shared = self.driver.terminate_connection(volume, {"host": host})
        volume.volume_attachment.remove(next(it for it in volume.volume_attachment if it.connector == {"host": host}))
        return is_shared
