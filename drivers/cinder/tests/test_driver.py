"""The driver against a real local cluster, whose folder is $WEIR_CLUSTER. `real::cinder` starts one, and runs these.

A host writes here through its attachment's NBD export, which has the same rights as its NVMe subsystem.
"""

import json
import os
import socket
import subprocess
import tempfile
import unittest
import uuid
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import stand_ins
from stand_ins import InvalidConnectorException, VolumeBackendAPIException, VolumeIsBusy

stand_ins.install()

from weir_cinder.driver import WeirDriver  # noqa: E402

GIB = 1 << 30
CLUSTER = Path(os.environ["WEIR_CLUSTER"])
CREDENTIALS = CLUSTER / "tls/cinder"
PROCESSES = {process["name"]: process for process in json.loads((CLUSTER / "processes.json").read_text())}
BACK_END = {"host": "node@weir#pool"}
stand_ins.TYPES |= {
    "plain": ({}, None),
    "shared": ({"multiattach": "<is> True"}, None),
    "cheap": ({"weir:copies": "2"}, {"consumer": "back-end", "specs": {"total_iops_sec": "500"}}),
    "mistyped": ({"weir:copys": "2"}, None),
    "wordy": ({"weir:copies": "two"}, None),
}


def weir(*words: str) -> Any:
    done = subprocess.run([os.environ["WEIR"], "--json", *words], check=True, capture_output=True)
    return json.loads(done.stdout)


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


class DriverTest(unittest.TestCase):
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

    def attach(self, volume: SimpleNamespace, host: str) -> str:
        """Returns the export that has the token of the subsystem."""
        volume.volume_attachment.append(SimpleNamespace(connector={"host": host}))
        nqn: str = self.driver.initialize_connection(volume, {"host": host})["data"]["target_nqn"]
        return f"{volume.name}/{nqn.rpartition(':')[2]}"

    def detach(self, volume: SimpleNamespace, host: str) -> bool:
        is_shared = self.driver.terminate_connection(volume, {"host": host})
        volume.volume_attachment.remove(SimpleNamespace(connector={"host": host}))
        return is_shared

    def test_clones_have_the_data_of_their_source_and_outlive_it(self) -> None:
        volume = self.create()
        self.assertTrue(can(volume.name, "write -P 1 0 64k"))
        snapshot = self.snapshot(volume)
        self.assertTrue(can(volume.name, "write -P 2 0 64k"))
        then, now = new_volume(2, "cheap"), new_volume(3, project="other")
        for _ in range(2):
            self.driver.create_volume_from_snapshot(then, snapshot)
            self.driver.create_cloned_volume(now, {"name": volume.name})
        for _ in range(2):
            self.driver.delete_snapshot(snapshot)
            self.driver.delete_volume(volume)
        self.assertNotIn(volume.name, [it["name"] for it in weir("volume", "list")])
        self.assertTrue(can(then.name, "read -P 1 0 64k") and can(now.name, "read -P 2 0 64k"))
        shown = [weir("volume", "show", it.name) for it in (then, now)]
        facts = [(it["size_bytes"], it["tenant"], it["copies"], it["caps"]["ops_per_second"]) for it in shown]
        self.assertEqual(facts, [(2 * GIB, "acme", 2, 500), (3 * GIB, "other", 3, None)])

    def test_a_volume_that_has_grown_keeps_its_size_when_it_is_reverted(self) -> None:
        volume = self.create()
        snapshot = self.snapshot(volume)
        export = self.attach(volume, "h1")
        self.driver.extend_volume(volume, 2)
        volume.size = 2
        self.assertTrue(can(export, "write -P 1 0 4k") and can(export, "write 2047M 4k"))
        self.detach(volume, "h1")
        self.driver.revert_to_snapshot(None, volume, snapshot)
        self.assertTrue(can(volume.name, "read -P 0 0 4k") and can(volume.name, "read -P 0 2047M 4k"))

    def test_an_image_replaces_what_was_there_and_comes_back_as_raw_whatever_it_looks_like(self) -> None:
        volume = self.create()
        self.assertTrue(can(volume.name, "write -P 7 0 8M"))
        with tempfile.TemporaryDirectory() as folder:
            image, back = Path(folder, "in"), Path(folder, "out")
            subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", image, "1G"], check=True)
            os.truncate(image, 8 << 20)
            self.driver.copy_image_to_volume(None, volume, None, str(image))
            self.driver.copy_volume_to_image(None, volume, None, {"id": str(back)})
            with back.open("rb") as file:
                self.assertTrue(file.read(8 << 20) == image.read_bytes())
            self.assertEqual(back.stat().st_size, GIB)

    def test_a_host_is_given_two_portals_that_listen_and_the_same_again_when_it_asks_again(self) -> None:
        volume = self.create()
        first, second = (self.driver.initialize_connection(volume, {"host": "g1.example.net"}) for _ in range(2))
        self.assertEqual((first, first["driver_volume_type"]), (second, "nvmeof"))
        uuid.UUID(first["data"]["vol_uuid"])
        self.assertEqual(len(set(first["data"]["portals"])), 2)
        for address, port, transport in first["data"]["portals"]:
            self.assertEqual(transport, "tcp")
            socket.create_connection((address, int(port))).close()
        self.assertEqual(weir("volume", "show", volume.name)["attachment"]["gateway"], "g1")

    def test_a_live_migration_leaves_the_host_on_which_the_guest_runs_and_no_other(self) -> None:
        volume = self.create()
        source, failed = self.attach(volume, "h1"), self.attach(volume, "h2")
        self.detach(volume, "h2")
        self.assertEqual([can(it, "write 0 4k") for it in (failed, source)], [False, True])
        target = self.attach(volume, "h2")
        self.assertTrue(can(source, "write -P 1 0 4k") and can(target, "read -P 1 0 4k"))
        self.detach(volume, "h1")
        self.assertEqual([can(it, "write 0 4k") for it in (source, target)], [False, True])

    def test_a_shared_volume_stays_with_a_host_until_its_last_guest_there_is_detached(self) -> None:
        volume = self.create("shared")
        one, same, other = (self.attach(volume, host) for host in ("h1", "h1", "host two"))
        self.assertEqual(one, same)
        self.assertTrue(self.detach(volume, "h1"))
        self.assertTrue(can(one, "write 0 4k") and can(other, "write 4k 4k"))
        self.assertFalse(self.detach(volume, "h1"))
        self.assertEqual([can(it, "write 0 4k") for it in (one, other)], [False, True])
        with self.assertRaises(InvalidConnectorException):
            self.driver.terminate_connection(volume, {"ip": "10.0.0.1"})
        self.driver.terminate_connection(volume, None)
        self.assertFalse(can(other, "write 0 4k"))

    def test_an_attachment_that_cinder_has_forgotten_does_not_keep_a_volume_but_an_operator_s_does(self) -> None:
        forgotten, held = self.create(), self.create()
        self.attach(forgotten, "h1")
        self.driver.delete_volume(forgotten)
        weir("volume", "attach", held.name, "--gateway", "g0")
        with self.assertRaises(VolumeIsBusy):
            self.driver.delete_volume(held)
        names = [it["name"] for it in weir("volume", "list")]
        self.assertEqual([it.name in names for it in (forgotten, held)], [False, True])

    def test_a_volume_that_a_guest_is_using_is_not_deleted_whatever_cinder_believes(self) -> None:
        volume = self.create()
        export = self.attach(volume, "h1")
        with subprocess.Popen(qemu_io(export), stdin=subprocess.PIPE, stdout=subprocess.PIPE) as guest:
            assert guest.stdout and guest.stdout.read(1), "its prompt comes once it has connected"
            with self.assertRaises(VolumeIsBusy):
                self.driver.delete_volume(volume)
        self.assertTrue(can(export, "write 0 4k"))

    def test_a_retype_and_a_transfer_change_the_volume_in_place(self) -> None:
        volume = self.create()
        self.assertTrue(self.driver.retype(None, volume, {"id": "cheap"}, None, BACK_END))
        self.assertFalse(self.driver.retype(None, volume, {"id": "shared"}, None, BACK_END))
        self.assertFalse(self.driver.retype(None, volume, {"id": "plain"}, None, {"host": "node@other#pool"}))
        self.driver.accept_transfer(None, volume, "user", "other")
        shown = weir("volume", "show", volume.name)
        self.assertEqual((shown["copies"], shown["caps"]["ops_per_second"], shown["tenant"]), (2, 500, "other"))

    def test_free_space_is_that_of_the_policy_and_a_new_volume_counts_as_provisioned(self) -> None:
        self.create()
        before, after = self.driver._stats, start_driver()._stats
        self.assertEqual(after["provisioned_capacity_gb"], before["provisioned_capacity_gb"] + 1)
        self.assertAlmostEqual(after["free_capacity_gb"], weir("status")["free_bytes"]["3"] / GIB, delta=0.5)
        self.assertGreater(start_driver(weir_copies=2)._stats["free_capacity_gb"], after["free_capacity_gb"] + 0.5)

    def test_a_server_that_is_down_is_passed_over(self) -> None:
        with socket.socket() as deaf:
            deaf.bind(("127.0.0.1", 0))
            driver = start_driver(weir_api=[f"127.0.0.1:{deaf.getsockname()[1]}", PROCESSES["a0"]["address"]])
            driver.create_volume(new_volume())

    def test_a_mistake_in_the_settings_is_named(self) -> None:
        mistakes: list[tuple[dict[str, object], str]] = [
            ({"weir_api": []}, "no server"),
            ({"weir_api": ["https://s1:7443"]}, "is not an address"),
            ({"weir_api": [PROCESSES["c0"]["address"]]}, "do not fit"),
            ({"weir_credentials": str(CLUSTER)}, "cannot use the credentials"),
            ({"weir_credentials": str(CLUSTER / "tls/g0")}, "may not use the API"),
        ]
        for options, words in mistakes:
            with self.assertRaisesRegex(VolumeBackendAPIException, words):
                start_driver(**options)
        for kind, words in [("mistyped", "no extra spec"), ("wordy", "whole number")]:
            with self.assertRaisesRegex(VolumeBackendAPIException, words):
                self.create(kind)
        with self.assertRaisesRegex(VolumeBackendAPIException, "none of the gateways"):
            start_driver(weir_gateways=["g7"]).initialize_connection(self.create(), {"host": "h1"})
