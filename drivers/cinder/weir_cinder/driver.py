"""The class that `volume_driver` names. It only translates between Cinder's objects and the other modules."""

import logging
import time
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

from cinder import exception, interface, objects
from cinder.common import constants
from cinder.image import image_utils
from cinder.volume import configuration, driver, volume_types, volume_utils
from oslo_config import cfg

from .api import Api, Json, WeirError
from .attachments import Attachments
from .backend import Backend, NewVolume
from .images import Images
from .leftovers import Leftovers
from .pools import cell_of, room_of_default_pool, rooms_of_cells
from .records import Record, another_may_need, outlasts_detach
from .settings import Settings

LOG = logging.getLogger(__name__)

# The keys that the driver adds to a connector. See `records`.
TAG, HAS_LEFT = "weir_tag", "weir_has_left"

OPTIONS = [
    cfg.ListOpt("weir_api", default=[], help="The servers of Weir's HTTP API, each as HOST or HOST:PORT."),
    cfg.StrOpt("weir_credentials", default="/etc/cinder/weir", help="The directory from `weir ca issue platform`."),
    cfg.ListOpt("weir_gateways", default=[], help="The gateways that hosts may be given. By default, all that run."),
    cfg.ListOpt("weir_host_addresses", default=[], help="HOST=IP for each address of a host that has several."),
    cfg.StrOpt("weir_nbd_address", default="localhost:10809", help="The gateway through which images are copied."),
    cfg.IntOpt("weir_copies", default=3, min=2, max=3, help="How many copies data gets, unless its type says."),
]
cfg.CONF.register_opts(OPTIONS, group=configuration.SHARED_CONF_GROUP)


@contextmanager
def _translated(busy: Exception | None = None) -> Iterator[None]:
    """Raises `busy` for something that is in use. Cinder then leaves it as it was, and not in a state of error."""
    try:
        yield
    except WeirError as error:
        if busy and error.code == "volume_in_use":
            # Cinder logs only that it is busy.
            LOG.warning("%s", error)
            raise busy from error
        raise exception.VolumeBackendAPIException(data=f"{error} ({error.code})") from error


def _host_of(connector: Json | None) -> str | None:
    return (connector or {}).get("host") or None


def _is_same_back_end(one: str, other: str | None) -> bool:
    return bool(other and volume_utils.extract_host(one) == volume_utils.extract_host(other))


def _is_multiattach(type_id: str) -> bool:
    return bool(volume_utils.is_multiattach_spec(volume_types.get_volume_type_extra_specs(type_id)))


def _record(row: Any) -> Record:
    guest, has_left = row.instance_uuid or row.id, bool((row.connector or {}).get(HAS_LEFT))
    return Record(row.id, guest, _host_of(row.connector), row.attach_status == "reserved", has_left)


def _present_rows(volume: Any) -> Any:
    """One of Cinder's objects has the records of the time when it was sent to this service."""
    if isinstance(volume, objects.Volume):
        return objects.VolumeAttachmentList.get_all_by_volume_id(volume.obj_context, volume.id)
    return volume.volume_attachment


def _present_records(volume: Any) -> list[Record]:
    return [_record(it) for it in _present_rows(volume)]


@contextmanager
def _leaving(volume: Any, connector: Json) -> Iterator[Callable[[], str | None]]:
    """Yields what notes that the connector's guest has left, and names its record if any. A failure takes that back."""
    rows = _present_rows(volume) if isinstance(volume, objects.Volume) and TAG in connector else []
    own = [it for it in rows if (it.connector or {}).get(TAG) == connector[TAG]]

    def note(has_left: bool) -> str | None:
        for row in own:
            row.connector = {**row.connector, HAS_LEFT: has_left}
            row.save()
        return str(own[0].id) if own else None

    try:
        yield partial(note, True)
    except Exception:
        note(False)
        raise


@interface.volumedriver
class WeirDriver(driver.VolumeDriver):
    """Serves Weir's volumes over NVMe/TCP."""

    VERSION = "0.3.1"
    SUPPORTS_ACTIVE_ACTIVE = True

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self.configuration.append_config_values(OPTIONS)

    @classmethod
    def get_driver_options(cls) -> list[Any]:
        return [*OPTIONS, *cls._get_oslo_driver_opts("reserved_percentage", "max_over_subscription_ratio")]

    @_translated()
    def do_setup(self, context: Any) -> None:
        options, credentials = self.configuration, Path(self.configuration.weir_credentials)
        api = Api(options.weir_api, credentials)
        self._attachments = Attachments(api, options.weir_gateways, options.weir_host_addresses)
        self._leftovers = Leftovers(self._attachments)
        self._backend = Backend(api, self._attachments)
        self._images = Images(options.weir_nbd_address, credentials)

    def check_for_setup_error(self) -> None:
        self._update_volume_stats()

    @_translated()
    def _update_volume_stats(self) -> None:
        options = self.configuration
        capacity = self._backend.capacity()
        abilities = {
            "volume_backend_name": options.safe_get("volume_backend_name") or "weir",
            "vendor_name": "Weir",
            "driver_version": self.VERSION,
            "storage_protocol": constants.NVMEOF_TCP,
            "reserved_percentage": options.safe_get("reserved_percentage"),
            "max_over_subscription_ratio": options.safe_get("max_over_subscription_ratio"),
            "thin_provisioning_support": True,
            "thick_provisioning_support": False,
            "compression": True,
            "multiattach": True,
            "online_extend_support": True,
            "QoS_support": True,
            # With this, Cinder would skip zeros even where it copies a snapshot onto a volume that has been used.
            "sparse_copy_volume": False,
            "shared_targets": False,
        }
        default = room_of_default_pool(capacity, options.weir_copies)
        cells = rooms_of_cells(capacity, options.weir_copies)
        rooms = {abilities["volume_backend_name"]: default} | cells
        pools = [abilities | room | {"pool_name": name} for name, room in rooms.items()]
        self._stats: Json = abilities | default | ({"pools": pools} if cells else {})
        # This is the only call that Cinder makes regularly.
        self._leftovers.end_some()

    def _settings_of(self, type_id: str) -> Settings:
        qos = volume_types.get_volume_type_qos_specs(type_id)["qos_specs"]
        limits = qos["specs"] if qos and qos["consumer"] != "front-end" else {}
        extra_specs = volume_types.get_volume_type_extra_specs(type_id)
        return Settings.of_type(extra_specs, limits, self.configuration.weir_copies)

    @_translated()
    def _create(self, volume: Any, source: str | None) -> Json | None:
        """The copy that a retype makes has the new type and the old volume's flag, which the result corrects."""
        settings, multiattach = self._settings_of(volume.volume_type_id), _is_multiattach(volume.volume_type_id)
        new = NewVolume(volume.name, volume.size, volume.project_id, multiattach, settings, cell_of(volume.host))
        self._backend.create(new, source)
        return None if multiattach == bool(volume.multiattach) else {"multiattach": multiattach}

    def create_volume(self, volume: Any) -> Json | None:
        return self._create(volume, None)

    def create_volume_from_snapshot(self, volume: Any, snapshot: Any) -> Json | None:
        return self._create(volume, f"{snapshot.volume_name}@{snapshot.name}")

    def create_cloned_volume(self, volume: Any, src_vref: Any) -> Json | None:
        return self._create(volume, src_vref["name"])

    def delete_volume(self, volume: Any) -> None:
        with _translated(busy=exception.VolumeIsBusy(volume_name=volume.name)):
            self._backend.delete(volume.name)

    @_translated()
    def extend_volume(self, volume: Any, new_size: int) -> None:
        self._backend.grow(volume.name, new_size)

    @_translated()
    def retype(self, context: Any, volume: Any, new_type: Any, diff: Any, host: Any) -> bool:
        is_own_cluster = host.get("cluster_name") and _is_same_back_end(host["cluster_name"], volume.cluster_name)
        if not is_own_cluster and not _is_same_back_end(host["host"], volume.host):
            return False
        multiattach, settings = _is_multiattach(new_type["id"]), self._settings_of(new_type["id"])
        return self._backend.retype(volume.name, multiattach, settings, cell_of(host["host"]))

    @_translated()
    def accept_transfer(self, context: Any, volume: Any, new_user: str, new_project: str) -> None:
        self._backend.give_to(volume.name, new_project)

    @_translated()
    def create_snapshot(self, snapshot: Any) -> None:
        self._backend.take_snapshot(snapshot.volume_name, snapshot.name)

    def delete_snapshot(self, snapshot: Any) -> None:
        with _translated(busy=exception.SnapshotIsBusy(snapshot_name=snapshot.name)):
            self._backend.delete_snapshot(snapshot.volume_name, snapshot.name)

    @_translated()
    def revert_to_snapshot(self, context: Any, volume: Any, snapshot: Any) -> None:
        self._backend.revert(volume.name, snapshot.name, volume.size)

    def snapshot_revert_use_temp_snapshot(self) -> bool:
        """A rollback is one step, so there is nothing to fall back on."""
        return False

    @_translated()
    def copy_image_to_volume(
        self, context: Any, volume: Any, image_service: Any, image_id: str, disable_sparse: bool = False
    ) -> None:
        with image_utils.temporary_file() as raw:
            block = self.configuration.volume_dd_blocksize
            image_utils.fetch_to_raw(context, image_service, image_id, raw, block, size=volume.size, run_as_root=False)
            if not any(it.host for it in _present_records(volume)):
                self._backend.release(volume.name)
            with self._backend.writing(volume.name, self._images.gateway()) as export:
                self._images.write(Path(raw), export)

    @_translated()
    def copy_volume_to_image(self, context: Any, volume: Any, image_service: Any, image_meta: Json) -> None:
        with image_utils.temporary_file() as raw:
            self._images.read(self._backend.export_of(volume.name), Path(raw))
            volume_utils.upload_volume(context, image_service, image_meta, raw, volume, run_as_root=False)

    def validate_connector(self, connector: Json) -> None:
        if _host_of(connector) is None:
            raise exception.InvalidConnectorException(missing="host")

    @_translated()
    def initialize_connection(self, volume: Any, connector: Json, **_: Any) -> Json:
        self.validate_connector(connector)
        host, records = connector["host"], partial(_present_records, volume)
        connector.update({TAG: str(uuid.uuid4()), HAS_LEFT: False})
        self._leftovers.forget(volume.name, host)
        try:
            identity = {"nqn": connector.get("nqn") or None, "id": connector.get("nvme_hostid") or None}
            data = self._attachments.attach(volume.name, host, identity, records)
            return {"driver_volume_type": "nvmeof", "data": data}
        except WeirError:
            self._leftovers.suspect(volume.name, host, records)
            raise

    @_translated()
    def terminate_connection(self, volume: Any, connector: Json | None, **_: Any) -> bool:
        """Returns whether another guest on that host may still use the connection. No connector means all hosts."""
        sent, records = [_record(it) for it in volume.volume_attachment], partial(_present_records, volume)
        if not connector:
            self._attachments.detach_all(volume.name, sent, records)
            return False
        self.validate_connector(connector)
        host, began = connector["host"], time.monotonic()
        with _leaving(volume, connector) as note:

            def is_needed() -> bool:
                # A service that is killed cannot take the note back, so that comes only once Weir has answered.
                own = note()
                return outlasts_detach(host, own, records, began) if own else another_may_need(host, sent, records())

            if self._attachments.detach(volume.name, host, is_needed):
                return False
        self._leftovers.watch_after_detach(volume.name, host, sent, records)
        return True

    def create_export(self, context: Any, volume: Any, connector: Json) -> None:
        """An attachment is its own export, and Weir keeps it through any restart."""

    def ensure_export(self, context: Any, volume: Any) -> None:
        """See `create_export`."""

    def remove_export(self, context: Any, volume: Any) -> None:
        """See `create_export`."""
