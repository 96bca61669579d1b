"""Bare TCP between the machines: what the network can carry, and how long an echo takes."""

import socket
import socketserver
import time
from concurrent.futures import ThreadPoolExecutor

from fleet import STREAM_PORT

ECHO, SEND, RECEIVE = b"e", b"s", b"r"
CHUNK = bytes(1 << 20)


class Partner(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        wish, buffer = self.request.recv(1), bytearray(len(CHUNK))
        try:
            while wish == SEND:
                self.request.sendall(CHUNK)
            while count := self.request.recv_into(buffer):
                if wish == ECHO:
                    self.request.sendall(buffer[:count])
        except ConnectionError:
            pass


class Server(socketserver.ThreadingTCPServer):
    allow_reuse_address = daemon_threads = True


def serve() -> None:
    Server(("0.0.0.0", STREAM_PORT), Partner).serve_forever()


def connect(host: str, wish: bytes) -> socket.socket:
    stream = socket.create_connection((host, STREAM_PORT), timeout=60)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    stream.sendall(wish)
    return stream


def time_echo(stream: socket.socket) -> float:
    began = time.monotonic()
    stream.sendall(ECHO)
    stream.recv(1)
    return time.monotonic() - began


def flood(hosts: list[str], seconds: float) -> None:
    """Sends to each host and receives from it, as fast as it goes."""
    end = time.monotonic() + seconds

    def one_way(host: str, wish: bytes) -> None:
        buffer = bytearray(len(CHUNK))
        with connect(host, wish) as stream:
            while time.monotonic() < end:
                _ = stream.recv_into(buffer) if wish == SEND else stream.send(CHUNK)

    with ThreadPoolExecutor(2 * len(hosts)) as pool:
        for outcome in [pool.submit(one_way, host, wish) for host in hosts for wish in (SEND, RECEIVE)]:
            outcome.result()
