"""Stands in for the few parts of Cinder that the driver imports, so that the tests need no OpenStack."""

import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from types import SimpleNamespace
from typing import Any


class CinderError(Exception):
    def __init__(self, **details: str) -> None:
        super().__init__(str(details))


class VolumeBackendAPIException(CinderError):
    pass


class VolumeIsBusy(CinderError):
    pass


class SnapshotIsBusy(CinderError):
    pass


class InvalidConnectorException(CinderError):
    pass


class Configuration(SimpleNamespace):
    def append_config_values(self, options: list[SimpleNamespace]) -> None:
        for option in options:
            vars(self).setdefault(option.name, option.default)

    def safe_get(self, name: str) -> Any:
        return getattr(self, name, None)


class VolumeDriver:
    def __init__(self, configuration: Configuration) -> None:
        self.configuration = configuration


class Volume(SimpleNamespace):
    """A volume as it was sent to the volume service. Its present records are in `RECORDS`, under its `id`."""


RECORDS: dict[str, list[SimpleNamespace]] = {}

# The extra specs and the QoS specs of each volume type. An image's identifier is the path of its file.
TYPES: dict[str, tuple[dict[str, str], dict[str, Any] | None]] = {}


@contextmanager
def _temporary_file() -> Iterator[str]:
    with tempfile.NamedTemporaryFile() as file:
        yield file.name


def _copy(source: str, target: str) -> None:
    subprocess.run(["cp", "--sparse=always", source, target], check=True)


def _option(name: str, default: object, **_: object) -> SimpleNamespace:
    return SimpleNamespace(name=name, default=default)


def install() -> None:
    errors = (VolumeBackendAPIException, VolumeIsBusy, SnapshotIsBusy, InvalidConnectorException)
    modules: dict[str, Any] = {
        "cinder": SimpleNamespace(
            exception=SimpleNamespace(**{error.__name__: error for error in errors}),
            interface=SimpleNamespace(volumedriver=lambda driver: driver),
            objects=SimpleNamespace(
                Volume=Volume,
                VolumeAttachmentList=SimpleNamespace(get_all_by_volume_id=lambda _context, it: list(RECORDS[it])),
            ),
        ),
        "cinder.common": SimpleNamespace(constants=SimpleNamespace(NVMEOF_TCP="NVMe-TCP")),
        "cinder.image": SimpleNamespace(
            image_utils=SimpleNamespace(
                temporary_file=_temporary_file,
                fetch_to_raw=lambda _context, _service, image, raw, *_, **__: _copy(image, raw),
            )
        ),
        "cinder.volume": SimpleNamespace(
            configuration=SimpleNamespace(SHARED_CONF_GROUP="backend_defaults"),
            driver=SimpleNamespace(VolumeDriver=VolumeDriver),
            volume_types=SimpleNamespace(
                get_volume_type_extra_specs=lambda name: TYPES[name][0],
                get_volume_type_qos_specs=lambda name: {"qos_specs": TYPES[name][1]},
            ),
            volume_utils=SimpleNamespace(
                extract_host=lambda host: host.partition("#")[0],
                is_multiattach_spec=lambda specs: specs.get("multiattach") == "<is> True",
                upload_volume=lambda _context, _service, image, raw, *_, **__: _copy(raw, image["id"]),
            ),
        ),
        "oslo_config": SimpleNamespace(
            cfg=SimpleNamespace(
                ListOpt=_option,
                StrOpt=_option,
                IntOpt=_option,
                CONF=SimpleNamespace(register_opts=lambda *_, **__: None),
            )
        ),
    }
    sys.modules.update(modules)
