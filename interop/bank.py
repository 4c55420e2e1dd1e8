"""A throw-away bank on loopback, driven through the `tallow` command and Cashu HTTP alone."""

import json
import os
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

TALLOW = Path(os.environ.get("TALLOW", Path(__file__).parent.parent / "target/release/tallow")).resolve()
PORTS_PER_BANK = 100
# Below the range from which Linux picks the ports of outgoing connections.
PORTS = range(24_000, 32_000)
PATIENCE_SECONDS = 90


@dataclass(frozen=True)
class Bank:
    """A running bank: its folder, and the gateway that its tokens name."""

    folder: Path
    url: str

    def issue(self, amount: int) -> str:
        """Returns a token of new money."""
        return self._command("issue", str(amount)).strip()

    def treasury(self, *arguments: str) -> str:
        """Acts as the bank's core system, and returns what it prints."""
        return self._command("treasury", *arguments)

    def set_fee(self, fee_ppk: int) -> None:
        """Gives a bank that had no fee one, and a new seed, whose keysets charge it."""
        plan, before = self.folder / "bank.toml", self.active_keyset()
        plan.write_text(plan.read_text().replace("fee_ppk = 0", f"fee_ppk = {fee_ppk}"))
        self._command("apply")
        self._command("rotate seed")
        wait_until(lambda: self.active_keyset() != before, "a new active keyset")

    def revoke(self) -> None:
        """Revokes the keysets of every seed but the latest."""
        self._command("revoke")

    def audit(self) -> None:
        """Fails unless the records agree with the totals."""
        self._command("audit")

    def keysets(self) -> dict[str, bool]:
        """Returns the id of each listed keyset, and whether it is active."""
        with build_opener(ProxyHandler({})).open(f"{self.url}/v1/keysets", timeout=PATIENCE_SECONDS) as reply:
            return {keyset["id"]: keyset["active"] for keyset in json.load(reply)["keysets"]}

    def active_keyset(self) -> str:
        """Returns the id of the active keyset. There must be exactly one, or cdk-cli would pick at random."""
        (active,) = (keyset for keyset, is_active in self.keysets().items() if is_active)
        return active

    def wait_for_rotation(self) -> None:
        """Returns as soon as another keyset is the active one."""
        before = self.active_keyset()
        wait_until(lambda: self.active_keyset() != before, "a new active keyset")

    def _command(self, name: str, *arguments: str) -> str:
        command = [str(TALLOW), *name.split(), "--dir", str(self.folder), *arguments]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True, timeout=PATIENCE_SECONDS).stdout


@contextmanager
def running_bank(folder: Path, *flags: str) -> Iterator[Bank]:
    """Runs `tallow dev` in a new folder, and audits the bank before stopping it."""
    cluster = folder / "cluster.json"
    with free_ports() as port:
        dev = subprocess.Popen([str(TALLOW), "dev", "--dir", str(folder), "--port", str(port), *flags])
        try:
            wait_until(lambda: cluster.exists() or dev.poll() is not None, str(cluster))
            assert dev.poll() is None, f"tallow dev exited with status {dev.returncode}"
            bank = Bank(folder, json.loads(cluster.read_text())["gateways"][0])
            yield bank
            bank.audit()
        finally:
            dev.terminate()
            dev.wait(PATIENCE_SECONDS)


def wait_until(condition: Callable[[], bool], what: str) -> None:
    """Polls until the condition holds."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {PATIENCE_SECONDS} s for {what}")
        time.sleep(0.1)


@contextmanager
def free_ports() -> Iterator[int]:
    """Yields the first of a block of free ports. Holding the port before the block keeps other test processes out."""
    for guard_port in PORTS[:: PORTS_PER_BANK + 1]:
        try:
            guard = socket.create_server(("127.0.0.1", guard_port))
        except OSError:
            continue
        with guard:
            if all(_is_free(guard_port + 1 + offset) for offset in range(PORTS_PER_BANK)):
                yield guard_port + 1
                return
    raise OSError(f"no {PORTS_PER_BANK} free ports in a row in {PORTS}")


def _is_free(port: int) -> bool:
    try:
        socket.create_server(("127.0.0.1", port)).close()
    except OSError:
        return False
    return True
