"""A small S3 server in memory, with conditional writes and exact listings. A hook can delay or answer any call."""

import hashlib
import re
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit


class Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def reply(self, status, body=b"", **headers):
        self.send_response(status)
        headers = {
            "Content-Length": len(body),
            "ETag": f'"{hashlib.md5(body).hexdigest()}"',
            "Last-Modified": "Fri, 01 Jan 2027 00:00:00 GMT",
            **headers,
        }
        for name, value in headers.items():
            self.send_header(name, str(value))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def fail(self, status, code):
        self.reply(status, f"<Error><Code>{code}</Code></Error>".encode())

    def serve(self):
        s3, url = self.server, urlsplit(self.path)
        body, query = self.rfile.read(int(self.headers.get("Content-Length", 0))), parse_qs(url.query)
        verb, key = self.command, unquote(url.path).lstrip("/").partition("/")[2]
        if "list-type" in query:
            verb, key = "LIST", query.get("prefix", [""])[0]
        time.sleep(s3.latency)
        s3.calls.append((time.time(), verb, key))
        if error := (503, "ServiceUnavailable") if s3.is_down else s3.hook(verb, key, body):
            return self.fail(*error)
        with s3.lock:
            found, names = (
                s3.objects.get(key),
                verb == "LIST" and {k: len(v) for k, v in s3.objects.items() if k.startswith(key)},
            )
            if verb == "PUT" and (found is None or "If-None-Match" not in self.headers):
                s3.objects[key], found = body, None
            if verb == "DELETE":
                s3.objects.pop(key, None)
        if verb == "LIST":
            folders = sorted({key + k[len(key) :].split("/")[0] + "/" for k in names if "/" in k[len(key) :]})
            parts = [
                f"<Contents><Key>{k}</Key><Size>{n}</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
                for k, n in sorted(names.items())
                if "/" not in k[len(key) :]
            ]
            parts += [f"<CommonPrefixes><Prefix>{it}</Prefix></CommonPrefixes>" for it in folders]
            start = int(query.get("continuation-token", [0])[0])
            end = start + s3.page
            more = f"<IsTruncated>true</IsTruncated><NextContinuationToken>{end}</NextContinuationToken>" * (
                end < len(parts)
            )
            self.reply(200, f"<ListBucketResult>{more}{''.join(parts[start:end])}</ListBucketResult>".encode())
        elif verb == "PUT":
            self.reply(200) if found is None else self.fail(412, "PreconditionFailed")
        elif verb == "DELETE":
            self.reply(204)
        elif found is None:
            self.fail(404, "NoSuchKey")
        elif wanted := re.match(r"bytes=0-(\d+)", self.headers.get("Range", "")):
            part = found[: int(wanted[1]) + 1]
            self.reply(206, part, **{"Content-Range": f"bytes 0-{len(part) - 1}/{len(found)}"}) if part else self.fail(
                416, "InvalidRange"
            )
        else:
            self.reply(200, found)

    do_GET = do_PUT = do_HEAD = do_DELETE = serve


class S3(ThreadingHTTPServer):
    daemon_threads, request_queue_size = True, 512

    def __init__(self, port):
        super().__init__(("127.0.0.1", port), Handler)
        self.port, self.objects, self.calls, self.lock = port, {}, [], threading.RLock()
        self.latency, self.is_down, self.page, self.hook = 0, False, 1000, lambda verb, key, body: None
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        pass

    def plan(self, folder="tallow", more=""):
        """The lines under [archive]."""
        return f'url = "s3://bucket/{folder}"\nendpoint = "http://127.0.0.1:{self.port}"\ncredentials = "s3-credentials"\n{more}\n'

    def snapshot(self):
        with self.lock:
            return dict(self.objects)

    def names(self, part):
        return sorted(name for name in self.snapshot() if part in name and not name.endswith("/"))

    def last(self):
        """The number of the log's last object."""
        return max((int("".join(name.split("/")[-3:])) for name in self.names("/log/")), default=0)
