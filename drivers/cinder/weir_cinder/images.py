"""Copies raw images to and from volumes over NBD, so that the volume service needs neither root nor a kernel driver."""

import subprocess
from pathlib import Path

from .api import WeirError, split_address

NBD_PORT = 10809
# Every gateway's certificate is valid for this name.
GATEWAY_NAME = "gateway.weir"
RECONNECT_SECONDS = 60


def _options(options: dict[str, object]) -> str:
    """QEMU takes two commas for one that is a part of a value."""
    return ",".join(f"{key}={str(value).replace(',', ',,')}" for key, value in options.items())


class Images:
    def __init__(self, gateway_address: str, credentials: Path) -> None:
        self._host, self._port = split_address(gateway_address, NBD_PORT)
        self._credentials = credentials.absolute()

    def write(self, raw_file: Path, export: str) -> None:
        """The image's holes are written too, as zeros, since the volume may have held something else."""
        self._convert("-n", "-W", "-f", "raw", str(raw_file.absolute()), "--target-image-opts", self._opened(export))

    def read(self, export: str, raw_file: Path) -> None:
        """A connection that could write would keep the volume in use if it broke, even after another had taken over."""
        self._convert("--image-opts", self._opened(f"{export}?read-only"), "-O", "raw", str(raw_file.absolute()))

    def _opened(self, export: str) -> str:
        """With `driver=nbd` alone, nothing that a tenant has written is taken for the header of a format."""
        where: dict[str, object] = {"driver": "nbd", "host": self._host, "port": self._port, "export": export}
        how = {"tls-creds": "tls", "tls-hostname": GATEWAY_NAME, "reconnect-delay": RECONNECT_SECONDS}
        return _options(where | how)

    def _convert(self, *arguments: str) -> None:
        tls = "tls-creds-x509," + _options({"id": "tls", "endpoint": "client", "dir": self._credentials})
        done = subprocess.run(["qemu-img", "convert", "--object", tls, *arguments], capture_output=True, text=True)
        if done.returncode != 0:
            raise WeirError(f"cannot copy an image through {self._host}:{self._port}: {done.stderr.strip()}")
