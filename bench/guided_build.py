"""Makes a profile-guided release build: builds a `tallow` that counts, runs a bank with that, and builds again.

It needs Linux, and an `llvm-profdata` of the LLVM release that `rustc -vV` names, which
`rustup component add llvm-tools` installs. The curve arithmetic is compiled without the profile, so that no count leads
the compiler to turn a constant-time choice into a branch. It prints the path of the program last.
"""

import argparse
import os
import shlex
import shutil
import subprocess
import tempfile
from pathlib import Path

from banks import dev_bank

# Code that the training never runs is laid out as cold, so it has each kind of traffic.
TRAINING = (
    "--shape=one-coin --rate=8000",
    "--shape=one-coin --rate=8000 --batch=64 --binary",
    "--shape=wallet --rate=2000 --http2 --retries=0.05 --rivals=0.05",
    "--shape=mixed --rate=1000 --batch=16",
    "--shape=peak --rate=2000",
    "--shape=uneven --rate=3000",
    "--shape=wallet --rate=200 --polls=100",
)
WRAPPER = Path(__file__).resolve().with_name("guided_rustc.sh")
# The wrapper leaves these crates out. This also leaves out their generic functions that other crates compile.
SECRET_ARITHMETIC = "tallow_engine|tallow_curve|secp256k1|subtle"
# Functions without a profile, such as that arithmetic, would otherwise be made small, and not quick.
USE_FLAGS = ["-Cllvm-args=-pgso=false"]


def build(target: Path, flags: list[str], lto: str) -> Path:
    environment = {**os.environ, "CARGO_ENCODED_RUSTFLAGS": "\x1f".join(flags), "RUSTC_WRAPPER": str(WRAPPER)}
    command = ["cargo", "rustc", "--release", "--locked", "--package=tallow", "--bin=tallow", f"--target-dir={target}"]
    # As a setting of Cargo's, `lto` would change every function's name, and so part it from its counts.
    subprocess.run([*command, "--", f"-Clto={lto}"], env=environment, check=True)
    return target / "release/tallow"


def train(tallow: Path, folder: Path) -> None:
    bank = folder / "bank"
    with dev_bank([str(tallow), "dev", f"--archive=file://{folder}/archive"], bank, tls=False):
        for traffic in TRAINING:
            load = [str(tallow), "load", "run", f"--dir={bank}", "--duration=4s", "--audit=0.1", "--threads=2"]
            subprocess.run([*load, *shlex.split(traffic)], check=True, stdout=subprocess.DEVNULL)


def find_profdata() -> str | None:
    """Prefers the one that rustup installs, whose release is sure to fit."""
    libraries = subprocess.run(["rustc", "--print=target-libdir"], check=True, capture_output=True, text=True).stdout
    return shutil.which("llvm-profdata", path=Path(libraries.strip()).parent / "bin") or shutil.which("llvm-profdata")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--profdata", metavar="PROGRAM", help="llvm-profdata (default: rustup's, or that on the path)")
    parser.add_argument("--target-dir", type=Path, default=Path("target/guided"))
    args = parser.parse_args()
    if not (profdata := args.profdata or find_profdata()):
        parser.error("llvm-profdata is missing: run `rustup component add llvm-tools`, or give --profdata")
    target = args.target_dir.resolve()
    counts, profile = target / "counts", target / "tallow.profdata"
    counting = build(target, [f"-Cprofile-generate={counts}"], lto="thin")
    # Build scripts have left counts of their own.
    shutil.rmtree(counts, ignore_errors=True)
    with tempfile.TemporaryDirectory(dir=target) as folder:
        (Path(folder) / "archive").mkdir()
        train(counting, Path(folder))
    subprocess.run([profdata, "merge", f"--no-function={SECRET_ARITHMETIC}", f"--output={profile}", counts], check=True)
    print(build(target, [f"-Cprofile-use={profile}", *USE_FLAGS], lto="fat"))


if __name__ == "__main__":
    main()
