"""Calls that overlap, requests that arrive late, and gateways that are silent."""

import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from http.client import HTTPConnection
from typing import Any
from unittest.mock import patch

import stand_ins
from stand_ins import VolumeBackendAPIException, VolumeIsBusy
from support import (
    BACK_END,
    PROCESSES,
    DriverCase,
    Send,
    can,
    intercepted,
    new_volume,
    qemu_io,
    reserve,
    start_driver,
    weir,
)
from weir_cinder.api import ANSWER_SECONDS, Json, WeirError
from weir_cinder.driver import HAS_LEFT


def copies_of_requests(call: Callable[[], object]) -> list[Send]:
    """Makes the call, and returns what paused servers might still hold of it."""
    held = []

    def handle(_method: str, _target: str, send: Send) -> Json:
        held.append(send)
        return send()

    with intercepted(handle):
        call()
    return held


def deliver(requests: list[Send]) -> None:
    for send in requests:
        send()


class RaceTest(DriverCase):
    def given_up(self, part: str, call: Callable[[], object]) -> list[Send]:
        """Fails the call at the request that has this part in its target, and returns that unsent."""
        held = []

        def handle(_method: str, target: str, send: Send) -> Json:
            if part not in target:
                return send()
            held.append(send)
            raise WeirError("no server has answered", "no_answer")

        with intercepted(handle), self.assertRaisesRegex(VolumeBackendAPIException, "no_answer"):
            call()
        return held

    def test_a_late_detach_leaves_the_next_attachment(self) -> None:
        volume = self.create()
        self.attach(volume, "h1")
        late = copies_of_requests(lambda: self.detach(volume, "h1"))
        export = self.attach(volume, "h1")
        deliver(late)
        self.assertTrue(can(export, "write 0 4k"))

    def test_a_detach_that_was_given_up_leaves_an_attachment_that_has_been_given_again(self) -> None:
        volume = self.create()
        self.attach(volume, "h1")
        late = self.given_up("/attachments/h1", lambda: self.detach(volume, "h1"))
        export = self.attach(volume, "h1")
        deliver(late)
        self.assertTrue(can(export, "write 0 4k"))

    def test_a_revert_and_a_deletion_that_were_given_up_leave_later_writes(self) -> None:
        volume = self.create()
        snapshot = self.snapshot(volume)
        late = self.given_up("/rollback", lambda: self.driver.revert_to_snapshot(None, volume, snapshot))
        late += self.given_up("with_snapshots", lambda: self.driver.delete_volume(volume))
        self.assertTrue(can(self.attach(volume, "h1"), "write -P 1 0 4k"))
        self.detach(volume, "h1")
        deliver(late)
        self.assertTrue(can(volume.name, "read -P 1 0 4k"))

    def test_late_requests_leave_later_settings_and_snapshots(self) -> None:
        volume = self.create()
        snapshot = self.snapshot(volume)
        late = copies_of_requests(lambda: self.driver.delete_snapshot(snapshot))
        self.driver.create_snapshot(snapshot)
        late += copies_of_requests(lambda: self.driver.accept_transfer(None, volume, "user", "second"))
        self.driver.accept_transfer(None, volume, "user", "third")
        late += self.given_up("/policy", lambda: self.driver.retype(None, volume, {"id": "cheap"}, None, BACK_END))
        self.driver.retype(None, volume, {"id": "plain"}, None, BACK_END)
        deliver(late)
        shown = weir("volume", "show", volume.name)
        self.assertEqual((shown["snapshots"], shown["tenant"], shown["copies"]), (1, "third", 3))

    def test_a_late_request_does_not_take_a_deleted_snapshot_again(self) -> None:
        volume, taken = self.create(), []
        late = copies_of_requests(lambda: taken.append(self.snapshot(volume)))
        self.driver.delete_snapshot(taken[0])
        deliver(late)
        self.assertEqual(weir("volume", "show", volume.name)["snapshots"], 0)

    def test_a_creation_that_was_given_up_does_not_land_after_a_deletion_that_found_nothing(self) -> None:
        self.create()
        volume = new_volume()
        (late,) = self.given_up(volume.name, lambda: self.driver.create_volume(volume))
        self.driver.delete_volume(volume)
        self.assertEqual(late()["error"]["code"], "precondition_failed")
        self.assertFalse(can(volume.name, "read 0 4k"))

    def test_a_late_request_does_not_create_a_deleted_volume_again(self) -> None:
        """The network holds the first try up, and the server never learns that the driver has given it up at once."""
        self.create()
        is_held, may_arrive, request = threading.Event(), threading.Event(), HTTPConnection.request

        def hold(*arguments: Any) -> None:
            is_held.set()
            may_arrive.wait(2 * ANSWER_SECONDS)
            request(*arguments)

        def handle(_method: str, _target: str, send: Send) -> Json:
            if is_held.is_set():
                return send()
            with patch.object(HTTPConnection, "request", hold):
                late.append(network.submit(send))
                is_held.wait(ANSWER_SECONDS)
            raise TimeoutError

        late: list[Future[Json]] = []
        with ThreadPoolExecutor() as network:
            with intercepted(handle):
                volume = self.create()
            self.driver.delete_volume(volume)
            may_arrive.set()
            self.assertEqual(late[0].result()["error"]["code"], "precondition_failed")
        self.assertFalse(can(volume.name, "read 0 4k"))

    def test_a_forced_detach_that_is_held_up_spares_a_guest_that_has_come_since(self) -> None:
        volume, exports, awaited = self.create("shared"), [], {"DELETE"}
        old = self.attach(volume, "h1")

        def handle(method: str, _target: str, send: Send) -> Json:
            if method in awaited:
                awaited.clear()
                exports.append(self.attach(volume, "h2", "vm2"))
            return send()

        with intercepted(handle):
            self.driver.terminate_connection(volume, None)
        self.assertEqual([can(it, "write 0 4k") for it in (old, *exports)], [False, True])

    def test_a_guest_does_not_move_onto_an_attachment_that_its_own_write_ends(self) -> None:
        for has_record in (False, True):
            with self.subTest(has_record=has_record):
                volume = self.create()
                self.attach(volume, "h2")
                if not has_record:
                    volume.volume_attachment.clear()
                source, target = self.attach(volume, "h3"), self.attach(volume, "h2")
                self.assertTrue(can(source, "write 0 4k"))
                self.detach(volume, "h3")
                self.assertTrue(can(target, "write 0 4k"))

    def test_a_guest_that_arrives_at_any_point_of_its_neighbour_s_detach_keeps_its_disk(self) -> None:
        for method in ("GET", "DELETE"):
            for is_saved in (False, True):
                with self.subTest(before=method, is_saved=is_saved):
                    self.arrive_during_detach(method, is_saved)

    def arrive_during_detach(self, before: str, is_saved: bool) -> None:
        volume, exports, awaited = self.create("shared"), [], {before}
        self.attach(volume, "h1")
        stand_ins.RECORDS[volume.name] = records = volume.volume_attachment
        sent = stand_ins.Volume(id=volume.name, name=volume.name, obj_context=None, volume_attachment=list(records))

        def handle(method: str, _target: str, send: Send) -> Json:
            if method in awaited:
                awaited.clear()
                exports.append(self.attach(volume, "h1", "vm2"))
                if not is_saved:
                    records[-1].connector, records[-1].attach_status = None, "reserved"
            return send()

        other_service = start_driver()
        with intercepted(handle):
            other_service.terminate_connection(sent, {"host": "h1"})
        self.assertTrue(can(exports[0], "write 0 4k"))

    def test_a_guest_s_own_reservation_does_not_keep_its_old_host_attached(self) -> None:
        volume = self.create("shared")
        export = self.attach(volume, "h1")
        reserve(volume, "vm1")
        self.assertFalse(self.detach(volume, "h1") or can(export, "write 0 4k"))

    def test_what_two_detaches_leave_to_each_other_is_ended_at_the_next_report_or_by_a_revert(self) -> None:
        volume = self.create("shared")
        revert = partial(start_driver().revert_to_snapshot, None, volume, self.snapshot(volume))
        for end in (self.driver._update_volume_stats, revert):
            export, _ = (self.attach(volume, "h1", guest) for guest in ("vm1", "vm2"))
            for _nth in range(2):
                self.driver.terminate_connection(volume, {"host": "h1"})
            self.driver._update_volume_stats()
            self.assertTrue(can(export, "write 0 4k"))
            volume.volume_attachment.clear()
            end()
            self.assertFalse(can(export, "write 0 4k"))

    def test_a_host_that_stays_connected_after_two_detaches_at_once_is_fenced_without_a_report(self) -> None:
        """Nova then leaves the host connected, since each guest seems to share the connection with the other."""
        volume = self.create("shared")
        export, _ = (self.attach(volume, "h1", guest) for guest in ("vm1", "vm2"))
        self.connect_guest(export)
        for _nth in range(2):
            self.driver.terminate_connection(volume, {"host": "h1"})
        volume.volume_attachment.clear()
        deadline = time.monotonic() + 30
        while can(export, "write 0 4k"):
            self.assertLess(time.monotonic(), deadline)

    def test_a_guest_that_arrived_during_another_s_detach_keeps_its_disk_when_its_record_is_reset(self) -> None:
        volume = self.create("shared")
        export, _ = (self.attach(volume, "h1", guest) for guest in ("vm1", "vm2"))
        self.connect_guest(export)
        arriving = volume.volume_attachment[-1]
        arriving.connector, arriving.attach_status = None, "reserved"
        self.driver.terminate_connection(volume, {"host": "h1"})
        volume.volume_attachment.clear()
        time.sleep(5)
        self.assertTrue(can(export, "write 0 4k"))

    def shared_by_two_guests(self) -> tuple[stand_ins.Volume, str, list[Json]]:
        """Saves each connector as the driver has left it, as Cinder does. Returns those, and the host's export."""
        volume = stand_ins.Volume(**vars(self.create("shared")), id=self.id(), obj_context=None)
        stand_ins.RECORDS[volume.id] = volume.volume_attachment
        for guest in ("vm1", "vm2"):
            record, connector = reserve(volume, guest), {"host": "h1"}
            nqn = self.driver.initialize_connection(volume, connector)["data"]["target_nqn"]
            record.connector, record.attach_status, record.save = connector, "attached", lambda: None
        return volume, f"{volume.name}/{nqn.rpartition(':')[2]}", [it.connector for it in volume.volume_attachment]

    def test_a_host_is_fenced_before_the_second_of_two_detaches_at_once_returns(self) -> None:
        volume, export, (first, second) = self.shared_by_two_guests()
        self.connect_guest(export)
        for _repeat in range(2):
            self.assertTrue(self.driver.terminate_connection(volume, first))
        self.assertTrue(can(export, "write 0 4k"))
        # Cinder drops the first record only once the second detach is under way.
        volume.volume_attachment[1].save = threading.Timer(0.1, volume.volume_attachment.pop, [0]).start
        self.assertFalse(start_driver().terminate_connection(volume, second))
        self.assertFalse(can(export, "write 0 4k"))

    def test_of_two_detaches_that_wait_for_each_other_one_fences_the_host(self) -> None:
        volume, export, connectors = self.shared_by_two_guests()
        self.connect_guest(export)
        for connector in connectors:
            connector[HAS_LEFT] = True

        def detach(driver: Any, record: Any) -> None:
            driver.terminate_connection(volume, record.connector)
            volume.volume_attachment.remove(record)

        with ThreadPoolExecutor() as pool:
            list(pool.map(detach, [self.driver, start_driver()], list(volume.volume_attachment)))
        self.assertFalse(can(export, "write 0 4k"))

    def test_a_guest_whose_service_dies_as_its_detach_ends_keeps_its_disk_when_its_neighbour_leaves(self) -> None:
        volume, export, (first, second) = self.shared_by_two_guests()
        self.assertTrue(self.driver.terminate_connection(volume, first))
        self.assertTrue(start_driver().terminate_connection(volume, second))
        volume.volume_attachment.pop()
        self.assertTrue(can(export, "write 0 4k"))
        self.assertFalse(start_driver().terminate_connection(volume, first))
        self.assertFalse(can(export, "write 0 4k"))

    def test_a_guest_whose_detach_has_failed_keeps_its_disk_when_its_neighbour_leaves(self) -> None:
        volume, export, (first, second) = self.shared_by_two_guests()
        self.given_up("/volumes/", lambda: self.driver.terminate_connection(volume, first))
        self.assertTrue(self.driver.terminate_connection(volume, second))
        self.assertTrue(can(export, "write 0 4k"))

    def test_a_guest_whose_service_dies_while_its_detach_waits_for_weir_keeps_its_disk(self) -> None:
        volume, export, (first, second) = self.shared_by_two_guests()
        with intercepted(lambda *_: sys.exit()), self.assertRaises(SystemExit):
            self.driver.terminate_connection(volume, first)
        self.assertTrue(start_driver().terminate_connection(volume, second))
        self.assertTrue(can(export, "write 0 4k"))

    def test_an_attach_that_was_given_up_is_called_off_at_the_next_report(self) -> None:
        volume = self.create()
        late = self.given_up("/attachments/h1", lambda: self.attach(volume, "h1"))
        volume.volume_attachment.clear()
        self.driver._update_volume_stats()
        deliver(late)
        self.assertIsNone(weir("volume", "show", volume.name)["attachment"])

    def test_a_host_gets_two_paths_although_gateways_come_and_go_as_they_are_chosen(self) -> None:
        volume, lists = self.create(), [["g0"], ["g0", "stopped"], []]

        def handle(_method: str, target: str, send: Send) -> Json:
            return {"running": lists.pop()} if target.endswith("/gateways") and lists else send()

        with intercepted(handle):
            self.assertEqual(len(self.driver.initialize_connection(volume, {"host": "h1"})["data"]["portals"]), 2)

    def connect_guest(self, export: str) -> None:
        guest = self.enterContext(subprocess.Popen(qemu_io(export), stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        assert guest.stdout and guest.stdout.read(1), "its prompt comes once it has connected"

    def test_a_migration_s_source_that_asks_again_keeps_its_attachment(self) -> None:
        volume = self.create()
        source, _ = self.attach(volume, "h1"), self.attach(volume, "h2")
        self.driver.initialize_connection(volume, {"host": "h1"})
        self.connect_guest(source)
        volume.volume_attachment.clear()
        self.driver.initialize_connection(volume, {"host": "h1"})
        self.assertTrue(can(source, "write 0 4k"))

    def test_a_deletion_spares_a_guest_that_is_between_connections(self) -> None:
        volume = self.create()
        export = self.attach(volume, "h1")
        with subprocess.Popen(qemu_io(export), stdin=subprocess.PIPE, stdout=subprocess.PIPE) as guest:
            assert guest.stdout and guest.stdout.read(1), "its prompt comes once it has connected"
            guest.kill()
        with self.assertRaises(VolumeIsBusy):
            self.driver.delete_volume(volume)
        self.assertTrue(can(export, "write 0 4k"))

    def test_a_deletion_spares_a_guest_that_comes_at_the_last_moment_to_a_gateway_that_falls_silent(self) -> None:
        volume = self.create()
        export = self.attach(volume, "h1")
        refusals: list[str] = []

        def handle(method: str, target: str, send: Send) -> Json:
            if refusals or method != "DELETE" or not target.partition("?")[0].endswith(("/attachments", "/h1")):
                return send()
            self.connect_guest(export)
            os.kill(PROCESSES["g0"]["pid"], signal.SIGSTOP)
            try:
                refusals.append(send()["error"]["code"])
            finally:
                os.kill(PROCESSES["g0"]["pid"], signal.SIGCONT)
            self.assertIn(refusals[0], ("gateway_silent", "volume_in_use"))
            self.assertTrue(can(export, "read 0 4k"))
            self.connect_guest(export)
            return send()

        with intercepted(handle), self.assertRaises(VolumeIsBusy):
            self.driver.delete_volume(volume)
        self.assertTrue(can(export, "write 0 4k"))
