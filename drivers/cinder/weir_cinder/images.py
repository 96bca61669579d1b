"""Copies raw images to and from volumes over NBD, so that the volume service needs neither root nor a kernel driver."""

import socket
import struct
import subprocess
from pathlib import Path

from .api import ANSWER_SECONDS, Json, WeirError, split_address, tls_context

NBD_PORT = 10809
# Every gateway's certificate is valid for this name.
GATEWAY_NAME = "gateway.weir"
GATEWAY_URI = "weir://gateway/"
RECONNECT_SECONDS = 60
# These are from NBD's handshake.
GREETING_BYTES, REPLY_BYTES = 18, 20
FIXED_NEWSTYLE, OPTION_ABORT, OPTION_STARTTLS = 1, 2, 5


def _nbd_option(number: int) -> bytes:
    return struct.pack(">8sII", b"IHAVEOPT", number, 0)


def _options(options: dict[str, object]) -> str:
    """QEMU takes two commas for one that is a part of a value."""
    return ",".join(f"{key}={str(value).replace(',', ',,')}" for key, value in options.items())


class Images:
    def __init__(self, gateway_address: str, credentials: Path) -> None:
        self._host, self._port = split_address(gateway_address, NBD_PORT)
        self._credentials = credentials.absolute()

    def gateway(self) -> str:
        """Returns the name of the gateway at that address, which its certificate has."""
        try:
            with socket.create_connection((self._host, self._port), ANSWER_SECONDS) as plain:
                with plain.makefile("rb") as answers:
                    answers.read(GREETING_BYTES)
                    plain.sendall(struct.pack(">I", FIXED_NEWSTYLE) + _nbd_option(OPTION_STARTTLS))
                    answers.read(REPLY_BYTES)
                with tls_context(self._credentials).wrap_socket(plain, server_hostname=GATEWAY_NAME) as secured:
                    certificate: Json = secured.getpeercert() or {}
                    secured.sendall(_nbd_option(OPTION_ABORT))
        except OSError as error:
            raise WeirError(f"cannot copy an image through {self._host}:{self._port}: {error}") from error
        for _, name in certificate["subjectAltName"]:
            if name.startswith(GATEWAY_URI):
                return str(name.removeprefix(GATEWAY_URI))
        raise WeirError(f"the certificate of {self._host}:{self._port} names no gateway")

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
