"""Cinder's calls, one at a time."""

import os
import shutil
import socket
import subprocess
import tempfile
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from stand_ins import InvalidConnectorException, VolumeBackendAPIException, VolumeIsBusy
from support import (
    BACK_END,
    CLUSTER,
    CREDENTIALS,
    GIB,
    PROCESSES,
    DriverCase,
    can,
    new_volume,
    qemu_io,
    restart,
    start_driver,
    weir,
)


class DriverTest(DriverCase):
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

    def test_a_revert_keeps_the_size_although_the_project_is_beyond_its_quota(self) -> None:
        volume = new_volume(project="crowded")
        self.driver.create_volume(volume)
        snapshot = self.snapshot(volume)
        self.driver.extend_volume(volume, 3)
        volume.size = 3
        self.assertTrue(can(volume.name, "write -P 1 3071M 4k"))
        weir("tenant", "quota", "crowded", "--size", "2GiB")
        self.driver.revert_to_snapshot(None, volume, snapshot)
        self.assertTrue(can(volume.name, "read -P 0 3071M 4k") and can(volume.name, "write 3071M 4k"))

    def test_an_image_whose_connection_has_broken_leaves_a_shared_volume_unused(self) -> None:
        volume = self.create("shared")
        weir("volume", "cap", volume.name, "--bandwidth", "64KiB")
        with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor() as pool:
            Path(folder, "in").write_bytes(b"\7" * (32 << 20))
            copy = pool.submit(self.driver.copy_image_to_volume, None, volume, None, f"{folder}/in")
            while not copy.done() and not can(volume.name, "read -P 7 0 4k"):
                pass
            restart("g0")
            weir("volume", "cap", volume.name, "--bandwidth", "1GiB")
            copy.result()
        self.assertTrue(can(volume.name, "read -P 7 0 32M"))
        self.driver.delete_volume(volume)

    def test_no_image_is_written_to_a_shared_volume_that_a_guest_has(self) -> None:
        volume = self.create("shared")
        export = self.attach(volume, "h1")
        with tempfile.TemporaryDirectory() as folder, self.assertRaises(VolumeBackendAPIException):
            Path(folder, "in").write_bytes(b"\7" * 4096)
            self.driver.copy_image_to_volume(None, volume, None, f"{folder}/in")
        self.assertTrue(can(export, "read -P 0 0 4k") and can(export, "write 0 4k"))

    def test_a_retype_whose_policy_is_refused_changes_nothing(self) -> None:
        volume = self.create()
        with self.assertRaises(VolumeBackendAPIException):
            self.driver.retype(None, volume, {"id": "too wide"}, None, BACK_END)
        shown = weir("volume", "show", volume.name)
        self.assertEqual((shown["flash"], shown["compress"]), ("auto", True))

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

    def test_an_upload_whose_connection_has_broken_leaves_the_volume_unused(self) -> None:
        volume = self.create()
        self.assertTrue(can(volume.name, "write -P 7 0 32M"))
        weir("volume", "cap", volume.name, "--bandwidth", "64KiB")
        with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor() as pool:
            upload = pool.submit(self.driver.copy_volume_to_image, None, volume, None, {"id": f"{folder}/out"})
            while not upload.done() and not weir("volume", "clients", volume.name)["clients"]:
                pass
            restart("g0")
            weir("volume", "cap", volume.name, "--bandwidth", "1GiB")
            upload.result()
        self.driver.delete_volume(volume)

    @unittest.expectedFailure
    def test_nova_is_told_that_blocks_have_4_kib(self) -> None:
        data = self.driver.initialize_connection(self.create(), {"host": "g1.example.net"})["data"]
        self.assertEqual((data.get("logical_block_size"), data.get("physical_block_size")), ("512", "4096"))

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

    def test_an_attachment_is_for_its_hosts_identity_and_one_that_is_installed_anew_gets_another(self) -> None:
        volume, host_id = self.create(), str(uuid.uuid4())
        connectors = [{"host": "h1", "nqn": nqn, "nvme_hostid": host_id.upper()} for nqn in ("nqn.a", "nqn.a", "nqn.b")]
        first, same, other = (self.driver.initialize_connection(volume, it)["data"]["target_nqn"] for it in connectors)
        self.assertEqual((first == same, first == other), (True, False))
        target = weir("volume", "show", volume.name)["attachment"]["nvme"]
        self.assertEqual([target[it] for it in ("nqn", "host_nqn", "host_id")], [other, "nqn.b", host_id])

    def test_a_host_gets_the_addresses_that_the_setting_lists_for_it(self) -> None:
        driver = start_driver(weir_host_addresses=["h1=10.1.0.7", "h2=10.1.0.8", "h1=10.2.0.7"])
        for host, addresses in [("h1", ["10.1.0.7", "10.2.0.7"]), ("h3", [])]:
            volume = self.create()
            driver.initialize_connection(volume, {"host": host})
            self.assertEqual(weir("volume", "show", volume.name)["attachment"]["nvme"]["host_addresses"], addresses)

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

    def test_a_type_gives_a_class_of_flash_and_a_retype_changes_it(self) -> None:
        volume = self.create("archive")
        self.assertEqual(weir("volume", "show", volume.name)["flash"], "never")
        self.assertTrue(self.driver.retype(None, volume, {"id": "plain"}, None, BACK_END))
        self.assertEqual(weir("volume", "show", volume.name)["flash"], "auto")

    def test_a_type_turns_compression_off_and_a_retype_turns_it_on_again(self) -> None:
        volume = self.create("archive")
        self.assertFalse(weir("volume", "show", volume.name)["compress"])
        self.assertTrue(self.driver.retype(None, volume, {"id": "plain"}, None, BACK_END))
        self.assertTrue(weir("volume", "show", volume.name)["compress"])
        with self.assertRaisesRegex(VolumeBackendAPIException, "on or off"):
            self.create("unsure")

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
        for kind, words in [("mistyped", "no extra spec"), ("wordy", "whole number"), ("eager", "auto or never")]:
            with self.assertRaisesRegex(VolumeBackendAPIException, words):
                self.create(kind)
        with self.assertRaisesRegex(VolumeBackendAPIException, "none of the gateways"):
            start_driver(weir_gateways=["g7"]).initialize_connection(self.create(), {"host": "h1"})

    def test_cinder_is_not_told_to_skip_zeros_since_a_rebuild_copies_onto_a_used_volume(self) -> None:
        self.assertFalse(self.driver._stats.get("sparse_copy_volume"))

    def test_any_service_of_the_cluster_retypes_in_place(self) -> None:
        volume = self.create()
        volume.cluster_name = "all@weir#pool"
        for cluster, is_retyped in [("all@other#pool", False), ("all@weir#pool", True)]:
            target = {"host": "second@weir#pool", "cluster_name": cluster}
            self.assertEqual(self.driver.retype(None, volume, {"id": "cheap"}, None, target), is_retyped)

    def test_a_retype_keeps_an_operator_s_burst(self) -> None:
        volume = self.create()
        weir("volume", "cap", volume.name, "--ops", "100", "--burst", "30s")
        self.driver.retype(None, volume, {"id": "cheap"}, None, BACK_END)
        caps = weir("volume", "show", volume.name)["caps"]
        self.assertEqual((caps["ops_per_second"], caps["burst_seconds"]), (500, 30))
        self.driver.retype(None, volume, {"id": "plain"}, None, BACK_END)
        self.assertIsNone(weir("volume", "show", volume.name)["caps"]["ops_per_second"])

    def test_the_copy_that_a_retype_makes_is_shared_as_its_type_says(self) -> None:
        for kind, is_shared in [("shared", True), ("plain", False)]:
            copy = new_volume(kind=kind)
            copy.multiattach = not is_shared
            self.assertEqual(self.driver.create_volume(copy), {"multiattach": is_shared})
            self.assertEqual(weir("volume", "show", copy.name)["shared"], is_shared)

    def test_a_second_guest_is_refused_a_volume_that_only_cinder_takes_for_shared(self) -> None:
        volume = self.create()
        volume.multiattach = True
        export = self.attach(volume, "h1")
        for host in ("h2", "h1"):
            with self.assertRaisesRegex(VolumeBackendAPIException, "is not shared"):
                self.attach(volume, host, "vm2")
        self.assertTrue(can(export, "write 0 4k"))

    def test_a_revoked_server_is_not_believed_even_by_the_list_of_a_new_authority(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            own, old, new = (Path(folder, name) for name in ("own", "old", "new"))
            shutil.copytree(CREDENTIALS, own)
            shutil.copytree(CLUSTER / "tls/ca", old)
            weir("ca", "revoke", "gateway", "g0", "--ca", str(old), "--yes")
            shutil.copy(old / "ca-crl.pem", own)
            driver = start_driver(weir_credentials=str(own))
            weir("ca", "create", str(new), "--succeeds", str(old))
            weir("ca", "revoke", "api", "a0", "--ca", str(new), "--yes")
            for text in [(new / "ca-crl.pem").read_text(), (old / "ca-crl.pem").read_text(), "damaged"]:
                (own / "ca-crl.pem").write_text(text)
                with self.assertRaisesRegex(VolumeBackendAPIException, "has been revoked"):
                    driver.create_volume(new_volume())
            with self.assertRaisesRegex(VolumeBackendAPIException, "no revocation list"):
                start_driver(weir_credentials=str(own))
