"""One signer's ceiling on 8 and on 24 cores of a 32-core machine. The rest of the bank has cores 0 to 7.

one_signer.py GENERATOR NAME=PROGRAM:LAYOUT... where a layout is 8, 24, or 3x8 for three signers on the same 24 cores.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "bench"))
import capacity

TRAFFIC = "--shape wallet --batch 32 --binary"
KEEP_ONE = capacity.keep_one_signer


def keep_all(folder: Path, cores: str | None) -> None:
    for node in json.loads((folder / "cluster.json").read_text())["nodes"]:
        if node["role"] == "signer":
            subprocess.run(["taskset", "-acp", str(cores), str(node["pid"])], check=True, stdout=subprocess.DEVNULL)


for text in sys.argv[2:]:
    name, rest = text.split("=")
    program, layout = rest.split(":")
    is_small = layout == "8"
    capacity.keep_one_signer = keep_all if layout == "3x8" else KEEP_ONE
    args = argparse.Namespace(
        generator=sys.argv[1],
        one_signer=24 if layout == "24" else 8,
        signer_cores="8-15" if is_small else "8-31",
        bank_cores="0-7",
        load_cores="8-31",
        seconds=4,
        scratch=".",
        dev="",
        soak=False,
        perf=None,
        within=None,
    )
    scale = 1.7 if capacity.processor() == "With IFMA" else 1
    run = capacity.run(program, TRAFFIC, scale * (52_000 if is_small else 120_000), args)
    print(name, layout, capacity.describe([run]), flush=True)
