"""A proxy before a bank, which can lose the reply to a swap."""

from collections.abc import Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass
from http import HTTPStatus
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Event, Thread
from urllib.parse import urlsplit

from bank import PATIENCE_SECONDS, Bank


@dataclass(frozen=True)
class Proxy:
    """Once `losing` is set, the next swap that clears has its connection closed, and that clears `losing`."""

    url: str
    losing: Event


@contextmanager
def running_proxy(bank: Bank) -> Iterator[Proxy]:
    losing = Event()

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            with closing(HTTPConnection(urlsplit(bank.url).netloc, timeout=PATIENCE_SECONDS)) as gateway:
                gateway.request(self.command, self.path, body, dict(self.headers))
                reply = gateway.getresponse()
                answer = reply.read()
            if self.path == "/v1/swap" and reply.status == HTTPStatus.OK and losing.is_set():
                losing.clear()
                return
            self.send_response(reply.status)
            self.send_header("Content-Length", str(len(answer)))
            self.end_headers()
            self.wfile.write(answer)

        def do_POST(self) -> None:
            self.do_GET()

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        Thread(target=server.serve_forever).start()
        try:
            yield Proxy(f"http://127.0.0.1:{server.server_port}", losing)
        finally:
            server.shutdown()
