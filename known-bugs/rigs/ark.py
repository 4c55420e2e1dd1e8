"""Runs three-zone banks as separate processes, and restores them as docs/backup.md says."""

import base64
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
import time

import cbor2

from s3 import S3

TALLOW = os.environ.get("TALLOW", "tallow")
CONTROL = "--control" in sys.argv
ROLES = ("sequencer", "store", "signer", "gateway")
PRIME, BEGAN = 2**256 - 2**32 - 977, time.time()
ROOT, MEMORY = tempfile.mkdtemp(prefix="tallow-ark-"), tempfile.mkdtemp(prefix="tallow-ark-", dir="/dev/shm")
PORTS, STARTED = iter(range(int(os.environ.get("PORT", 7400)), 65000, 2)), []


class SetupFailed(Exception):
    pass


def say(*words):
    print(f"[{time.time() - BEGAN:5.1f}]", " ".join(map(str, words)).replace(ROOT, ""), flush=True)


def need(holds, why):
    if not holds:
        raise SetupFailed(why)


def within(seconds, test):
    deadline = time.time() + seconds
    while not (result := test()) and time.time() < deadline:
        time.sleep(0.1)
    return result


def bucket():
    return S3(next(PORTS))


def folder(name):
    os.makedirs(f"{ROOT}/{name}", exist_ok=True)
    return f"{ROOT}/{name}"


def mounted(source, target):
    """The start of a command line whose process alone sees `source` at `target`."""
    return [
        "unshare",
        "--mount",
        "--propagation=private",
        "sh",
        "-c",
        'mount --bind "$0" "$1" && shift && exec "$@"',
        source,
        target,
    ]


def serial(secret):
    seed = hashlib.sha256(b"Secp256k1_HashToCurve_Cashu_" + secret.encode()).digest()
    for counter in range(999):
        x = hashlib.sha256(seed + counter.to_bytes(4, "little")).digest()
        if pow(int.from_bytes(x, "big") ** 3 + 7, (PRIME - 1) // 2, PRIME) == 1:
            return "02" + x.hex()


class Bank:
    """One region: an operator's folder, and a machine in each zone. Its client blinds with a factor of zero."""

    def __init__(self, archive, name="first", machines=("a", "b", "c"), settings=""):
        self.root, self.dir, self.name = folder(name), folder(f"{name}/bank"), name
        self.archive, self.machines, self.settings = archive, list(machines), settings
        self.ports, self.running, self.prefix, self.flags, self.purse = {}, {}, {}, {}, []

    def nodes(self, part=""):
        return [name for name in (f"{m}-{role}" for m in self.machines for role in ROLES) if part in name]

    def write_plan(self):
        text = f'version = 1\n[bank]\nname = "Test Bank"\n{self.settings}\n[public]\nproxy = true\n'
        text += f"[archive]\n{self.archive}\n" if self.archive else ""
        for m in self.machines:
            text += f'[[machine]]\nname = "{m}"\nzone = "{m[0]}"\naddress = "127.0.0.1"\ndata = "{self.root}/data"\n'
            for role in ROLES:
                port = self.ports.get(f"{m}-{role}") or self.ports.setdefault(f"{m}-{role}", next(PORTS))
                text += f'[[machine.node]]\nrole = "{role}"\nport = {port}\nthreads = 1\n' + 'memory = "256 MiB"\n' * (
                    role == "store"
                )
        with open(f"{self.dir}/bank.toml", "w") as file:
            file.write(text)
        with open(os.open(f"{self.dir}/s3-credentials", os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
            file.write("aws_access_key_id = test\naws_secret_access_key = test\n")

    def create(self, coins=64):
        self.write_plan()
        self.must("init")
        self.copy()
        for m in self.machines:
            subprocess.run(
                [TALLOW, "format", "--used-permits", folder(f"{self.name}/permits"), f"{self.root}/etc/{m}"],
                check=True,
                capture_output=True,
            )
        self.start()
        self.must("status", "--wait", "60s")
        self.keyset = next(it["id"] for it in self.ask("/v1/keysets")[1]["keysets"] if it["active"])
        token = cbor2.loads(
            base64.urlsafe_b64decode(re.search(r"cashuB(\S+)", self.must("issue", str(64 * coins)))[1] + "==")
        )
        issued = [
            {"id": self.keyset, "amount": p["a"], "secret": p["s"], "C": p["c"].hex()}
            for group in token["t"]
            for p in group["p"]
        ]
        secrets = [os.urandom(32).hex() for _ in range(coins)]
        status, answer = self.ask(
            "/v1/swap",
            {"inputs": issued, "outputs": [{"id": self.keyset, "amount": 64, "B_": serial(s)} for s in secrets]},
        )
        need(status == 200, f"the first swap: {answer}")
        self.purse = [
            {"id": self.keyset, "amount": 64, "secret": s, "C": it["C_"]}
            for s, it in zip(secrets, answer["signatures"])
        ]
        return self

    def copy(self, *parts):
        """Copies machines/ to the machines, or only the bundles whose names have one of these parts."""
        for path, _, files in os.walk(f"{self.dir}/machines"):
            target = path.replace(f"{self.dir}/machines", f"{self.root}/etc")
            os.makedirs(target, mode=0o700, exist_ok=True)
            for file in files if not parts or any(part in os.path.basename(path) for part in parts) else []:
                try:
                    if (
                        not os.path.exists(f"{target}/{file}")
                        or open(f"{target}/{file}", "rb").read() != open(f"{path}/{file}", "rb").read()
                    ):
                        os.rename(shutil.copy2(f"{path}/{file}", f"{target}/.part"), f"{target}/{file}")
                except FileNotFoundError:
                    pass

    def start(self, *names):
        for name in names or [it for it in self.nodes() if it not in self.running]:
            machine = name.split("-")[0]
            command = [
                *self.prefix.get(machine, []),
                TALLOW,
                "node",
                f"{self.root}/etc/{machine}/{name}",
                *self.flags.get(name, []),
            ]
            command += [f"--memory-dir={MEMORY}/{self.name}-{name}"] * name.endswith("sequencer")
            with open(f"{self.root}/{name}.log", "a") as log:
                self.running[name] = subprocess.Popen(command, stdout=log, stderr=log)
            STARTED.append(self.running[name])

    def kill(self, *names, reboot=False):
        names = names or list(self.running)
        for name in names:
            self.running[name].kill()
        for name in names:
            self.running.pop(name).wait()
            if reboot:
                shutil.rmtree(f"{MEMORY}/{self.name}-{name}", ignore_errors=True)

    def signal(self, number, *names):
        for name in names or self.running:
            self.running[name].send_signal(number)

    def snapshot_disks(self):
        self.signal(signal.SIGSTOP)
        time.sleep(0.2)
        subprocess.run(["cp", "-a", "--sparse=always", f"{self.root}/data", f"{self.root}/snapshot"], check=True)
        self.signal(signal.SIGCONT)

    def put_disks_back(self, *names):
        for name in names or self.nodes():
            if os.path.exists(f"{self.root}/snapshot/{name}"):
                shutil.rmtree(f"{self.root}/data/{name}")
                os.rename(f"{self.root}/snapshot/{name}", f"{self.root}/data/{name}")

    def lose(self):
        """Every machine of the region is gone."""
        self.kill(reboot=True)
        shutil.rmtree(f"{self.root}/data")
        say(f"the {self.name} region is lost")

    def run(self, *words, timeout=70, show=True, meanwhile=lambda: None):
        with tempfile.TemporaryFile("w+") as out:
            process = subprocess.Popen(
                [*self.prefix.get("operator", []), TALLOW, *words, "--dir", self.dir], stdout=out, stderr=out
            )
            STARTED.append(process)
            within(timeout, lambda: meanwhile() and False or process.poll() is not None)
            code = process.poll()
            process.kill()
            out.seek(0)
            text = out.read().strip()
        if show:
            say(
                f"$ tallow {' '.join(words)} -> exit {code}"
                + "".join("\n        | " + line[:400] for line in text.splitlines())
            )
        return code, text

    def must(self, *words, show=False, **options):
        code, text = self.run(*words, show=show, **options)
        need(code == 0, f"tallow {' '.join(words)}: {text}")
        return text

    def apply(self):
        """Runs `tallow apply` on the present plan, and copies machines/ as it asks."""
        self.write_plan()
        result = self.run("apply", meanwhile=self.copy)
        self.copy()
        return result

    def status(self):
        code, text = self.run("status", "--json", show=False)
        try:
            return code, json.JSONDecoder().raw_decode(text[text.index("{") :])[0]
        except ValueError:
            return code, {}

    def is_green(self):
        code, report = self.status()
        say(f"$ tallow status -> exit {code}, archive {report.get('archive')}, alarms {report.get('alarms')}")
        return code == 0

    def metric(self, node, name):
        found = re.search(
            rf"(?m)^tallow_{name}\S* (\S+)$", str(self.call("/metrics", port=self.ports[node] + 1, timeout=1)[1])
        )
        return found and float(found[1])

    def leader(self):
        """The leader's machine."""

        def leads():
            return next((it for it in self.nodes("sequencer") if self.metric(it, "archive_complete") is not None), None)

        need(found := within(20, leads), "there is no leader")
        return found.split("-")[0]

    def back_up(self, name="second"):
        """A region that has only a copy of bank.toml and vault/, as they are now."""
        other = Bank(self.archive, name, self.machines, self.settings)
        shutil.copytree(f"{self.dir}/vault", f"{other.dir}/vault")
        other.keyset, other.purse = self.keyset, self.purse
        return other

    def prepare(self):
        """Steps 1 and 2 of "Restoring"."""
        self.write_plan()
        self.must("bundles")
        self.copy()
        self.start()

    def restore(self, *flags):
        """Steps 1 to 4. Says whether `recover` ended with 0."""
        self.prepare()
        return self.run("recover", "--accept-loss", "0", *flags)[0] == 0

    def call(self, path, body=None, port=None, timeout=8):
        port = port or self.ports[next(it for it in self.nodes("gateway") if it in self.running)]
        link = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
        try:
            link.request(
                "GET" if body is None else "POST", path, body and json.dumps(body), {"content-type": "application/json"}
            )
            reply = link.getresponse()
            text = reply.read().decode()
            return reply.status, json.loads(text) if text.startswith("{") else text
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            link.close()

    def ask(self, path, body=None, patience=20, **options):
        deadline = time.time() + patience
        while (answer := self.call(path, body, **options))[0] not in (200, 400) and time.time() < deadline:
            time.sleep(0.1)
        if answer[0] == 400 and answer[1]["code"] == 12002:
            # A loss ends the active keyset, and that refusal must not hide a second spend.
            self.keyset = next(it["id"] for it in self.ask("/v1/keysets", **options)[1]["keysets"] if it["active"])
            if any(it["id"] != self.keyset for it in body["outputs"]):
                body["outputs"] = [{**it, "id": self.keyset} for it in body["outputs"]]
                return self.ask(path, body, patience, **options)
        return answer

    def swap_of(self, coin):
        return {
            "inputs": [coin],
            "outputs": [{"id": self.keyset, "amount": coin["amount"], "B_": serial(os.urandom(32).hex())}],
        }

    def spend(self, count, pause=0):
        """Swaps so many coins, one at a time, and returns them. Each has got its 200."""
        coins = [self.purse.pop() for _ in range(count)]
        for coin in coins:
            status, answer = self.ask("/v1/swap", self.swap_of(coin))
            need(status == 200, f"a swap got {status} {answer}")
            time.sleep(pause)
        say(f"{count} swaps got 200")
        return coins

    def try_to_spend(self, count):
        """The same, where a right bank may also make them wait."""
        coins = []
        while (
            len(coins) < count and self.ask("/v1/swap", self.swap_of(coin := self.purse.pop()), patience=10)[0] == 200
        ):
            coins.append(coin)
        say(f"{len(coins)} swaps got 200")
        return coins

    def spend_again(self, coins):
        """How many of these spent coins clear a second time, for other outputs."""
        count = sum(self.ask("/v1/swap", self.swap_of(coin), patience=4)[0] == 200 for coin in coins)
        say(f"{count} of {len(coins)} spent coins cleared a second time")
        return count


def main(scenario):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        code = int(bool(scenario()))
        say("THE BUG SHOWS" if code else "the bug does not show")
    except Exception as error:
        code = 2
        say("set-up failed:", repr(error))
    finally:
        for process in STARTED:
            process.kill()
            process.wait()
        for path in [MEMORY] + [ROOT] * ("KEEP" not in os.environ):
            shutil.rmtree(path, ignore_errors=True)
    sys.exit(code)
