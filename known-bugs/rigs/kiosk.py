"""What the scripts about `tallow merchant` share: a dev bank, a line to it that can fail, and a server with its shops."""

import base64
import http.client
import http.server
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TALLOW = os.environ.get("TALLOW", "tallow")
PORT = int(os.environ.get("PORT", 7400))
CONTROL = "--control" in sys.argv
ENV = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
GENERATOR = "0279be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798"
ROOT = Path(tempfile.mkdtemp(prefix="kiosk-"))
started = []


def need(condition, what):
    if not condition:
        raise RuntimeError(what)


def tallow(*words, check=True):
    done = subprocess.run(
        [TALLOW, *map(str, words)],
        capture_output=True,
        text=True,
        timeout=90,
        cwd=ROOT,
        env=ENV,
        stdin=subprocess.DEVNULL,
    )
    need(not check or done.returncode == 0, f"tallow {words[0]} gave {done.returncode}: {done.stderr[-400:]}")
    return done.stdout.strip() if check else done


def spawn(*words, cores=None):
    log = open(ROOT / f"{words[0]}.log", "a")
    pin = ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[-cores:]))] if cores else []
    started.append(
        subprocess.Popen(
            [*pin, TALLOW, *map(str, words)], stdout=log, stderr=log, stdin=subprocess.DEVNULL, cwd=ROOT, env=ENV
        )
    )
    return started[-1]


def call(method, url, body=None, key=None, timeout=30):
    """The status and the body. The status is 0 if there was no answer."""
    parts = urllib.parse.urlsplit(url)
    link = http.client.HTTPConnection(parts.hostname, parts.port, timeout=timeout)
    try:
        target = parts.path + ("?" + parts.query if parts.query else "")
        link.request(
            method,
            target,
            None if body is None else json.dumps(body),
            {"Authorization": f"Bearer {key}"} if key else {},
        )
        reply = link.getresponse()
        text = reply.read().decode()
    except (OSError, http.client.HTTPException) as error:
        return 0, {"detail": repr(error)}
    finally:
        link.close()
    try:
        return reply.status, json.loads(text)
    except ValueError:
        return reply.status, {"text": text}


def show(what, reply):
    kept = ("state", "pending", "code", "detail", "amount", "received", "refunded", "destination")
    print(f"{what}: {reply[0]}", {name: reply[1][name] for name in kept if name in reply[1]}, flush=True)
    return reply


def is_refusal(reply):
    return 400 <= reply[0] < 500 and reply[0] not in (408, 429)


def until(test, seconds, what=None):
    """Waits for a true value. With `what`, the lack of one is a failed set-up."""
    end = time.time() + seconds
    while not (value := test()) and time.time() < end:
        time.sleep(0.1)
    need(value or not what, f"timed out waiting for {what}")
    return value


def final(request, seconds=30):
    """Repeats a request as the manual says, and returns its last answer."""
    end = time.time() + seconds
    while (reply := request())[0] in (0, 202, 408, 429, 503) and time.time() < end:
        time.sleep(0.3)
    return reply


def together(*jobs):
    with ThreadPoolExecutor(len(jobs)) as pool:
        return list(pool.map(lambda job: job(), jobs))


def token_of(coins, **more):
    body = {"token": [{"mint": "http://bank.example", "proofs": coins}], "unit": "sat", **more}
    return "cashuA" + base64.urlsafe_b64encode(json.dumps(body).encode()).decode()


def forged(keyset, amounts):
    return [{"id": keyset, "amount": amount, "secret": os.urandom(32).hex(), "C": GENERATOR} for amount in amounts]


class Bank:
    def __init__(self, *options, name="bank", port=PORT + 10):
        self.dir, self.port, self.url = ROOT / name, port, f"http://127.0.0.1:{port}"
        small = ["--signer-threads", 1, "--gateway-threads", 1, "--store-memory", "64 MiB"]
        self.process = spawn("dev", "--dir", self.dir, "--port", port, *small, *options)
        until(
            lambda: call("GET", self.url + "/v1/time", timeout=3)[1].get("current") and self.keysets(), 60, "the bank"
        )

    def keysets(self):
        return call("GET", self.url + "/v1/keysets")[1].get("keysets")

    def active(self):
        return next(it for it in self.keysets() if it["active"])

    def now(self):
        return call("GET", self.url + "/v1/time")[1]["time"]

    def issue(self, amount):
        return tallow("issue", "--dir", self.dir, amount)

    def command(self, verb, *words):
        return tallow(verb, "--dir", self.dir, *words)

    def payouts(self):
        return [json.loads(line) for line in self.command("treasury", "payouts", "--after", 0).splitlines()]

    def limit_payouts(self, most):
        with open(self.dir / "bank.toml", "a") as plan:
            plan.write(f"\n[limits]\npayout = {most}\n")
        self.command("apply")


class Line:
    """A proxy before a gateway. `fate(path)` gives "pass", "lose request" or "lose reply", and `delay(path)` seconds."""

    def __init__(self, bank, port=PORT + 2):
        self.bank, self.url, line = bank, f"http://127.0.0.1:{port}", self
        self.mend()

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                try:
                    body = self.rfile.read(int(self.headers.get("content-length", 0)))
                    if (fate := line.fate(self.path.removesuffix("?bank"))) == "lose request":
                        return
                    time.sleep(line.delay(self.path.removesuffix("?bank")))
                    link = http.client.HTTPConnection("127.0.0.1", line.bank.port, timeout=60)
                    link.request(self.command, self.path, body or None, {"content-type": "application/json"})
                    reply = link.getresponse()
                    data = reply.read()
                    link.close()
                    if fate == "pass":
                        head = f"HTTP/1.1 {reply.status} X\r\ncontent-length: {len(data)}\r\nconnection: close\r\n\r\n"
                        self.wfile.write(head.encode() + data)
                except (OSError, http.client.HTTPException):
                    pass

            do_POST = do_GET

        class Listener(http.server.ThreadingHTTPServer):
            request_queue_size = 256

            def handle_error(self, *_):
                pass

        threading.Thread(target=Listener(("127.0.0.1", port), Handler).serve_forever, daemon=True).start()

    def cut(self):
        self.fate = lambda path: "lose request"

    def mend(self):
        self.fate, self.delay = lambda path: "pass", lambda path: 0


class Server:
    def __init__(self, folder="merchant"):
        self.dir, self.api, self.public = ROOT / folder, f"http://127.0.0.1:{PORT}", f"http://127.0.0.1:{PORT + 1}"

    def command(self, *words):
        return json.loads(tallow("merchant", "--dir", self.dir, *words))

    def add_shop(self, url, name="cafe", words=None):
        if words:
            (ROOT / "words").write_text(words)
        return Shop(
            self, name, self.command("add-shop", name, "--url", url, *(["--words", ROOT / "words"] if words else []))
        )

    def start(self, cores=None):
        ports = ["--listen", f"127.0.0.1:{PORT}", "--public", f"127.0.0.1:{PORT + 1}"]
        self.process = spawn("merchant", "--dir", self.dir, "serve", *ports, cores=cores)
        until(lambda: call("GET", self.api + "/")[0], 30, "the server")

    def kill(self):
        self.process.kill()
        self.process.wait()

    def backup(self, folder="backup"):
        self.command("backup", ROOT / folder)

    def lose_folder(self, next_folder):
        self.kill()
        shutil.rmtree(self.dir)
        self.dir = ROOT / next_folder

    def restore(self, folder="backup"):
        self.lose_folder(folder)
        self.start()


class Shop:
    def __init__(self, server, name, secrets):
        self.url, self.key, self.words = f"{server.api}/shops/{name}/", secrets["key"], secrets["words"]

    def __call__(self, method, path="", timeout=30, **body):
        return call(method, self.url + path, body or None, self.key, timeout)

    def order(self, name, amount, **terms):
        status, order = final(lambda: self("PUT", f"orders/{name}", amount=amount, **terms))
        need(status == 200, f"an order got {status} {order}")
        return order

    def sell(self, bank, name, amount):
        """Makes an order and pays it. Returns its link and its token."""
        link, token = self.order(name, amount)["checkout_url"], bank.issue(amount)
        reply = final(lambda: call("POST", link, {"token": token}))
        need(reply[0] == 200, f"a payment got {reply}")
        return link, token

    def withdraw(self, name, amount, destination="DE02 1203"):
        return self("PUT", f"withdrawals/{name}", amount=amount, destination=destination)

    def balance(self):
        return self("GET")[1]["balance"]

    def events(self):
        found, cursor = [], "0"
        while (page := self("GET", f"events?after={cursor}")[1])["events"]:
            found, cursor = found + page["events"], page["cursor"]
        return found

    def scanned(self):
        until(lambda: self("GET")[1].get("scanning") is False, 60, "the scan")
        time.sleep(1)


def run(shows_bug):
    """Exits with 1 if the function says that the bug shows, with 0 if not, and with 2 if it fails."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        status = int(bool(shows_bug()))
        print("The bug shows." if status else "The bug does not show.")
    except Exception as error:
        print("The set-up failed:", repr(error))
        status = 2
    finally:
        for process in reversed(started):
            process.send_signal(signal.SIGCONT)
            process.terminate()
        for process in started:
            try:
                process.wait(20)
            except subprocess.TimeoutExpired:
                process.kill()
        shutil.rmtree(ROOT, ignore_errors=True)
    sys.stdout.flush()
    os._exit(status)
