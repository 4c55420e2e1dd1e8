"""Runs the scripts in known-bugs/, each of which shows an open bug on the real programs."""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

ROOT = Path(__file__).resolve().parent.parent
FOLDER = ROOT / "known-bugs"
TOOLS = ROOT / "interop/.tools"
# Most scripts race a fault against a request, so each has several rounds. The first that shows the bug ends it.
ROUNDS = 4
SECONDS_MAX = 300
SHOWN = 1


def list_scripts() -> dict[str, Path]:
    return {script.stem: script for script in sorted(FOLDER.glob("*.py"))}


def play(script: Path) -> subprocess.CompletedProcess[str]:
    """Plays one round in namespaces of its own, so that it has every port and leaves no process behind."""
    program = Path(os.environ.get("TALLOW", ROOT / "target/release/tallow")).resolve(strict=True)
    as_root = ["--map-root-user"] if os.geteuid() else []
    isolated = ["unshare", *as_root, "--net", "--pid", "--kill-child", "--mount-proc"]
    limited = ["sh", "-c", f'ip link set lo up && timeout --signal=KILL {SECONDS_MAX} "$@"; exit $?', "sh"]
    with TemporaryDirectory() as scratch:
        settings = {
            "TALLOW": str(program),
            "PORT": "7400",
            "TMPDIR": scratch,
            "PYTHONPATH": str(FOLDER / "rigs"),
            "DEPLOY": str(ROOT / "deploy"),
            "INTEROP": str(ROOT / "interop"),
            "NUTSHELL": str(TOOLS / "nutshell/bin/cashu"),
        }
        return subprocess.run(
            [*isolated, *limited, str(TOOLS / "python/bin/python"), "-B", str(script)],
            cwd=ROOT,
            env=os.environ | settings,
            text=True,
            errors="replace",
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            check=False,
        )


def shows(script: Path) -> bool:
    began = time.monotonic()
    for number in range(1, ROUNDS + 1):
        played = play(script)
        # Python exits with 1 at an exception too.
        if played.returncode == SHOWN and "Traceback (most recent call last)" not in played.stdout:
            print(f"{script.stem} shows, in round {number}, after {time.monotonic() - began:.0f} s", flush=True)
            return True
    advice = "was not reached" if played.returncode else "no longer shows. If it is fixed, delete its script"
    print(f"{played.stdout[-3000:]}\n{script.stem} {advice}.", flush=True)
    return False


def run_scripts(scripts: list[Path]) -> bool:
    with ThreadPoolExecutor(max(2, len(os.sched_getaffinity(0)) // 2)) as pool:
        shown = list(pool.map(shows, scripts))
    print(f"scripts: {shown.count(True)} passed, {shown.count(False)} failed")
    return all(shown)
