"""A mock of STS and S3, on loopback. Only the service account `archive` gets credentials for the bucket."""

import contextlib
import secrets
import time
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit

from control_plane import HOST, ControlPlane

PORT = 9000
ROLE = "arn:aws:iam::123456789012:role/tallow"
# The S3 library renews credentials five minutes before they expire, so these are renewed every three seconds.
LIFE_SECONDS = 303


class Cloud(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, plane: ControlPlane) -> None:
        super().__init__((HOST, PORT), Handler)
        self.plane = plane
        self.objects: dict[str, bytes] = {}
        self.sessions: set[str] = set()
        self.tokens_have_expired = False
        plane.serve_over_tls(self)

    def exchange(self, query: dict[str, str]) -> tuple[int, str]:
        if self.tokens_have_expired:
            return 400, "<ErrorResponse><Error><Code>ExpiredTokenException</Code></Error></ErrorResponse>"
        spec = {"token": query["WebIdentityToken"], "audiences": ["sts.amazonaws.com"]}
        review = self.plane.call("POST", "/apis/authentication.k8s.io/v1/tokenreviews", {"spec": spec})["status"]
        if query["RoleArn"] != ROLE or not review["user"].get("username", "").endswith(":archive"):
            return 403, "<ErrorResponse><Error><Code>AccessDenied</Code></Error></ErrorResponse>"
        session, end = secrets.token_hex(), time.strftime("%FT%TZ", time.gmtime(time.time() + LIFE_SECONDS))
        self.sessions.add(session)
        fields = (
            f"<AccessKeyId>id</AccessKeyId><SecretAccessKey>key</SecretAccessKey><SessionToken>{session}</SessionToken>"
        )
        credentials = f"<Credentials>{fields}<Expiration>{end}</Expiration></Credentials>"
        return (
            200,
            f"<Response><AssumeRoleWithWebIdentityResult>{credentials}</AssumeRoleWithWebIdentityResult></Response>",
        )

    def listing(self, prefix: str) -> str:
        below = {name.removeprefix(prefix).partition("/")[:2] for name in list(self.objects) if name.startswith(prefix)}
        facts = "<Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified>"
        entries = (
            f"<CommonPrefixes><Prefix>{prefix}{name}/</Prefix></CommonPrefixes>"
            if slash
            else f"<Contents><Key>{prefix}{name}</Key>{facts}</Contents>"
            for name, slash in sorted(below, key=lambda entry: entry[::-1])
        )
        return f"<ListBucketResult>{''.join(entries)}</ListBucketResult>"


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Cloud

    def log_message(self, format: str, *args: object) -> None:
        pass

    def handle(self) -> None:
        with contextlib.suppress(OSError):
            super().handle()

    def answer(self, status: int, body: str | bytes, content_range: str = "") -> None:
        body = body.encode() if isinstance(body, str) else body
        self.send_response(status)
        headers = {"Content-Length": len(body), "ETag": '"1"', "Last-Modified": formatdate(usegmt=True)}
        for name, value in (headers | ({"Content-Range": content_range} if content_range else {})).items():
            self.send_header(name, str(value))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def serve(self) -> None:
        url, objects, length = urlsplit(self.path), self.server.objects, int(self.headers.get("Content-Length", 0))
        query, name, body = dict(parse_qsl(url.query)), unquote(url.path)[1:].partition("/")[2], self.rfile.read(length)
        if len(body) < length:
            self.close_connection = True
        elif query.get("Action") == "AssumeRoleWithWebIdentity":
            self.answer(*self.server.exchange(query))
        elif self.headers.get("x-amz-security-token") not in self.server.sessions:
            self.answer(403, "<Error><Code>AccessDenied</Code></Error>")
        elif "list-type" in query:
            self.answer(200, self.server.listing(query.get("prefix", "")))
        elif self.command == "PUT":
            is_new = name not in objects and objects.setdefault(name, body) is body
            self.answer(*((200, "") if is_new else (412, "<Error><Code>PreconditionFailed</Code></Error>")))
        elif self.command == "DELETE":
            objects.pop(name, None)
            self.answer(204, "")
        elif (found := objects.get(name)) is None:
            self.answer(404, "<Error><Code>NoSuchKey</Code></Error>")
        elif wanted := self.headers.get("Range"):
            first, last = map(int, wanted.removeprefix("bytes=").split("-"))
            part = found[first : last + 1]
            self.answer(206 if part else 416, part, f"bytes {first}-{first + len(part) - 1}/{len(found)}")
        else:
            self.answer(200, found)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve  # noqa: N815
