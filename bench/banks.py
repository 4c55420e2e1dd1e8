"""Starts and stops the banks that are measured, on loopback."""

import contextlib
import os
import shlex
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

KEYS = {"p256": "ec -pkeyopt ec_paramgen_curve:P-256", "rsa2048": "rsa:2048", "rsa4096": "rsa:4096"}
SELF_SIGNED = (
    "openssl req -x509 -newkey {key} -nodes -keyout public.key -out public.pem "
    "-subj /CN=bench -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE"
)

# BIP-39's first test vector.
CDK_WORDS = " ".join(["abandon"] * 11 + ["about"])
# SQLite with its defaults, no fee, and a payment back end that pays every quote at once.
CDK_CONFIG = """
[info]
url = "http://127.0.0.1:{port}/"
listen_host = "127.0.0.1"
listen_port = {port}
mnemonic = "env:CDK_MINTD_MNEMONIC"
input_fee_ppk = 0
logging = {{ output = "stderr", console_level = "error" }}
[database]
engine = "sqlite"
[payment_backend]
backend = "fakewallet"
unit = "sat"
max_mint = 1099511627776
[fake_wallet]
supported_units = ["sat"]
custom_payment_methods = []
fee_percent = 0.0
reserve_fee_min = 0
min_delay_time = 0
max_delay_time = 0
"""


@contextlib.contextmanager
def running(command: list[str], is_ready: Callable[[], bool], env: dict[str, str] | None = None) -> Iterator[None]:
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env=env) as process:
        try:
            while not is_ready():
                if process.poll() is not None:
                    raise RuntimeError(f"the bank did not start: {shlex.join(command)}")
                time.sleep(0.05)
            yield
        finally:
            process.terminate()


def wait_until_ready(load: subprocess.Popen[str]) -> None:
    """Waits until a `tallow load --wait` has built its requests."""
    assert load.stdout is not None
    said = ""
    while (line := load.stdout.readline()) != "ready\n":
        said += line
        if not line:
            raise RuntimeError(said.strip())


@contextlib.contextmanager
def dev_bank(
    command: list[str], folder: Path, tls: bool, port: int = 0, proxy: str | None = None, key: str = "p256"
) -> Iterator[None]:
    """Runs a command that ends in `tallow dev` and its flags. `proxy` is the address of a proxy to trust."""
    command = [*command, f"--dir={folder}", f"--port={port}", "--no-restart"]
    is_ready = (folder / "cluster.json").exists
    if tls or proxy:
        public = "proxy = true"
        with running(command, is_ready):
            if tls:
                subprocess.run(
                    shlex.split(SELF_SIGNED.format(key=KEYS[key])), cwd=folder, check=True, capture_output=True
                )
                public = f"certificate = '{folder}/public.pem'\nkey = '{folder}/public.key'\nauthority = 'public.pem'"
        if proxy:
            public += f"\ntrusted_proxies = ['{proxy}']"
        plan = folder / "bank.toml"
        plan.write_text(plan.read_text().replace("proxy = true", public))
    with running(command, is_ready):
        yield


@contextlib.contextmanager
def cdk_mintd(command: list[str], folder: Path) -> Iterator[str]:
    """Runs a command that ends in `cdk-mintd`, and gives its URL."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]

    def is_ready() -> bool:
        with socket.socket() as client:
            return client.connect_ex(("127.0.0.1", port)) == 0

    config = folder / "mint.toml"
    config.write_text(CDK_CONFIG.format(port=port))
    command, env = [*command, f"--work-dir={folder}"], {**os.environ, "CDK_MINTD_MNEMONIC": CDK_WORDS}
    create = [*command, "config", "init", "--new-mint", f"--file={config}"]
    subprocess.run(create, env=env, check=True, capture_output=True)
    with running(command, is_ready, env):
        yield f"http://127.0.0.1:{port}"
