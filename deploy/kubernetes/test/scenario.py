"""Follows docs/kubernetes.md, and then moves, drains, scales, upgrades and restores the bank. ./run starts it."""

import collections
import contextlib
import json
import os
import shutil
import subprocess
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cloud_mock import PORT, ROLE, Cloud
from control_plane import HOST, ControlPlane, Json, run, until
from metrics_mock import Metrics
from stand_in import StandIn

SCRIPTS = Path(__file__).resolve().parent.parent
URL = "https://gateway.tallow.svc"
PLAN = f"""version = 1
[bank]
name = "Test"
[kubernetes]
namespace = "tallow"
image = "tallow:first"
secret_provider_class = "keys"
[keys]
file = "/run/tallow-keys/keys.json"
[archive]
url = "s3://bank/tallow"
endpoint = "https://{HOST}:{PORT}"
role = "{ROLE}"
sts_endpoint = "https://{HOST}:{PORT}"
at_risk = 1000000000
[public]
url = "{URL}"
certificate = "/etc/tallow-public/tls.crt"
key = "/etc/tallow-public/tls.key"
authority = "../ca.pem"
"""
MACHINE = """[[machine]]
name = "{0}"
zone = "eu-west-1{0}"
node = [{{ role = "sequencer" }}, {{ role = "store" }}, {{ role = "signer" }}, {{ role = "gateway" }}, {1}]
"""
SPARES = '{ role = "signer", spare = true, replicas = 2 }, { role = "gateway", spare = true, replicas = 2 }'


def kubectl(words: str, stdin: str = "") -> str:
    return run("kubectl", "--namespace=tallow", "--warnings-as-errors", *words.split(), stdin=stdin)


def tallow(words: str, stdin: str = "") -> str:
    return run("tallow", *words.split(), stdin=stdin)


def refusal(action: Callable[[], object]) -> str:
    try:
        action()
    except RuntimeError as error:
        return str(error)
    raise AssertionError("this should have failed")


def edit_plan(old: str, new: str) -> None:
    plan = Path("bank.toml")
    assert old in plan.read_text()
    plan.write_text(plan.read_text().replace(old, new))


def apply_manifests() -> None:
    kubectl("apply --server-side -f -", stdin=tallow("manifests"))


def status(folder: str = ".") -> Json:
    done = subprocess.run(["tallow", "status", "--json", "--dir", folder], capture_output=True, check=False)
    return json.loads(done.stdout or "{}")


@contextlib.contextmanager
def beside(words: str, cue: str) -> Iterator[None]:
    """Runs a command that waits for the operator, who acts once it has printed the cue."""
    with subprocess.Popen(
        ["tallow", *words.split()], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as command:
        assert command.stdout
        said = ""
        while cue not in said and (line := command.stdout.readline()):
            said += line
        assert cue in said, said
        yield
        said += command.stdout.read()
    assert command.returncode == 0, said


def await_lost_history() -> None:
    """It asks as an auditor, since `admin/` would show the sequencers a mark, and so give the loss away."""
    shutil.copytree("auditor", "outside/auditor", dirs_exist_ok=True)
    shutil.copy("bank.toml", "outside")
    until("the bank to notice", lambda: str(status("outside").get("alarms")).count("history lost") == 3)


def health(node: str) -> str:
    return next((str(it["health"]) for it in status().get("nodes", []) if it["name"] == node), "unknown")


class Scenario:
    def __init__(self, plane: ControlPlane, hosts: StandIn, cloud: Cloud, metrics: Metrics) -> None:
        self.plane, self.hosts, self.cloud, self.metrics = plane, hosts, cloud, metrics
        self.spent: list[str] = []

    def await_bank(self) -> None:
        def is_ready() -> bool:
            sets = self.plane.items("/apis/apps/v1/statefulsets")
            return all(
                it["status"].get("readyReplicas", 0) == it["spec"]["replicas"] == it["status"]["replicas"]
                for it in sets
            )

        until("every pod to be ready", is_ready)
        tallow("status --wait 3min")

    def pods(self) -> dict[str, tuple[str, int]]:
        """The address of each, and how often its container has started."""
        return {name: (it.address, it.starts) for name, it in self.hosts.running().items()}

    def outcomes_of_jobs(self) -> set[str]:
        def outcomes() -> set[str]:
            jobs = self.plane.items("/apis/batch/v1/jobs")
            return {next((key for key in ("succeeded", "failed") if key in job["status"]), "") for job in jobs}

        until("the Jobs to end", lambda: "" not in outcomes())
        return outcomes()

    def log_of(self, pod: str) -> str:
        return self.hosts.running()[pod].log.read_text()

    def scale(self, sets: list[str], replicas: int) -> None:
        kubectl(f"scale statefulset {' '.join(sets)} --replicas={replicas}")

    def stop(self, sets: list[str]) -> None:
        self.scale(sets, 0)
        until(
            "the pods to go",
            lambda: (
                not {pod["metadata"]["labels"].get("tallow/set") for pod in self.plane.items("/api/v1/pods")}
                & set(sets)
            ),
        )

    def pay(self) -> None:
        token = tallow("issue 21 --order new")
        assert "cleared: 21" in tallow("wallet -w shop receive --file -", stdin=token)
        self.spent.append(token)

    def no_coin_is_spent_twice(self) -> None:
        for token in self.spent:
            assert "exited with 3" in refusal(lambda: tallow("wallet -w thief receive --file -", stdin=token))  # noqa: B023

    def deploy(self) -> None:
        run(SCRIPTS / "build-image", "tallow:first", self.program)
        Path("bank.toml").write_text(PLAN + "".join(MACHINE.format(it, SPARES * (it == "a")) for it in "abc"))
        tallow("init")
        self.store_keys()
        self.new_bank = tallow("manifests --new-bank")
        kubectl("apply --server-side -f -", stdin=self.new_bank)
        assert "restricted" in refusal(lambda: kubectl("run unfit --image=tallow:first")), "no policy is in force"
        assert self.outcomes_of_jobs() == {"succeeded"}
        kubectl("delete job,secret -l tallow/new-bank")
        apply_manifests()
        self.make_public_certificate_and_token()
        kubectl("wait --for=jsonpath={.status.readyReplicas} --timeout=3m statefulset --all")
        self.await_bank()
        for wallet in ("shop", "thief", "early-thief"):
            tallow(f"wallet -w {wallet} init --url {URL} --ca {self.plane.authority}")
        self.pay()
        assert "keys.json" not in kubectl("get secrets -o json")
        assert "has already run" in refusal(lambda: tallow("manifests --new-bank"))
        for pod in self.plane.items("/api/v1/pods"):
            assert pod["spec"]["nodeName"].startswith(f"host-{pod['metadata']['name'][0]}"), "a pod is in another zone"

    def make_public_certificate_and_token(self) -> None:
        kubectl(f"create secret tls public-tls --cert={self.plane.certificate} --key={self.plane.key}")
        Path("token").write_text(kubectl("create token archive --audience sts.amazonaws.com"))
        os.environ["AWS_WEB_IDENTITY_TOKEN_FILE"] = "token"

    @property
    def program(self) -> Path:
        return self.plane.folder.parent / "bin/tallow"

    def store_keys(self) -> None:
        manager = self.plane.folder / "secret-providers/keys"
        manager.mkdir(parents=True, exist_ok=True)
        Path(shutil.copy("vault/keys.json", "draft")).replace(manager / "keys.json")

    def move_every_pod_to_an_image_with_the_next_program(self) -> None:
        # The copy refuses the original's greetings, as another release would.
        program, label = bytearray(self.program.read_bytes()), b"tallow-wire-version="
        program[program.index(label) + len(label)] += 1
        Path("next").write_bytes(program)
        run(SCRIPTS / "build-image", "tallow:both", self.program, "next")
        before = self.pods()
        edit_plan("tallow:first", "tallow:both")
        apply_manifests()
        kubectl("rollout restart statefulset")
        self.await_bank()
        assert self.pods() == before, "a change of the manifests restarted pods"
        run(SCRIPTS / "replace-pods", "tallow")
        self.await_bank()
        after = self.pods()
        assert after.keys() == before.keys()
        assert not {address for address, _ in before.values()} & {address for address, _ in after.values()}

    def upgrade(self) -> None:
        before = self.pods()
        assert f"{len(before)} nodes run the new program" in tallow("upgrade --patience 3min next")
        run("install", "next", self.program)
        self.await_bank()
        assert self.pods() == before, "the upgrade restarted pods"
        assert not list(Path("machines").glob("*/*/program-*"))
        # Its container starts with the old program, and its pod has kept the marker.
        self.hosts.running()["b-sequencer-0"].signal("KILL")
        until("the new program", lambda: "the installed release is older" in self.log_of("b-sequencer-0"))
        self.await_bank()

    def scale_up_and_down(self) -> None:
        """These spares were stopped during the upgrade, and start with the old program."""
        spares = {"a-spare-signer-1", "a-spare-gateway-1"}
        self.metrics.millicores = 2000
        until("the autoscaler to add pods", lambda: spares <= self.pods().keys())
        self.await_bank()
        until("the spares to be up", lambda: all(health(spare) == "up" for spare in spares))
        before = self.pods()
        run(SCRIPTS / "build-image", "tallow:next", "next")
        edit_plan("tallow:both", "tallow:next")
        apply_manifests()
        self.await_bank()
        assert self.pods() == before, "applying undid the autoscaler's work"
        self.metrics.millicores = 1
        until("the autoscaler to remove pods", lambda: not spares & self.pods().keys())
        self.await_bank()

    def add_a_store(self) -> None:
        with Path("bank.toml").open("a") as plan:
            plan.write('[[machine]]\nname = "b2"\nzone = "eu-west-1b"\nnode = [{ role = "store" }]\n')
        assert "tallow apply" in refusal(apply_manifests)
        with beside("apply", cue="tallow manifests"):
            apply_manifests()
        apply_manifests()
        self.await_bank()
        until("the store to be up", lambda: health("b2-store") == "up")

    def change_secrets_under_running_pods(self) -> None:
        before = self.pods()
        kubectl('patch secret bundle-c-store --field-manager=kubectl -p {"stringData":{"identity.pem":"oops"}}')
        until("the store to complain", lambda: "cannot use the changed files" in self.log_of("c-store-0"))
        kubectl("apply --server-side --force-conflicts -f -", stdin=tallow("manifests --only secrets"))
        tallow("rotate certificates")
        apply_manifests()
        until("new certificates", lambda: all("new internal certificates" in self.log_of(pod) for pod in before))
        self.await_bank()
        assert self.pods() == before, "a change of Secrets restarted pods"

    def drain_a_zone_and_restore_its_volumes(self) -> None:
        zone = "-l topology.kubernetes.io/zone=eu-west-1"
        kubectl(f"drain {zone}c --delete-emptydir-data --timeout=3m")
        assert not [pod for pod in self.pods() if pod.startswith("c-")]
        for role in ("sequencer", "store", "signer", "gateway"):
            eviction = json.dumps({"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": f"b-{role}-0"}})
            url = f"/api/v1/namespaces/tallow/pods/b-{role}-0/eviction"
            assert "disruption budget" in refusal(lambda: kubectl(f"create --raw {url} -f -", stdin=eviction))  # noqa: B023
        self.pay()
        self.restore("early", ["c-sequencer", "c-store", "c-signer"])
        kubectl(f"uncordon {zone}c")
        self.await_bank()
        lines = [json.loads(line) for line in self.log_of("c-sequencer-0").splitlines() if line.startswith("{")]
        opened, joined = (next(it for it in lines if it["message"] == said) for said in ("opened the log", "joining"))
        assert opened["marker"] == "None", "a marker vouched for the snapshot"
        assert joined["floor"] > opened["last"], "the sequencer did not notice what it lacked"

    def take_snapshots(self, name: str, sets: list[str]) -> None:
        """Each is of one instant, as a cloud's is."""
        Path(name).mkdir()
        for each in sets:
            runner = self.hosts.running()[f"{each}-0"]
            volume = self.hosts.volume(f"data-{each}-0")
            run(*runner.runc, "pause", runner.uid)
            run("cp", "-a", volume, f"{name}/{each}")
            run(*runner.runc, "resume", runner.uid)

    def restore(self, name: str, sets: list[str]) -> None:
        for each in sets:
            volume = self.hosts.volume(f"data-{each}-0")
            shutil.rmtree(volume)
            run("cp", "-a", f"{name}/{each}", volume)

    def take_a_new_seed_from_the_mounted_file(self) -> None:
        with beside("rotate seed", cue="vault/keys.json"):
            self.store_keys()
            apply_manifests()
        self.await_bank()

    def expire_the_token(self) -> None:
        self.cloud.tokens_have_expired = True
        until("the archive's alarm", lambda: "ExpiredToken" in str(status().get("alarms")))
        self.cloud.tokens_have_expired = False
        self.await_bank()

    def restore_every_volume(self) -> None:
        sets = [name.removesuffix("-0") for name in self.pods() if "gateway" not in name]
        self.take_snapshots("late", sets)
        self.pay()
        # With `at_risk`, the archive vouches for volumes that are current.
        self.stop(sets)
        self.scale(sets, 1)
        self.await_bank()
        self.stop(sets)
        self.restore("late", sets)
        self.scale(sets, 1)
        await_lost_history()
        spend_again = "wallet -w early-thief --patience 2s receive --file -"
        assert "exited with 4" in refusal(lambda: tallow(spend_again, stdin=self.spent[-1]))
        tallow("recover --accept-loss 0 --last-payout 0")
        tallow("resume payments")
        tallow("resume-mints")
        self.await_bank()

    def restore_the_archive_after_losing_the_namespace(self) -> None:
        count = sum("sequencer" in pod or "store" in pod for pod in self.pods())
        kubectl("delete namespace tallow --timeout=3m")
        apply_manifests()
        self.make_public_certificate_and_token()
        until(
            "every node to run",
            lambda: sum('"message":"opened the' in self.log_of(pod) for pod in self.pods()) == count,
        )
        tallow("recover --accept-loss 0 --last-payout 0")
        tallow("resume payments")
        tallow("resume-mints")
        self.await_bank()

    def refuse_the_jobs_a_second_time(self) -> None:
        self.stop(["a-sequencer"])
        kubectl("delete pvc data-a-sequencer-0")
        jobs = [part for part in self.new_bank.split("---\n") if "a-sequencer" in part]
        kubectl("apply --server-side -f -", stdin="---\n".join(jobs).replace("backoffLimit: 1", "backoffLimit: 0"))
        assert self.outcomes_of_jobs() == {"failed"}
        assert "gets no first log" in self.log_of(next(pod for pod in self.pods() if pod.startswith("new-")))
        kubectl("delete job,secret -l tallow/new-bank")
        self.scale(["a-sequencer"], 1)
        self.await_bank()

    @contextlib.contextmanager
    def under_load(self) -> Iterator[None]:
        """Two generators overlap, so that payments never pause. Each fails on a wrong answer, or on none."""
        is_over = threading.Event()
        # They have their own copies of the files that the steps change.
        Path("../load").mkdir()
        run("cp", "-a", self.program, "bank.toml", "treasury", "../load")

        def pay_on(seconds: int) -> list[Json]:
            reports = []
            while not is_over.is_set():
                flags = f"--rate 100 --shape wallet --retries 0.1 --rivals 0.05 --threads 1 --duration {seconds}s"
                run(*f"../load/tallow load run --dir ../load --real-money {flags} --json {seconds}.json".split())
                reports.append(json.loads(Path(f"{seconds}.json").read_text()))
            return reports

        with ThreadPoolExecutor() as pool:
            generators = [pool.submit(pay_on, seconds) for seconds in (5, 7)]
            try:
                yield
            finally:
                is_over.set()
            reports = [report for generator in generators for report in generator.result()]
        resent = sum((collections.Counter(it["tally"]["failures"]) for it in reports), collections.Counter[str]())
        cleared, p99_ms = sum(it["cleared"] for it in reports), max(it["p99_ms"] for it in reports)
        print(f"{cleared} payments cleared, and the worst run's p99 was {p99_ms:.0f} ms")
        print(f"requests that were sent again: {dict(resent)}")
        # A request may cross a gateway's close of its connection, but none may get an error.
        assert not [reason for reason in resent if "HTTP" in reason]

    def play(self) -> None:
        began = time.monotonic()

        def step(action: Callable[[], None]) -> None:
            print(f"[{time.monotonic() - began:3.0f} s] {action.__name__.replace('_', ' ')}")
            action()
            self.pay()

        step(self.deploy)
        self.take_snapshots("early", ["c-sequencer", "c-store", "c-signer"])
        with self.under_load():
            step(self.move_every_pod_to_an_image_with_the_next_program)
            step(self.upgrade)
            step(self.scale_up_and_down)
            step(self.add_a_store)
            step(self.change_secrets_under_running_pods)
            step(self.drain_a_zone_and_restore_its_volumes)
            step(self.refuse_the_jobs_a_second_time)
        step(self.take_a_new_seed_from_the_mounted_file)
        step(self.expire_the_token)
        step(self.restore_every_volume)
        step(self.restore_the_archive_after_losing_the_namespace)
        step(self.no_coin_is_spent_twice)
        tallow("audit")
        tallow("verify-archive")
        print(f"[{time.monotonic() - began:3.0f} s] passed")


def give_up(error: BaseException, logs: Path) -> None:
    """Ends at once, since other threads may wait for the one that failed. Every process ends with this one."""
    for log in sorted(logs.glob("*-10.*.log"), key=lambda log: log.stat().st_mtime)[-20:]:
        print(f"== {log.name}", *(line[:300] for line in log.read_text().splitlines()[-8:]), sep="\n")
    traceback.print_exception(error)
    os._exit(1)


def main(scratch: Path, command: list[str]) -> None:
    folder = scratch / "cluster"
    folder.mkdir()
    for place in (folder, "/run"):
        run("mount", "-t", "tmpfs", "-o", "mode=755", "tmpfs", place)
    (folder / "storage.conf").write_text(
        f'[storage]\ndriver = "vfs"\ngraphroot = "{folder}/images"\nrunroot = "/run/images"\n'
    )
    os.environ.update(
        HOME=str(folder), TMPDIR=str(folder), CONTAINERS_STORAGE_CONF=f"{folder}/storage.conf", BUILDER="buildah"
    )
    sys.excepthook = lambda _, error, __: give_up(error, folder / "logs")
    threading.excepthook = lambda failure: give_up(failure.exc_value or SystemExit(), folder / "logs")
    plane = ControlPlane(folder)
    os.environ["SSL_CERT_FILE"] = str(plane.authority)
    hosts, cloud, metrics = StandIn(plane), Cloud(plane), Metrics(plane)
    hosts.start()
    if command:
        print(f"The bucket and STS are at https://{HOST}:{PORT}, for the role {ROLE}.")
        print("Pods run the images that build-image builds here, with no push. The zones are eu-west-1a, b and c.")
        print(f"The pods' logs are in ~/logs. ~/tls.crt and ~/tls.key serve {URL}, under the authority ~/ca.pem.")
        os._exit(subprocess.run(command, check=False).returncode)
    (folder / "bank").mkdir()
    os.chdir(folder / "bank")
    Scenario(plane, hosts, cloud, metrics).play()
    os._exit(0)


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2:])
