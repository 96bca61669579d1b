"""A client of Weir's HTTP API. It repeats a request at each server in turn, which the guards of `volume` make safe.

Each change has the tag of the last answer, so that Weir refuses it if it arrives after a later one.
"""

import hashlib
import http.client
import json
import logging
import re
import socket
import ssl
import time
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from urllib.parse import quote, urlencode, urlsplit

from .revocations import revoked_serials

Json = dict[str, Any]

LOG = logging.getLogger(__name__)

USUAL_PORT = 7443
# Only a server of the API has a certificate for this name, whatever else runs on its machine.
SERVER_NAME = "api.weir"
CONNECT_SECONDS = 5.0
# This outlasts a failover, and the wait for a dead gateway's lease.
ANSWER_SECONDS = 40.0
PAUSE_SECONDS = 0.2
NEEDS_NEWER_TAG = ("precondition_required", "precondition_failed")


class WeirError(Exception):
    """A refusal with one of Weir's codes, or a failure with the code `failed`."""

    def __init__(self, message: str, code: str = "failed") -> None:
        super().__init__(message)
        self.code = code


@contextmanager
def unless(*codes: str) -> Iterator[None]:
    """Leaves the block quietly at a refusal with one of these codes."""
    try:
        yield
    except WeirError as error:
        if error.code not in codes:
            raise


def plain_name(text: str) -> str:
    """Returns a name that Weir takes for a tenant, a hypervisor or a key. Different texts get different names."""
    if re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}", text):
        return text
    return hashlib.sha256(text.encode(errors="surrogatepass")).hexdigest()


def split_address(address: str, usual_port: int) -> tuple[str, int]:
    """Splits `HOST`, `HOST:PORT` or `[IPV6]:PORT`."""
    try:
        parts = urlsplit("//" + address.strip())
        if parts.hostname and not parts.path:
            return parts.hostname, parts.port or usual_port
    except ValueError:
        pass
    raise WeirError(f"{address!r} is not an address: give HOST or HOST:PORT")


def tls_context(directory: Path) -> ssl.SSLContext:
    """Call this for each connection, so that renewed credentials need no restart."""
    try:
        context = ssl.create_default_context(cafile=directory / "ca-cert.pem")
        context.load_cert_chain(directory / "client-cert.pem", directory / "client-key.pem")
    except OSError as error:
        raise WeirError(f"cannot use the credentials in {directory}: {error}") from error
    return context


class Api:
    def __init__(self, addresses: Sequence[str], credentials: Path, patience_seconds: float = 50) -> None:
        if not addresses:
            raise WeirError("no server of Weir's API is named")
        self._servers = [split_address(address, USUAL_PORT) for address in addresses]
        self._credentials = credentials
        self._patience_seconds = patience_seconds
        self._preferred = 0
        self._tag: str | None = None
        self._revoked: set[int] | None = None

    def call(
        self,
        method: str,
        *path: str,
        body: Json | None = None,
        query: Mapping[str, object] | None = None,
        wait_out: Collection[str] = (),
        wait_seconds: float = 0,
    ) -> Json:
        """Repeats the request while Weir says so, and for `wait_seconds` while it has one of the codes `wait_out`."""
        target = "/v1/" + "/".join(quote(part, safe="") for part in path) + ("?" + urlencode(query) if query else "")
        began = time.monotonic()
        server, tries, distrusting = self._preferred, 0, set[int]()
        while True:
            host, port = self._servers[server]
            patience = self._patience_seconds
            try:
                answer = self._send(host, port, method, target, body, None if method == "GET" else self._tag)
            except (OSError, http.client.HTTPException, ValueError) as error:
                failure = WeirError(f"Weir's API at {host}:{port} gave no answer: {error}", "no_answer")
                if isinstance(error, ssl.SSLError) and not isinstance(error, ssl.SSLEOFError):
                    distrusting.add(server)
                if len(distrusting) == len(self._servers):
                    message = f"Weir's API and the credentials in {self._credentials} do not fit: {error}"
                    raise WeirError(message, "rejected") from error
            else:
                if "error" not in answer:
                    self._preferred = server
                    return answer
                refusal = answer["error"]
                failure = WeirError(refusal["message"], refusal["code"])
                if failure.code in NEEDS_NEWER_TAG and time.monotonic() - began < patience:
                    continue
                if failure.code in wait_out:
                    patience = wait_seconds
                # With `rejected`, it is that server which the cluster does not accept.
                elif not refusal["retry"] and failure.code != "rejected":
                    raise failure
            server, tries = (server + 1) % len(self._servers), tries + 1
            if time.monotonic() - began >= patience and tries >= len(self._servers):
                raise failure
            if tries >= len(self._servers):
                time.sleep(PAUSE_SECONDS)

    def _read_revocations(self) -> set[int]:
        """As in Weir's own roles, a list that is older, damaged or gone takes back no revocation."""
        file = self._credentials / "ca-crl.pem"
        try:
            self._revoked = revoked_serials(file.read_text()) | (self._revoked or set())
        except FileNotFoundError:
            pass
        except (OSError, ValueError) as error:
            if self._revoked is None:
                raise WeirError(f"cannot use {file}: {error}") from error
            LOG.warning("cannot use %s, so the revocations stay as they were: %s", file, error)
        return self._revoked or set()

    def _send(self, host: str, port: int, method: str, target: str, body: Json | None, tag: str | None) -> Json:
        context, revoked = tls_context(self._credentials), self._read_revocations()
        with (
            socket.create_connection((host, port), CONNECT_SECONDS) as plain,
            context.wrap_socket(plain, server_hostname=SERVER_NAME) as secured,
        ):
            certificate: Json = secured.getpeercert() or {}
            if int(certificate["serialNumber"], 16) in revoked:
                raise ssl.SSLCertVerificationError(ssl.SSL_ERROR_SSL, "the server's certificate has been revoked")
            secured.settimeout(ANSWER_SECONDS)
            secured.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection = http.client.HTTPConnection(host, port)
            connection.sock = secured
            text = None if body is None else json.dumps(body)
            headers = {"Content-Type": "application/json"} | ({"If-Match": tag} if tag else {})
            connection.request(method, target, text, headers)
            response = connection.getresponse()
            self._tag = response.getheader("ETag", self._tag)
            answer: Json = {} if response.status == http.client.NO_CONTENT else json.load(response)
            return answer
