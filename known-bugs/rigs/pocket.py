"""What the pocket-N scripts share: a trial bank, wallets, a proxy with a hook, a payee, and the verdict."""

import base64
import contextlib
import http.client
import http.server
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import namedtuple
from pathlib import Path

import cbor2

TALLOW = os.path.abspath(os.environ.get("TALLOW", "target/release/tallow"))
PORT = int(os.environ.get("PORT", 7400))
CONTROL = "--control" in sys.argv
CLEAN_UP = contextlib.ExitStack()
ENV = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
SPARE_PORTS = iter(range(PORT + 80, PORT + 100))
DOWN = 502, b"<h1>Bad Gateway</h1>"
Run = namedtuple("Run", "status out err")


def need(condition, what):
    if not condition:
        raise RuntimeError(what)


def tallow(*words, quiet=False, before=(), **options):
    words = [*map(str, words)]
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "input": "", "env": ENV, **options}
    done = subprocess.run([*before, TALLOW, *words], text=True, errors="replace", timeout=100, **options)
    run = Run(done.returncode, (done.stdout or "").strip(), (done.stderr or "").strip())
    if not quiet:
        print(
            "$",
            *(word[:28] for word in words),
            "->",
            run.status,
            ascii(run.out[: 30 if run.out.startswith(("cashu", "tallowinv")) else 300]),
            ascii(run.err[-260:]),
            flush=True,
        )
    return run


def must(run):
    need(run.status == 0, f"a step gave {run.status}: {run.err[-300:]}")
    return run.out


def until(condition, seconds, what):
    deadline = time.monotonic() + seconds
    while not condition():
        need(time.monotonic() < deadline, f"timed out: {what}")
        time.sleep(0.2)


def call(port, path, body=None):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=20)) as link:
        link.request("POST" if body else "GET", path, body or None, {"Content-Type": "application/json"})
        reply = link.getresponse()
        return reply.status, reply.read()


class Bank:
    def __init__(self, *flags, name="bank", port=PORT, days=0):
        """`days` sets its clocks ahead, by libfaketime."""
        env, is_old = dict(ENV), Path(name).exists()
        if days:
            library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
            env.update(LD_PRELOAD=str(library), FAKETIME=f"+{days}d", FAKETIME_DONT_FAKE_MONOTONIC="1")
        self.dir, self.port, self.url, self.env = name, port, f"http://127.0.0.1:{port}", env
        words = ["dev", "--dir", name, "--port", port, "--signer-threads", 1, "--gateway-threads", 1, *flags]
        self.process = subprocess.Popen(
            [TALLOW, *map(str, words)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env=env
        )
        CLEAN_UP.callback(self.stop)
        until(Path(name, "cluster.json").exists, 60, "the bank's start")
        if days and is_old:

            def now():
                return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + days * 86400))

            until(lambda: self("confirm-time", now()).status == 0, 30, "the confirming of the time")
        must(self("status", "--wait", "30s", quiet=True))

    def stop(self):
        self.process.terminate()
        try:
            self.process.wait(30)
        except subprocess.TimeoutExpired:
            self.process.kill()

    def __call__(self, command, *words, **options):
        return tallow(command, "--dir", self.dir, *words, env=self.env, **options)

    def issue(self, amount):
        return must(self("issue", amount, quiet=True))

    def payouts(self):
        lines = must(self("treasury", "payouts", "--after", 0, quiet=True)).splitlines()
        return [(it["amount"], it["destination"]) for it in map(json.loads, lines)]

    def keysets(self):
        return {it["id"]: it for it in json.loads(call(self.port, "/v1/keysets")[1])["keysets"]}

    def active(self):
        return next(id for id, it in self.keysets().items() if it["active"])


class Server:
    """Answers each request with `self.answer(path, body)`, which gives a status and bytes."""

    def __init__(self):
        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(it):
                with contextlib.suppress(OSError):
                    status, body = self.answer(it.path, it.rfile.read(int(it.headers.get("Content-Length", 0))))
                    it.send_response(status), it.send_header("Content-Length", str(len(body)))
                    it.send_header("Connection", "close"), it.end_headers(), it.wfile.write(body)

            do_POST, log_message = do_GET, lambda *_: None

        server = http.server.ThreadingHTTPServer(("127.0.0.1", next(SPARE_PORTS)), Handler)
        self.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()


class Proxy(Server):
    """Stands before a bank. `hook(path, body)` may answer in its place."""

    def __init__(self, bank):
        super().__init__()
        self.bank, self.hook = bank, None

    def answer(self, path, body):
        return self.hook and self.hook(path.removesuffix("?bank"), body) or call(self.bank.port, path, body)

    @contextlib.contextmanager
    def hooked(self, hook):
        self.hook = hook
        yield
        self.hook = None

    def losing(self, *paths):
        """Requests for these paths get a 502, and never reach the bank."""
        return self.hooked(lambda path, _: DOWN if path in paths else None)


class Payee(Server):
    """The HTTP end of a payment request. It keeps the coins that are posted, and answers with `status`."""

    def __init__(self):
        super().__init__()
        self.status, self.coins = 200, {}

    def answer(self, path, body):
        self.coins.update((coin["secret"], coin) for coin in json.loads(body)["proofs"])
        return self.status, b"{}" if self.status == 200 else b'{"detail": "this request has been paid"}'

    def total(self):
        return sum(coin["amount"] for coin in self.coins.values())

    def request(self, amount, **fields):
        return request(amount, t=[{"t": "post", "a": self.url + "/pay"}], **fields)


class Wallet:
    def __init__(self, name, url=None, funds=None, words=None):
        self.name = name
        if words:
            must(self("restore", "-", "--url", url, input=words, patience="30s"))
        elif url:
            self.words = must(self("init", "--url", url, quiet=True))
        if funds:
            must(self("receive", funds, quiet=True, patience="30s"))

    def __call__(self, *words, patience="3s", **options):
        return tallow("wallet", "-w", self.name, "--patience", patience, *words, **options)

    def balance(self, **options):
        return json.loads(self("balance", "--json", **options).out)

    def history(self):
        rows = [(it["kind"], it["amount"]) for it in json.loads(must(self("history", "--json", quiet=True)))]
        print("history of", self.name, rows)
        return rows

    def backup(self, name):
        must(self("backup", name))
        return Wallet(name)


def base64url(data):
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def request(amount, **fields):
    return "creqA" + base64url(cbor2.dumps({"a": amount, "u": "sat", **fields}))


def unpack(token):
    return cbor2.loads(base64.urlsafe_b64decode(token[6:] + "=="))


def pack(token):
    return "cashuB" + base64url(cbor2.dumps(token))


def token_of(url, coins):
    return "cashuA" + base64url(json.dumps({"token": [{"mint": url, "proofs": [*coins]}], "unit": "sat"}).encode())


def forged(keyset, amount, secret=None):
    """A coin that no bank has signed. Its C is the curve's generator."""
    point = "0279be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798"
    return {"id": keyset, "amount": amount, "secret": os.urandom(32).hex() if secret is None else secret, "C": point}


def judge(main):
    """Runs `main` in a temporary folder. It returns whether the bug shows."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        with tempfile.TemporaryDirectory() as scratch, CLEAN_UP:
            os.chdir(scratch)
            shows = main()
    except BaseException as error:
        print("the set-up failed:", repr(error))
        sys.exit(2)
    print("THE BUG SHOWS" if shows else "the bug does not show")
    sys.exit(1 if shows else 0)
