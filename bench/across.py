"""Measures a bank on separate machines: a list of runs, each on a new bank, back to back.

  prepare  makes a folder with a bank for each run. Copy it, and the programs, to every host.
  archive  runs an S3 server, on a host of its own, until it is stopped. It needs `weed` on the PATH.
  host     runs one host's part. Start it on all hosts at about the same time; their clocks must agree.
  report   prints the results, which the first generator's host collects.

Hosts are listed as for `plan.py`, and a generator's has the role `load`. A run is PROGRAM,MACHINES,SHAPE,RATE,SECONDS:

  new,15,one-coin,1000000,60           a bank that uses 15 of the signing machines, a third of them in each zone
  new,15,one-coin,500000,60,lose-zone  the leader's zone is killed after a quarter of the time, and is back at half
  new,15,peak,50000,60,zone-down       the last zone is killed before the clock starts, and is back for the audit
  new,6,one-coin,900000,60,--batch=64  further flags for `tallow load`
  new,6,wallet,50000,60,at_risk=0      that setting of the archive, which needs `--archive` [default: no limit]
  ledger,6,ledger,3400000,20           the program is `ledger-bench`, with a stand-in for each signer and store

To inject faults from outside, such as a loss of power, prepare one run, start its machines with `tallow start`, and
run `host --generators-only` on the generators' hosts.

Use a private network: the hosts wait for each other on a port that asks for no password.
"""

import argparse
import contextlib
import json
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from subprocess import DEVNULL, PIPE, Popen
from typing import Any

import across_report
from across_floor import Relay
from across_hosts import Host, Meter, Rendezvous, Run, choose, parse_hosts, parse_run
from archive import plan_archive, s3_server
from faults import Node, metrics, read_nodes, sleep_until

MIX = "--retries=0.02 --rivals=0.005 --hot=0.002 --audit=0.01"
CERTIFICATE = (
    "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -out cert.pem "
    "-subj /CN=bench -addext basicConstraints=critical,CA:FALSE -addext"
)
START_S_MAX = 30
ARCHIVE_PORT = 8333
LEDGER_PORT = 7100
LEDGER_WARM_UP_S = 2
# From when the last generator is ready until the timed phase, in which they connect.
CONNECT_S = 3
ELECTION_S = 1
PEAK_KEYSETS = 6
CATCH_UP_S_MAX = 120


def prepare(args: argparse.Namespace) -> None:
    hosts, programs = parse_hosts(args.hosts.read_text()), dict(it.split("=", 1) for it in args.program)
    if unknown := {args.generator, *(run.program for run in args.runs)} - set(programs):
        sys.exit(f"no --program is named {', '.join(unknown)}")
    if not args.archive and any(run.at_risk for run in args.runs):
        sys.exit("at_risk needs --archive")
    folder = args.folder.resolve()
    folder.mkdir()
    names = ",".join(f"{'IP' if host.name[0].isdigit() else 'DNS'}:{host.name}" for host in hosts)
    subprocess.run([*CERTIFICATE.split(), f"subjectAltName={names}"], cwd=folder, check=True, capture_output=True)
    for number, run in enumerate(args.runs):
        bank, program = folder / str(number), programs[run.program]
        used = [host for host in choose(hosts, run.machines) if not host.has("load")]
        bank.mkdir()
        if run.shape == "ledger":
            (bank / "key").write_bytes(subprocess.check_output([program, "keygen"]))
            continue
        plan = [sys.executable, str(Path(__file__).with_name("plan.py")), f"--tls={folder}", f"--data={args.data}"]
        lines = "".join(f"{host.zone} {host.name} {' '.join(host.nodes)}\n" for host in used)
        (bank / "bank.toml").write_text(subprocess.check_output(plan, input=lines, text=True))
        if args.archive:
            plan_archive(bank, args.archive, ARCHIVE_PORT, run.at_risk)
        subprocess.run([program, "init", f"--dir={bank}"], check=True, stdout=DEVNULL)
    settings = {"programs": programs, "generator": args.generator, "data": args.data, "load": args.load}
    (folder / "runs.json").write_text(json.dumps({"hosts": hosts, "runs": args.runs, **settings}))


def serve_archive(args: argparse.Namespace) -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.suppress(KeyboardInterrupt), s3_server(args.host, ARCHIVE_PORT):
        print("ready", flush=True)
        signal.pause()


def become_ready(nodes: list[Node], seconds: float) -> bool:
    deadline = time.time() + seconds
    while not (is_up := all(metrics(node).get("tallow_ready") for node in nodes)) and time.time() < deadline:
        time.sleep(0.1)
    return is_up


class Part:
    """One host's part in one run."""

    def __init__(self, args: argparse.Namespace, number: int, meet: Rendezvous, stack: contextlib.ExitStack) -> None:
        self.settings = json.loads((args.folder / "runs.json").read_text())
        self.run, self.meet, self.stack = Run(*self.settings["runs"][number]), meet, stack
        self.hosts = choose([Host(*it) for it in self.settings["hosts"]], self.run.machines)
        self.host = next((host for host in self.hosts if host.name == args.host), Host("", args.host, []))
        self.program = self.settings["programs"][self.run.program]
        self.is_generators_only = args.generators_only
        # A new seed reaches the signers through their hosts.
        self.keysets = PEAK_KEYSETS if self.run.shape == "peak" and not args.generators_only else 1
        self.log = stack.enter_context((args.out / f"{number}-{args.host}.log").open("w"))
        # Nodes write in their bundles, so each host has a copy.
        self.work = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.bank = Path(shutil.copytree(args.folder / str(number), self.work / "bank"))
        self.memory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        self.processes: dict[str, Popen[str]] = {}

    def start(self, name: str, *command: str | Path, piped: bool = False) -> Popen[str]:
        process = Popen(command, stdin=PIPE, stdout=PIPE if piped else self.log, stderr=self.log, text=True)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        self.processes[name] = process
        return process

    def data_folder(self, name: str) -> Path:
        """It is deleted after the run, so it must be new."""
        folder = Path(self.settings["data"]) / name
        folder.mkdir(parents=True)
        self.stack.callback(shutil.rmtree, folder)
        return folder

    def start_node(self, node: Node) -> None:
        memory = [f"--memory-dir={self.memory / node.name}"] if node.role == "sequencer" else []
        self.start(node.name, self.program, "node", self.bank / "machines" / node.machine / node.name, *memory)

    def start_generator(self, nodes: list[Node]) -> Popen[str]:
        """It uses its own zone's gateways, unless a zone may be lost."""
        run, count = self.run, sum(host.has("load") for host in self.hosts)
        uses_all = run.loses_zone or self.is_generators_only
        near = [node for node in nodes if node.role == "gateway" and (uses_all or node.zone == self.host.zone)]
        urls = ",".join(f"https://{node.host}:{node.port}" for node in near)
        flags = f"--shape={run.shape} --rate={run.rate // count} --duration={run.seconds}s {self.settings['load']}"
        command = ["load", "run", "--wait", f"--dir={self.bank}", f"--url={urls}", f"--json={self.work}/load.json"]
        command += [*shlex.split(flags), *run.flags, f"--keysets={self.keysets}"]
        return self.start("load", self.generator(), *command, piped=True)

    def rotate_keysets(self, load: Popen[str] | None) -> None:
        """Opens the next keyset whenever every generator has bought its coins of the last."""
        for number in range(1, self.keysets):
            while load and load.poll() is None and Path(self.log.name).read_text().count("for a new keyset") < number:
                time.sleep(0.1)
            self.meet("funded")
            files = sorted(self.bank.glob("machines/*/*-signer*/keys.json"))
            if self.meet.is_first:
                rotation = self.start("rotate", self.program, "rotate", "seed", f"--dir={self.bank}", piped=True)
                assert rotation.stdout is not None
                # By its first line it has written the new seed, which it now waits for the signers to get.
                rotation.stdout.readline()
                self.meet([file.read_text() for file in files])
                rotation.communicate()
            else:
                for file, keys in zip(files, self.meet(None)[0], strict=True):
                    file.write_text(keys)

    def generator(self) -> str:
        return str(self.settings["programs"][self.settings["generator"]])

    def measure_bank(self) -> dict[str, Any]:
        nodes = read_nodes(self.bank)
        own = [node for node in nodes if node.host == self.host.name]
        for node in own:
            self.data_folder(node.name)
        for machine in {node.machine for node in own if node.role == "sequencer"}:
            subprocess.run([self.program, "format", self.bank / "machines" / machine], stdout=self.log, check=True)
        self.meet("formatted")
        for node in own:
            self.start_node(node)
        if not all(self.meet(become_ready(nodes if self.is_generators_only else own, START_S_MAX))):
            return {"failure": "the bank did not start"}
        load = self.start_generator(nodes) if self.host.has("load") else None
        self.rotate_keysets(load)
        is_ready = not load or bool(load.stdout and load.stdout.readline())
        self.meet("prepared")
        down = [node for node in own if self.run.fault == "zone-down" and node.zone == nodes[-1].zone]
        for node in down:
            self.processes[node.name].kill()
        relay = self.stack.enter_context(Relay(self.host.name, self.settings["data"]))
        time.sleep(ELECTION_S)
        leads = any(metrics(node).get("tallow_sequencer_leads") for node in own)
        answers = self.meet({"at": time.time(), "is_ready": is_ready, "leads": leads and self.host.zone})
        if not all(answer["is_ready"] for answer in answers):
            return {"failure": "a generator could not prepare"}
        start = round(max(answer["at"] for answer in answers)) + CONNECT_S
        if load and load.stdin:
            print(start, file=load.stdin, flush=True)
        sleep_until(start)
        if self.meet.is_first:
            watch = ["trace", "--json", f"--dir={self.bank}", f"--for={self.run.seconds}s"]
            self.start("trace", self.generator(), *watch, piped=True)
        meter = Meter(self.processes)
        leading = [answer["leads"] for answer in answers]
        if self.run.loses_zone and self.host.zone in leading:
            self.lose(own, start)
        leader = next((it for it in self.hosts if it.has("sequencer") and it.zone in leading), None)
        up = [it for it in self.hosts if self.run.fault != "zone-down" or it.zone != nodes[-1].zone]
        bare = (
            relay.probe(up, self.host.zone, leader, self.run.seconds)
            if load and leader and not self.run.loses_zone
            else []
        )
        sleep_until(start + self.run.seconds)
        result = {
            **meter.read(),
            "bare_ms": bare,
            "leads": any(metrics(node).get("tallow_sequencer_leads") for node in own),
        }
        if load and load.wait() != 0:
            result["failure"] = "a generator's checks failed"
        if (report := self.work / "load.json").exists():
            result["load"] = report.read_text()
            waits = json.loads(result["load"])["tally"]["latency"]["payment"]
            result["waits"] = {key: waits[key] for key in ("p50_ms", "p99_ms")}
            result["done_s"] = json.loads(result["load"])["tally"]["last_cleared_s"]
        self.meet("checked")
        for node in down:
            self.start_node(node)
        if not become_ready(down, CATCH_UP_S_MAX):
            result["failure"] = "the zone did not catch up"
        self.meet("whole")
        if self.meet.is_first:
            result["trace"] = json.loads(self.processes["trace"].communicate()[0] or "null")
            if self.start("audit", self.program, "audit", f"--dir={self.bank}").wait() != 0:
                result["failure"] = "the audit failed"
        return result

    def lose(self, nodes: list[Node], start: int) -> None:
        sleep_until(start + self.run.lost_s.start)
        for node in nodes:
            self.processes[node.name].kill()
        sleep_until(start + self.run.lost_s.stop)
        for node in nodes:
            self.start_node(node)

    def measure_ledger(self) -> dict[str, Any]:
        def places(role: str) -> list[Host]:
            """The host of each node with the role."""
            return [host for host in self.hosts for node in host.nodes if node.partition(":")[0] == role]

        def start(role: str, index: int, *flags: str) -> Popen[str]:
            return self.start(f"{role}{index}", self.program, role, *flags, *bank, piped=role != "sequencer")

        zones = [host.zone for host in places("sequencer")]
        addresses = ",".join(f"{host.name}:{LEDGER_PORT + zone}" for zone, host in enumerate(places("sequencer")))
        bank = [f"--key={self.bank}/key", f"--sequencers={addresses}", f"--stores={len(places('store')) // len(zones)}"]
        zone = zones.index(self.host.zone) if self.host.nodes else 0
        if self.host.has("sequencer"):
            start("sequencer", zone, f"--zone={zone}", f"--dir={self.data_folder(f'log{zone}')}")
        near = [host for host in places("store") if host.zone == self.host.zone]
        indexes = [len(zones) * rank + zone for rank, host in enumerate(near) if host == self.host]
        stores = [start("store", index, f"--index={index}") for index in indexes]
        began = max(self.meet(time.time())) + CONNECT_S
        sleep_until(began)
        load = [f"--rate={self.run.rate // len(places('signer'))}", f"--seconds={self.run.seconds}"]
        indexes = [index for index, host in enumerate(places("signer")) if host == self.host]
        signers = [start("signer", index, f"--index={index}", *load) for index in indexes]
        sleep_until(began + LEDGER_WARM_UP_S)
        meter = Meter(self.processes)
        time.sleep(self.run.seconds)
        result = meter.read()
        lines = [[field.split("=") for field in signer.communicate()[0].split()] for signer in signers]
        result["claims"] = [{key: float(value) for key, value in line} for line in lines if line]
        if any(signer.returncode != 0 for signer in signers):
            result["failure"] = "a signer's checks failed"
        self.meet("answered")
        # A store that has kept up needs no longer than this for the last commit.
        time.sleep(1)
        for store in stores:
            store.kill()
            result["records"] = result.get("records", 0) + int(["0", *store.communicate()[0].split()][-1])
        return result


def run_host(args: argparse.Namespace) -> None:
    settings = json.loads((args.folder / "runs.json").read_text())
    hosts = [Host(*it) for it in settings["hosts"]]
    hosts = [host for host in hosts if host.has("load") or not args.generators_only]
    first = next((host for host in hosts if host.has("load")), hosts[0])
    meet = Rendezvous(first.name, args.port, args.host == first.name, len(hosts))
    for folder in (args.out, Path(settings["data"])):
        folder.mkdir(parents=True, exist_ok=True)
    for number, run in enumerate(Run(*it) for it in settings["runs"]):
        began = time.time()
        with contextlib.ExitStack() as stack:
            part = Part(args, number, meet, stack)
            result = part.measure_ledger() if run.shape == "ledger" else part.measure_bank()
            results = meet({"host": part.host, **result}, share=False)
            if meet.is_first:
                load = merge(part, [it.pop("load") for it in results if "load" in it], args.out / f"{number}.json")
                line = {"run": run, "took_s": time.time() - began, "hosts": results, "load": load}
                with (args.out / "results.jsonl").open("a") as file:
                    print(json.dumps(line), file=file)


def merge(part: Part, reports: list[str], merged: Path) -> object:
    if not reports:
        return None
    paths = [part.work / f"{index}.json" for index in range(len(reports))]
    for path, report in zip(paths, reports, strict=True):
        path.write_text(report)
    part.start("merge", part.generator(), "load", "merge", *paths, f"--json={merged}").wait()
    return json.loads(merged.read_text())


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, fromfile_prefix_chars="@"
    )
    commands = parser.add_subparsers(required=True)
    setup = commands.add_parser("prepare", help="make the folder")
    setup.set_defaults(act=prepare)
    setup.add_argument("folder", type=Path, help="it must have the same path on every host")
    setup.add_argument("runs", nargs="+", type=parse_run, metavar="RUN", help="or @FILE, with one on each line")
    setup.add_argument("--hosts", type=Path, required=True, help="the file of hosts")
    setup.add_argument("--program", action="append", required=True, metavar="NAME=PATH", help="its path on every host")
    setup.add_argument("--generator", default="new", metavar="NAME", help="the program that sends every run's load")
    setup.add_argument("--data", default="/var/lib/tallow", help="where nodes keep their state during a run")
    setup.add_argument("--load", default=f"--http2 --streams=512 --connections=24 {MIX}", help="flags for `load run`")
    setup.add_argument("--archive", metavar="HOST", help="where `archive` runs [default: the banks have none]")
    archive = commands.add_parser("archive", help="run the S3 server")
    archive.set_defaults(act=serve_archive)
    archive.add_argument("--host", required=True, help="this host, as the others name it")
    host = commands.add_parser("host", help="run one host's part")
    host.set_defaults(act=run_host)
    host.add_argument("folder", type=Path)
    host.add_argument("--host", required=True, help="this host, as the file of hosts names it")
    host.add_argument("--out", type=Path, required=True, help="the folder for logs and results")
    host.add_argument("--port", type=int, default=7099, help="where the hosts wait for each other")
    host.add_argument("--generators-only", action="store_true", help="the bank is already running")
    report = commands.add_parser("report", help="print the results")
    report.set_defaults(act=lambda args: across_report.report(args.results, args.detail))
    report.add_argument("results", nargs="+", type=Path, help="results.jsonl")
    report.add_argument("--detail", action="store_true", help="add where each run's time went")
    args = parser.parse_args()
    args.act(args)


if __name__ == "__main__":
    main()
