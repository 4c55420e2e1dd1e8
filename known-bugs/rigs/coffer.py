"""A `tallow dev` bank in a temporary folder, a small wallet and core system for it, and the frame of a repro script."""

import hashlib
import http.client
import http.server
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from coincurve import PrivateKey, PublicKey

TALLOW = os.environ.get("TALLOW", "tallow")
PORT = int(os.environ.get("PORT", 7400))
CONTROL = "--control" in sys.argv
ORDER = 0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141
unhex = bytes.fromhex
_cleanups = []


class SetUp(Exception):
    """Something that the script relies on, and does not judge, went wrong."""


def need(condition, what):
    if not condition:
        raise SetUp(str(what)[:1500])


def main(play):
    """Exits 1 if `play` returns a complaint, 0 if it returns nothing, and 2 if it raises."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        complaint = play()
        print(f"BUG: {complaint}" if complaint else "not seen")
        status = 1 if complaint else 0
    except Exception as error:
        trace = error.__traceback__
        lines = []
        while trace:
            lines.append(trace.tb_lineno)
            trace = trace.tb_next
        print(f"set-up failed at lines {lines}: {error!r}")
        status = 2
    finally:
        while _cleanups:
            _cleanups.pop()()
    sys.exit(status)


def sha(*parts):
    return hashlib.sha256(b"".join(it.encode() if isinstance(it, str) else it for it in parts)).digest()


def u64(number):
    return struct.pack("<Q", number)


def text(value):
    return struct.pack("<I", len(value.encode())) + value.encode()


def terms(request):
    _, amount, rest = request.split("-")
    return u64(int(amount)) + unhex(rest)


def is_point(spelled):
    try:
        return bool(PublicKey(unhex(spelled)))
    except ValueError:
        return False


def serial(secret):
    message = sha("Secp256k1_HashToCurve_Cashu_", secret)
    return next(y for n in range(1 << 16) if is_point(y := "02" + sha(message, struct.pack("<I", n)).hex()))


def split(amount):
    return [1 << bit for bit in range(amount.bit_length()) if amount >> bit & 1]


def worth(coins):
    return sum(coin["amount"] for coin in coins)


def public(key):
    return key.public_key.format().hex()


def lock(key, *tags):
    return json.dumps(
        ["P2PK", {"nonce": os.urandom(32).hex(), "data": public(key), "tags": list(tags)}], separators=(",", ":")
    )


def witness(digest, *keys):
    return json.dumps({"signatures": [key.sign_schnorr(digest).hex() for key in keys]})


def sig_all_text(inputs, outputs, quote=""):
    return "".join(
        [it["secret"] + it["C"] for it in inputs] + [f"{it['amount']}{it['B_']}" for it in outputs] + [quote]
    )


class Output:
    def __init__(self, keyset, amount, secret=None):
        self.keyset, self.amount, self.secret, self.r = (
            keyset,
            amount,
            secret or os.urandom(32).hex(),
            PrivateKey().secret,
        )
        self.b = PublicKey(unhex(serial(self.secret))).add(self.r).format().hex()

    def message(self):
        return {"id": self.keyset["id"], "amount": self.amount, "B_": self.b}

    def coin(self, signed):
        key = PublicKey(unhex(self.keyset["keys"][str(signed["amount"])]))
        mask = key.multiply((ORDER - int.from_bytes(self.r, "big")).to_bytes(32, "big"))
        c = PublicKey.combine_keys([PublicKey(unhex(signed["C_"])), mask]).format().hex()
        return {"id": signed["id"], "amount": signed["amount"], "secret": self.secret, "C": c, "r": self.r.hex()}


def messages(outputs):
    return [it.message() for it in outputs]


def unblind(outputs, signatures):
    return [output.coin(signed) for output, signed in zip(outputs, signatures)]


def inputs(coins):
    return [{field: value for field, value in coin.items() if field != "r"} for coin in coins]


def recouped(coins):
    return [
        {"id": it["id"], "amount": it["amount"], "secret": it["secret"], "recoup": {"C": it["C"], "r": it["r"]}}
        for it in coins
    ]


def send(port, method, path, body=None, seconds=70, kind="application/json"):
    link = http.client.HTTPConnection("127.0.0.1", port, timeout=seconds)
    try:
        link.request(method, path, body, {"Content-Type": kind} if body else {})
        reply = link.getresponse()
        return reply.status, reply.read(), dict(reply.getheaders())
    finally:
        link.close()


class Bank:
    def __init__(self, *options, port=PORT, prefix=(), program=TALLOW):
        self.home, self.port, self.process = Path(tempfile.mkdtemp(prefix="coffer-")), port, None
        self.dir, self.prefix, self.program, self.memory = self.home / "bank", list(prefix), program, set()
        self.env = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
        _cleanups.append(self.close)
        self.start(*[str(it).replace("HOME", str(self.home)) for it in options])

    def start(self, *options):
        (self.dir / "cluster.json").unlink(missing_ok=True)
        words = [
            *self.prefix,
            self.program,
            "dev",
            "--dir",
            self.dir,
            "--port",
            str(self.port),
            "--signer-threads=2",
            "--gateway-threads=1",
        ]
        with open(self.home / "dev.log", "a") as log:
            self.process = subprocess.Popen(
                [*words, *options], stdout=log, stderr=log, env=self.env, start_new_session=True
            )
        deadline = time.monotonic() + 60
        while not (self.dir / "cluster.json").exists():
            need(self.process.poll() is None and time.monotonic() < deadline, (self.home / "dev.log").read_text())
            time.sleep(0.05)
        self.memory |= {Path(it["memory_dir"]).parent for it in self.nodes() if it.get("memory_dir")}
        self.pubkey = self.ok("/v1/info")["pubkey"]

    def nodes(self, role=None):
        return [it for it in json.loads((self.dir / "cluster.json").read_text())["nodes"] if role in (None, it["role"])]

    def stop(self, how=signal.SIGTERM):
        process, self.process = self.process, None
        if process:
            os.killpg(process.pid, how) if how == signal.SIGKILL or self.prefix else process.send_signal(how)
            process.wait()

    def close(self):
        self.stop(signal.SIGKILL)
        time.sleep(0.2)
        for folder in [self.home, *(it for it in self.memory if it.name.startswith("tallow-dev-"))]:
            shutil.rmtree(folder, ignore_errors=True)

    def panics(self):
        lines = [
            (log.name, line)
            for log in (self.dir / "logs").glob("*")
            for line in log.read_text(errors="replace").splitlines()
        ]
        return [it for it in lines if "panick" in it[1]]

    def run(self, *words, folder=None, seconds=100, env=None):
        """Runs a command. Gives its exit status, which is None if it ran out of time, and what it printed on each stream."""
        words, place = [str(it) for it in words], ["--dir", str(folder or self.dir)]
        words = [words[0], *place, *words[1:]] if words[0] == "treasury" else words + place
        try:
            done = subprocess.run(
                [*self.prefix, self.program, *words],
                capture_output=True,
                text=True,
                timeout=seconds,
                env=self.env | (env or {}),
                stdin=subprocess.DEVNULL,
            )
        except subprocess.TimeoutExpired as late:
            return None, (late.stdout or b"").decode(), (late.stderr or b"").decode()
        return done.returncode, done.stdout, done.stderr

    def must(self, *words, **more):
        status, out, err = self.run(*words, **more)
        need(status == 0, (words, status, out, err))
        return out

    def status(self):
        return json.loads(self.run("status", "--json")[1])

    def edit(self, old, new):
        plan = self.dir / "bank.toml"
        need(old in plan.read_text(), f"the plan lacks {old}")
        plan.write_text(plan.read_text().replace(old, new, 1))

    def call(self, path, body=None, gateway=0, seconds=70):
        data = None if body is None else json.dumps(body).encode()
        status, reply, _ = send(self.port + gateway, "POST" if data else "GET", path, data, seconds)
        return status, json.loads(reply)

    def ok(self, path, body=None, **more):
        status, reply = self.call(path, body, **more)
        need(status == 200, (path, status, reply))
        return reply

    def keyset(self, name=None):
        name = name or next(it["id"] for it in self.ok("/v1/keysets")["keysets"] if it["active"])
        return self.ok(f"/v1/keys/{name}")["keysets"][0]

    def sign(self, tag, *fields):
        key = PrivateKey(unhex(json.loads((self.dir / "treasury/key.json").read_text())["key"]))
        return key.sign_schnorr(sha(tag, *fields)).hex()

    def note(self, keyset, amount):
        secret = os.urandom(32).hex()
        signature = self.sign("Tallow_Note_v1", unhex(keyset["id"]), amount.to_bytes(8, "big"), unhex(serial(secret)))
        return {"id": keyset["id"], "amount": amount, "secret": secret, "note": signature}

    def report(self, request, payment):
        signature = self.sign("Tallow_Deposit_v1", unhex(self.pubkey), terms(request), text(payment))
        return {"request": request, "payment": payment, "signature": signature}

    def paid_quote(self, amount, **more):
        quote = self.ok("/v1/mint/quote/treasury", {"amount": amount, "unit": "sat", **more})
        self.ok("/v1/treasury/deposit", self.report(quote["request"], os.urandom(8).hex()))
        return quote

    def buy(self, amounts, secret=lambda: None):
        """Coins of these amounts, by a deposit and a mint."""
        keyset, quote = self.keyset(), self.paid_quote(sum(amounts))["quote"]
        outputs = [Output(keyset, amount, secret()) for amount in amounts]
        return unblind(
            outputs, self.ok("/v1/mint/treasury", {"quote": quote, "outputs": messages(outputs)})["signatures"]
        )

    def swap(self, spent, amounts, keyset=None):
        """Gives the status, and the new coins or the error."""
        keyset = keyset or self.keyset()
        outputs = [Output(keyset, amount) for amount in amounts]
        status, reply = self.call("/v1/swap", {"inputs": spent, "outputs": messages(outputs)})
        return status, unblind(outputs, reply["signatures"]) if status == 200 else reply

    def melt_quote(self, amount, destination="account 1"):
        return self.ok("/v1/melt/quote/treasury", {"amount": amount, "unit": "sat", "request": destination})["quote"]

    def new_seed(self):
        before = self.keyset()["id"]
        self.must("rotate", "seed")
        wait(lambda: self.keyset()["id"] != before, "the new seed's keyset")


def wait(condition, what, seconds=40):
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        need(time.monotonic() < deadline, f"gave up waiting for {what}")
        time.sleep(0.1)
    return result


def proxy(bank, handle):
    """Puts an HTTP proxy before the bank's first gateway, and gives the environment that sends a command through it.

    `handle(path, body, forward)` gives (status, body, headers); `forward(body)` gives the bank's.
    """

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def do_CONNECT(self):
            self.send_response(200)
            self.end_headers()
            self.close_connection = False

        def do_GET(self):
            path, body = (
                self.path[self.path.index("/v1/") :],
                self.rfile.read(int(self.headers.get("Content-Length", 0))),
            )
            status, reply, headers = handle(
                path, body, lambda data, gateway=0: send(bank.port + gateway, self.command, path, data or None)
            )
            self.send_response(status)
            for name, value in headers.items():
                if name.lower() in ("content-type", "tallow-signature", "retry-after"):
                    self.send_header(name, value)
            self.send_header("Content-Length", str(len(reply)))
            self.end_headers()
            self.wfile.write(reply)

        do_POST = do_GET

        def log_message(self, *_):
            pass

    class Server(http.server.ThreadingHTTPServer):
        def handle_error(self, *_):
            pass

    server = Server(("127.0.0.1", bank.port + 100 + len(_cleanups)), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    _cleanups.append(server.shutdown)
    return {"http_proxy": f"http://127.0.0.1:{server.server_port}"}
