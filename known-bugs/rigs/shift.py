"""A bank laid out as docs/operating.md has it: an operator's folder, and three machines with their own copies of the bundles.

Each node is a process that is started again when it ends, with the command of deploy/tallow@.service.
A "release" is a copy of the program made as the product's own test of upgrades makes one.
"""

import filecmp
import hashlib
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from coincurve import PrivateKey, PublicKey

TALLOW = os.path.abspath(shutil.which(os.environ.get("TALLOW", "tallow")) or "tallow")
PORT = int(os.environ.get("PORT", 7400))
CONTROL = "--control" in sys.argv
ROLES = ("sequencer", "store", "signer", "gateway")
ORDER = 0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141
ENV = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
cleanups, began = [], time.monotonic()


class SetUp(Exception):
    """Something that the script relies on, and does not judge, went wrong."""


def need(condition, what):
    if not condition:
        raise SetUp(str(what)[:2500])


def say(*words):
    print(f"[{time.monotonic() - began:5.1f}]", *words, flush=True)


def within(seconds, condition):
    deadline = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return result


def main(play):
    """Exits 1 if `play` returns a complaint, 0 if it returns nothing, and 2 if it raises."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        complaint = play()
        print(f"BUG: {complaint}" if complaint else "not seen")
        status = 1 if complaint else 0
    except Exception as error:
        trace, lines = error.__traceback__, []
        while trace:
            lines, trace = [*lines, trace.tb_lineno], trace.tb_next
        print(f"set-up failed at lines {lines}: {error}")
        status = 2
    finally:
        while cleanups:
            cleanups.pop()()
    sys.exit(status)


def fetch(port, path, body=None, seconds=3, host="127.0.0.1"):
    """The status and text of a reply, or 0 and the error."""
    link = http.client.HTTPConnection(host, port, timeout=seconds)
    try:
        link.request("POST" if body else "GET", path, body and json.dumps(body), {"Content-Type": "application/json"})
        reply = link.getresponse()
        return reply.status, reply.read().decode()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)
    finally:
        link.close()


def deployed(name):
    """A file of deploy/: from $TALLOW_SOURCE, the checkout that $TALLOW or the current folder is in, or else as it was at 6da1c039."""
    roots = [Path(os.environ.get("TALLOW_SOURCE", ".")), *Path(TALLOW).parents, Path(__file__).parent]
    return next(path for root in roots if (path := root / "deploy" / name).exists()).read_text()


def sha(*parts):
    return hashlib.sha256(b"".join(it.encode() if isinstance(it, str) else it for it in parts)).digest()


def serial(secret):
    for count in range(1 << 16):
        try:
            return PublicKey(b"\2" + sha(sha("Secp256k1_HashToCurve_Cashu_", secret), count.to_bytes(4, "little")))
        except ValueError:
            pass


class Command:
    """An operator's command that runs in the background."""

    def __init__(self, words, folder):
        self.file = tempfile.NamedTemporaryFile("w+")
        self.process = subprocess.Popen(
            [str(it) for it in words], cwd=folder, stdin=subprocess.DEVNULL, stdout=self.file, stderr=self.file, env=ENV
        )
        cleanups.append(self.kill)

    def text(self):
        return Path(self.file.name).read_text().strip()

    def kill(self):
        self.process.kill()
        self.process.wait()

    def says(self, words, seconds=40):
        """Waits until it has printed these words, or has ended."""
        within(seconds, lambda: words.lower() in self.text().lower() or self.process.poll() is not None)
        return words.lower() in self.text().lower()

    def end(self, seconds=100):
        """Its exit status, which is None if it had to be killed, and what it printed."""
        try:
            return self.process.wait(seconds), self.text()
        except subprocess.TimeoutExpired:
            self.kill()
            return None, self.text()


class Node:
    def __init__(self, machine, zone, role, port):
        self.machine, self.zone, self.role, self.port, self.name = machine, zone, role, port, f"{machine}-{role}"
        self.process, self.is_wanted, self.options, self.plan, self.host = None, False, [], "", "127.0.0.1"
        self.how = {}  # More for Popen.


class Bank:
    def __init__(self, program=TALLOW, archive=False):
        self.home = Path(tempfile.mkdtemp(prefix="shift-"))
        self.memory = Path(tempfile.mkdtemp(prefix="shift-", dir="/dev/shm"))
        self.dir, self.program, self.lock, self.nodes, self.is_open = (
            self.home / "bank",
            program,
            threading.RLock(),
            {},
            True,
        )
        self.markers, self.public, self.terms, self.machine_plan = self.memory, "proxy = true", "", {}
        self.archive = f'[archive]\nurl = "file://{self.home}/archive"\n' if archive else ""
        cleanups.append(self.close)
        for name in ("bank", "logs", "permits"):
            (self.home / name).mkdir()
        for zone in "abc":
            self.add(zone, zone, *ROLES)
        threading.Thread(target=self.tend, daemon=True).start()

    def add(self, machine, zone, *roles):
        for role in roles:
            node = Node(machine, zone, role, max([PORT - 2, *(it.port for it in self.nodes.values())]) + 2)
            with self.lock:
                self.nodes[node.name] = node
        self.install(self.program, machine)

    def pick(self, *names):
        """The nodes with any of these names, roles or machines; with none, all."""
        return [it for it in self.nodes.values() if not names or {it.name, it.role, it.machine} & set(names)]

    def machines(self):
        return sorted({it.machine for it in self.nodes.values()})

    def write_plan(self, folder=None):
        plan = 'version = 1\n[bank]\nname = "Shift"\n' + (
            "" if self.archive or self.program != TALLOW else 'archive = "none"\n'
        )
        plan += f"{self.terms}\n{self.archive}[public]\n{self.public}\n"
        for machine in self.machines():
            plan += f'[[machine]]\nname = "{machine}"\nzone = "{self.pick(machine)[0].zone}"\naddress = "127.0.0.1"\n'
            plan += self.machine_plan.get(machine, f'data = "{self.home}/{machine}/data"') + "\n"
            for node in self.pick(machine):
                plan += f'[[machine.node]]\nrole = "{node.role}"\nport = {node.port}\nmetrics_port = {node.port + 1}\n{node.plan}\n'
        ((folder or self.dir) / "bank.toml").write_text(plan)

    def create(self, wait=True):
        self.write_plan()
        self.must("init")
        self.copy()
        for machine in self.machines():
            self.must("format", "--used-permits", self.home / "permits", self.home / machine / "etc")
        self.start()
        if wait:
            self.must("status", "--wait", "60s")
        return self

    def install(self, program, *machines):
        for machine in machines or self.machines():
            (self.home / machine).mkdir(exist_ok=True)
            (self.home / machine / "tallow").unlink(missing_ok=True)
            (self.home / machine / "tallow").symlink_to(program)

    def release(self, name, wire_later_by=0, edit=lambda data: data):
        data, label = bytearray(Path(TALLOW).read_bytes()), b"tallow-wire-version="
        data[data.index(label) + len(label)] += wire_later_by
        (self.home / "draft").write_bytes(edit(data) + name.encode())
        subprocess.run(["install", self.home / "draft", self.home / name], check=True)
        (self.home / "draft").unlink()
        return self.home / name

    def copy(self, *machines, folder=None):
        """Does what `rsync -a --checksum --delete machines/NAME/ NAME:/etc/tallow/` does."""
        drafts = Path(tempfile.mkdtemp(dir=self.home))

        def mirror(source, target):
            target.mkdir(exist_ok=True)
            shutil.copymode(source, target)
            for old in [it for it in target.iterdir() if not (source / it.name).exists()]:
                shutil.rmtree(old) if old.is_dir() else old.unlink()
            for path in sorted(source.iterdir()):
                new = target / path.name
                if path.is_dir():
                    mirror(path, new)
                elif path.name.startswith("program-"):  # To save room, the machines share one copy.
                    if not new.exists() and (
                        (drafts / path.name).exists() or not subprocess.run(["cp", "-p", path, drafts]).returncode
                    ):
                        os.link(drafts / path.name, new)
                elif not (new.exists() and filecmp.cmp(path, new, shallow=False)):
                    os.rename(shutil.copy2(path, drafts / "file"), new)

        filecmp.clear_cache()
        for machine in machines or self.machines():
            mirror((folder or self.dir) / "machines" / machine, self.home / machine / "etc")
        shutil.rmtree(drafts)

    def spawn(self, node):
        words = [
            self.home / node.machine / "tallow",
            "node",
            self.home / node.machine / "etc" / node.name,
            "--threads=1",
        ]
        with open(self.home / "logs" / node.name, "a") as log:
            node.process = subprocess.Popen(
                [*words, f"--memory-dir={self.markers / node.name}", *node.options],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=ENV,
                **node.how,
            )

    def tend(self):
        while self.is_open:
            time.sleep(0.5)
            with self.lock:
                for node in self.nodes.values():
                    if node.is_wanted and node.process.poll() is not None:
                        self.spawn(node)

    def start(self, *names):
        with self.lock:
            for node in self.pick(*names):
                self.spawn(node)
                node.is_wanted = True

    def stop(self, *names, how=signal.SIGKILL):
        with self.lock:
            nodes = [it for it in self.pick(*names) if it.process]
            for node in nodes:
                node.is_wanted = False
                node.process.send_signal(how)
        for node in nodes:
            node.process.wait()

    def close(self):
        self.is_open = False
        self.stop()
        if keep := os.environ.get("KEEP_LOGS"):
            shutil.copytree(self.home / "logs", keep, dirs_exist_ok=True)
        for folder in (self.home, self.memory):
            shutil.rmtree(folder, ignore_errors=True)

    def begin(self, *words, program=None, folder=None):
        return Command([program or self.program, *words], folder or self.dir)

    def run(self, *words, seconds=100, **more):
        return self.begin(*words, **more).end(seconds)

    def must(self, *words, **more):
        status, text = self.run(*words, **more)
        need(status == 0, f"{words} gave {status}: {text}")
        return text

    def upgrade(self, new, *machines, patience=30, **more):
        """Runs `tallow upgrade`, and copies the bundles to these machines when it says to."""
        command = self.begin("upgrade", new, f"--patience={patience}s", **more)
        if command.says("Copy machines/") and command.process.poll() is None:
            self.copy(*machines, folder=more.get("folder"))
        status, text = command.end(2 * patience + 30)
        say(f"upgrade to {Path(new).name} exits with {status}: {text}")
        return status, text

    def metrics(self, node):
        return fetch(node.port + 1, "/metrics", host=node.host)[1]

    def verdicts(self, node):
        """What the node has made of each staged program: its fault, or an empty text."""
        return dict(re.findall(r'tallow_staged_program\{program="(\w+)",fault="(.*)"\}', self.metrics(node)))

    def runs(self, node, program):
        """Whether the node's process is this program now."""
        try:
            with open(f"/proc/{node.process.pid}/exe", "rb") as own, open(program, "rb") as other:
                return own.seek(-64, 2) == other.seek(-64, 2) and own.read() == other.read()
        except OSError:
            return False

    def errors(self, node):
        lines = (self.home / "logs" / node.name).read_text(errors="replace").splitlines()
        return [it for it in lines if '"error"' in it.lower().partition('"message"')[0]]

    def keyset(self, gateway="a-gateway"):
        port = self.nodes[gateway].port
        name = next(it["id"] for it in json.loads(fetch(port, "/v1/keysets", seconds=20)[1])["keysets"] if it["active"])
        return json.loads(fetch(port, f"/v1/keys/{name}", seconds=20)[1])["keysets"][0]

    def note(self, keyset, key_file=None):
        """An input worth 1, signed by the treasury."""
        key, secret = (
            PrivateKey(bytes.fromhex(json.loads((key_file or self.dir / "treasury/key.json").read_text())["key"])),
            os.urandom(32).hex(),
        )
        digest = sha("Tallow_Note_v1", bytes.fromhex(keyset["id"]), (1).to_bytes(8, "big"), serial(secret).format())
        return {"id": keyset["id"], "amount": 1, "secret": secret, "note": key.sign_schnorr(digest).hex()}

    def send(self, swap, gateway="a-gateway", seconds=5):
        return fetch(self.nodes[gateway].port, "/v1/swap", swap.body, seconds, self.nodes[gateway].host)

    def coin(self, keyset, secret=None):
        swap = Swap(self.note(keyset), keyset, secret)
        status, text = self.send(swap, seconds=20)
        need(status == 200, text)
        return swap.coin(text)

    def clears(self, keyset, seconds, *gateways):
        """Whether a new payment gets a 200 from any of these gateways within so long."""
        names = gateways or [it.name for it in self.pick("gateway")]
        return within(seconds, lambda: any(self.send(Swap(self.note(keyset), keyset), it, 2)[0] == 200 for it in names))


class Swap:
    """One input of 1 for one output."""

    def __init__(self, spent, keyset, secret=None):
        self.keyset, self.secret, self.r = keyset, secret or os.urandom(32).hex(), PrivateKey().secret
        self.body = {
            "inputs": [spent],
            "outputs": [{"id": keyset["id"], "amount": 1, "B_": serial(self.secret).add(self.r).format().hex()}],
        }

    def coin(self, reply):
        mask = PublicKey(bytes.fromhex(self.keyset["keys"]["1"])).multiply(
            (ORDER - int.from_bytes(self.r, "big")).to_bytes(32, "big")
        )
        signed = PublicKey(bytes.fromhex(json.loads(reply)["signatures"][0]["C_"]))
        return {
            "id": self.keyset["id"],
            "amount": 1,
            "secret": self.secret,
            "C": PublicKey.combine_keys([signed, mask]).format().hex(),
        }


class Client(threading.Thread):
    """Sends one request after another, each on a new connection, and keeps the longest time between two 200s."""

    def __init__(self, request):
        super().__init__(daemon=True)
        self.request, self.is_over, self.longest, self.last, self.failures = request, False, 0, time.monotonic(), []
        self.start()

    def run(self):
        while not self.is_over:
            status, text = self.request()
            if status == 200:
                self.longest, self.last = max(self.longest, time.monotonic() - self.last), time.monotonic()
            else:
                self.failures.append((status, text[:150]))
            time.sleep(0.05)

    def finish(self, seconds=60):
        """Waits for one more 200, and gives the longest gap."""
        now = time.monotonic()
        within(seconds, lambda: self.last > now)
        self.is_over = True
        return max(self.longest, time.monotonic() - self.last)
