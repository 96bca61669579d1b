"""Serves ranges of a folder's files over TLS, with no tag and no date. A plain port redirects there, and its number is printed."""

import ssl
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path


class Images(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self) -> None:
        if self.server is plain:
            self.send_response(301)
            self.send_header("Location", f"https://127.0.0.1:{secure.server_port}{self.path}")
            part = b""
        else:
            image = Path(self.path[1:]).read_bytes()
            first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
            part = image[first : last + 1]
            self.send_response(206)
            self.send_header("Content-Range", f"bytes {first}-{first + len(part) - 1}/{len(image)}")
        self.send_header("Content-Length", str(len(part)))
        self.end_headers()
        self.wfile.write(part)


ThreadingHTTPServer.request_queue_size = 128
plain, secure = (ThreadingHTTPServer(("127.0.0.1", 0), Images) for _ in range(2))
context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
context.load_cert_chain("web.pem", "web.key")
secure.socket = context.wrap_socket(secure.socket, server_side=True)
threading.Thread(target=secure.serve_forever, daemon=True).start()
print(plain.server_port, flush=True)
plain.serve_forever()
