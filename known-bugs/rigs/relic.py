"""A three-zone bank of separate processes, with copies of its disks, a small wallet, and the frame of a repro script."""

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
import uuid

from coincurve import PrivateKey

from s3 import S3

TALLOW = os.environ.get("TALLOW", "tallow")
CONTROL = "--control" in sys.argv
ROLES = ("sequencer", "store", "signer", "gateway")
PRIME, BEGAN = 2**256 - 2**32 - 977, time.time()
ROOT, MEMORY = tempfile.mkdtemp(prefix="tallow-relic-"), tempfile.mkdtemp(prefix="tallow-relic-", dir="/dev/shm")
PORTS, STARTED = iter(range(int(os.environ.get("PORT", 7400)), 65000, 2)), []
ENV = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}


class SetupFailed(Exception):
    pass


def say(*words):
    print(f"[{time.time() - BEGAN:5.1f}]", " ".join(map(str, words)).replace(ROOT, ""), flush=True)


def need(holds, why):
    if not holds:
        raise SetupFailed(why)
    return holds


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


def copy_tree(source, target):
    shutil.rmtree(target, ignore_errors=True)
    subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)


def with_new_boot_id():
    """The start of a command line whose process alone sees another boot id, as in a new container."""
    path = f"{folder('boots')}/{uuid.uuid4()}"
    with open(path, "w") as file:
        file.write(os.path.basename(path) + "\n")
    return [
        "unshare",
        "--mount",
        "--propagation=private",
        "sh",
        "-c",
        'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"',
        path,
    ]


def serial(secret):
    seed = hashlib.sha256(b"Secp256k1_HashToCurve_Cashu_" + secret.encode()).digest()
    for counter in range(999):
        x = hashlib.sha256(seed + counter.to_bytes(4, "little")).digest()
        if pow(int.from_bytes(x, "big") ** 3 + 7, (PRIME - 1) // 2, PRIME) == 1:
            return "02" + x.hex()


def first_json(text):
    found = re.search(r"(?m)^[{\[]", text)
    return json.JSONDecoder().raw_decode(text[found.start() :])[0] if found else {}


class Command:
    """One `tallow` command, which runs beside the script."""

    def __init__(self, program, words, place, env):
        self.words, self.out = [str(it) for it in words], tempfile.TemporaryFile("w+")
        cut = 1 if words[0] in ("treasury", "wallet") else len(words)
        line = [program, *self.words[:cut], "--dir", place, *self.words[cut:]]
        self.process = subprocess.Popen(line, stdout=self.out, stderr=self.out, stdin=subprocess.DEVNULL, env=env)
        STARTED.append(self.process)

    def end(self, timeout=70, show=True, meanwhile=lambda: None):
        """Its exit status, which is None if it ran out of time, and all that it printed."""
        within(timeout, lambda: meanwhile() and False or self.process.poll() is not None)
        code = self.process.poll()
        self.process.kill()
        self.out.seek(0)
        text = self.out.read().strip()
        if show:
            say(
                f"$ tallow {' '.join(self.words)[:200]} -> exit {code}"
                + "".join("\n        | " + it[:500] for it in text.splitlines())
            )
        return code, text


class Bank:
    """One region: an operator's folder, and a machine in each zone. Its wallet blinds with a factor of zero."""

    def __init__(self, archive=None, name="first", settings="", more="", stores=1):
        self.root, self.dir, self.name = folder(name), folder(f"{name}/bank"), name
        self.archive, self.machines, self.settings, self.more = archive, ["a", "b", "c"], settings, more
        self.ports, self.running, self.env, self.program = {}, {}, dict(ENV), TALLOW
        self.roles = (
            [*ROLES] if stores == 1 else ["sequencer", *(f"store{n + 1}" for n in range(stores)), "signer", "gateway"]
        )
        self.has_new_boot_ids = False

    def nodes(self, *parts):
        names = [f"{machine}-{role}" for machine in self.machines for role in self.roles]
        return [name for name in names if not parts or any(part in name for part in parts)]

    def write_plan(self):
        text = f'version = 1\n[bank]\nname = "Test Bank"\n{self.settings}\n' + 'archive = "none"\n' * (
            not self.archive and self.program == TALLOW
        )
        text += f"[public]\nproxy = true\n{self.more}\n" + (f"[archive]\n{self.archive}\n" if self.archive else "")
        for m in self.machines:
            text += f'[[machine]]\nname = "{m}"\nzone = "{m[0]}"\naddress = "127.0.0.1"\ndata = "{self.root}/data"\n'
            for role in self.roles:
                port = self.ports.get(f"{m}-{role}") or self.ports.setdefault(f"{m}-{role}", next(PORTS))
                text += f'[[machine.node]]\nrole = "{role.rstrip("123")}"\nname = "{m}-{role}"\nport = {port}\nthreads = 1\n'
                text += 'memory = "256 MiB"\n' * role.startswith("store")
        with open(f"{self.dir}/bank.toml", "w") as file:
            file.write(text)
        with open(os.open(f"{self.dir}/s3-credentials", os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
            file.write("aws_access_key_id = test\naws_secret_access_key = test\n")

    def create(self):
        self.write_plan()
        self.must("init")
        self.copy()
        for m in self.machines:
            line = [self.program, "format", "--used-permits", folder(f"{self.name}/permits"), f"{self.root}/etc/{m}"]
            subprocess.run(line, check=True, capture_output=True, env=self.env)
        self.start()
        self.must("status", "--wait", "60s")
        self.pubkey = self.ok("/v1/info")["pubkey"]
        self.learn_keyset()
        return self

    def learn_keyset(self):
        self.keyset = next(it["id"] for it in self.ok("/v1/keysets")["keysets"] if it["active"])
        return self.keyset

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

    def start(self, *parts, flags=()):
        for name in [it for it in self.nodes(*parts) if it not in self.running]:
            line = [self.program, "node", f"{self.root}/etc/{name.split('-')[0]}/{name}", *flags]
            if self.has_new_boot_ids and name.endswith("sequencer"):
                line = [*with_new_boot_id(), *line]
            line += [f"--memory-dir={MEMORY}/{self.name}-{name}"] * name.endswith("sequencer")
            with open(f"{self.root}/{name}.log", "a") as log:
                self.running[name] = subprocess.Popen(line, stdout=log, stderr=log, env=self.env)
            STARTED.append(self.running[name])

    def stop(self, *parts, reboot=False, how=signal.SIGKILL):
        names = [it for it in self.running if not parts or any(part in it for part in parts)]
        for name in names:
            self.running[name].send_signal(how)
        for name in names:
            self.running.pop(name).wait()
        for name in self.nodes(*parts) * reboot:
            shutil.rmtree(f"{MEMORY}/{self.name}-{name}", ignore_errors=True)

    def signal(self, number, *parts):
        for name in self.nodes(*parts):
            if name in self.running:
                self.running[name].send_signal(number)

    def log(self, name):
        return open(f"{self.root}/{name}.log", errors="replace").read()

    def snapshot(self, label):
        """Copies every disk at one moment, and gives the folder of the copies."""
        time.sleep(0.3)
        self.signal(signal.SIGSTOP)
        time.sleep(0.05)
        copy_tree(f"{self.root}/data", f"{self.root}/{label}")
        self.signal(signal.SIGCONT)
        return f"{self.root}/{label}"

    def put_back(self, label, *parts):
        for name in self.nodes(*parts):
            if os.path.exists(f"{self.root}/{label}/{name}"):
                copy_tree(f"{self.root}/{label}/{name}", f"{self.root}/data/{name}")

    def wipe(self, *parts):
        """These nodes lose their disks and their memory."""
        self.stop(*parts, reboot=True)
        for name in self.nodes(*parts):
            shutil.rmtree(f"{self.root}/data/{name}", ignore_errors=True)
        say("disks lost:", ", ".join(parts) or f"all of the {self.name} region")

    def begin(self, *words, place=None):
        return Command(self.program, words, place or self.dir, self.env)

    def run(self, *words, place=None, **options):
        return self.begin(*words, place=place).end(**options)

    def must(self, *words, show=False, **options):
        code, text = self.run(*words, show=show, **options)
        need(code == 0, f"tallow {words}: exit {code}: {text}")
        return text

    def json(self, *words, **options):
        return first_json(self.run(*words, "--json", show=False, **options)[1])

    def feed(self, name, after=0, **options):
        text = self.run("treasury", name, "--after", after, **options)[1]
        return [json.loads(line) for line in text.splitlines() if line.startswith("{")]

    def apply(self, *flags, **options):
        """Runs `tallow apply` on the present plan, and copies machines/ as it asks."""
        self.write_plan()
        result = self.run("apply", *flags, meanwhile=self.copy, **options)
        self.copy()
        return result

    def back_up(self, name="second"):
        """A region that has only a copy of bank.toml, vault/ and the treasury's key, as they are now."""
        other = Bank(self.archive, name, self.settings, self.more)
        for part in "vault", "treasury":
            copy_tree(f"{self.dir}/{part}", f"{other.dir}/{part}")
        other.keyset, other.pubkey = self.keyset, self.pubkey
        return other

    def prepare(self):
        """Steps 1 and 2 of "Restoring" in docs/backup.md."""
        self.write_plan()
        self.must("bundles")
        self.copy()
        self.start()

    def call(self, path, body=None, at="", timeout=6, port=None):
        port = port or self.ports[next(it for it in self.nodes("gateway") if it in self.running and it.startswith(at))]
        link = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
        try:
            link.request(
                "GET" if body is None else "POST", path, body and json.dumps(body), {"content-type": "application/json"}
            )
            reply = link.getresponse()
            text = reply.read().decode()
            return reply.status, json.loads(text) if text.startswith("{") else text
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": repr(error)}
        finally:
            link.close()

    def metrics(self, port):
        return self.call("/metrics", port=port)[1]

    def ask(self, path, body=None, patience=20, **options):
        """Sends a request until its answer is final."""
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

    def ok(self, path, body=None, **options):
        status, answer = self.ask(path, body, **options)
        need(status == 200, f"{path} got {status} {answer}")
        return answer

    def outputs(self, amounts):
        """Each keeps its secret in a field that the bank ignores."""
        return [
            {"id": self.keyset, "amount": it, "B_": serial(secret := os.urandom(32).hex()), "s": secret}
            for it in amounts
        ]

    def coins_of(self, request, answer):
        return [
            {"id": it["id"], "amount": it["amount"], "secret": out["s"], "C": it["C_"]}
            for out, it in zip(request["outputs"], answer["signatures"])
        ]

    def note(self, amount, place=None):
        secret, key = os.urandom(32).hex(), json.load(open(f"{place or self.dir}/treasury/key.json"))["key"]
        digest = hashlib.sha256(
            b"Tallow_Note_v1" + bytes.fromhex(self.keyset) + amount.to_bytes(8, "big") + bytes.fromhex(serial(secret))
        )
        return {
            "id": self.keyset,
            "amount": amount,
            "secret": secret,
            "note": PrivateKey(bytes.fromhex(key)).sign_schnorr(digest.digest()).hex(),
        }

    def coins(self, count, amount=64):
        """New coins, from notes of the treasury."""
        return self.spend(*[self.note(amount) for _ in range(count)])

    def swap_of(self, *coins, **more):
        return {"inputs": list(coins), "outputs": self.outputs([it["amount"] for it in coins]), **more}

    def spend(self, *coins):
        request = self.swap_of(*coins)
        return self.coins_of(request, self.ok("/v1/swap", request))

    def melt(self, coin, destination="account 1", **options):
        """The quote if the melt clears, and otherwise None."""
        status, quote = self.ask(
            "/v1/melt/quote/treasury", {"amount": coin["amount"], "unit": "sat", "request": destination}, **options
        )
        if status == 200:
            status, _ = self.ask("/v1/melt/treasury", {"quote": quote["quote"], "inputs": [coin]}, **options)
        say(f"a melt of {coin['amount']} to {destination} got {status}")
        return quote["quote"] if status == 200 else None

    def states(self, *coins, **options):
        status, answer = self.ask("/v1/checkstate", {"Ys": [serial(it["secret"]) for it in coins]}, **options)
        return [it["state"] for it in answer["states"]] if status == 200 else [status] * len(coins)

    def spend_again(self, coins, **options):
        """How many of these spent coins clear a second time, for other outputs. It stops at the first that gets no answer."""
        count = 0
        for coin in coins:
            status = self.ask("/v1/swap", self.swap_of(coin), patience=4, **options)[0]
            count += status == 200
            if status not in (200, 400):
                break
        say(f"{count} of {len(coins)} spent coins cleared a second time")
        return count


def main(scenario):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        code = int(bool(scenario()))
        say("THE BUG SHOWS" if code else "the bug does not show")
    except Exception as error:
        code, trace, lines = 2, error.__traceback__, []
        while trace:
            lines, trace = lines + [trace.tb_lineno], trace.tb_next
        say(f"set-up failed at lines {lines}:", repr(error))
    finally:
        for process in STARTED:
            process.kill()
            process.wait()
        for path in [MEMORY] + [ROOT] * ("KEEP" not in os.environ):
            shutil.rmtree(path, ignore_errors=True)
    sys.exit(code)
