#!/usr/bin/env python3
"""Shows that the simulator can fail.

Breaks each rule in the .toml files beside it in a scratch copy of the source, and runs seeds from zero until one
fails. A rule that the simulator does not reach names a test instead. Prints a Markdown table, and exits with 0 only if
every break was caught by a seed or a test that passes without it.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[3]
SCRATCH = ROOT / "target" / "mutants"
# The simulator's options for hunting the rules of a file, if it needs any.
OPTIONS = {
    "archive.toml": ["--archive"],
    "at_risk.toml": ["--at-risk"],
    "deputy.toml": ["--spread"],
    "healing.toml": ["--heal"],
    "market.toml": ["--market"],
}
FAILURE = re.compile(r"^seed (\d+) failed at \S+: (\w+):", re.MULTILINE)


@dataclass(frozen=True)
class Rule:
    name: str
    options: list[str]
    text: str
    edits: list[list[str]]
    """Each is a path under crates/, some text that occurs once in that file, and what replaces it."""
    disaster: str | None = None
    """The disaster to give every seed, if seeds that draw their own would take too long to find the break."""
    trial: str | None = None
    """The trial under load that finds the break. A seed that only misses a bound on time is passed over."""
    test: list[str] | None = None
    """The arguments to `cargo test` for one test that finds the break, ending with its full name."""
    needs_harm: bool = False
    """Whether to pass over seeds that only get stuck or crash, which say little about safety."""

    def passes_over(self, breach: str) -> bool:
        return breach == "Slow" or (self.needs_harm and breach in {"Stuck", "Crashed"})

    def broken(self, root: Path) -> dict[Path, str]:
        """The new contents of each file that breaking the rule changes."""
        files: dict[Path, str] = {}
        for name, old, new in self.edits:
            path = root / "crates" / name
            source = files.get(path) or path.read_text()
            if source.count(old) != 1:
                raise LookupError(f"{self.name}: {name} has {source.count(old)} copies of {old!r}")
            files[path] = source.replace(old, new)
        return files


def copy_source() -> Path:
    """Brings the scratch copy up to date. Files that are the same keep their times, and so are not built again."""
    tree = SCRATCH / "tree"
    wanted = {
        path.relative_to(ROOT) for path in [*ROOT.glob("Cargo.*"), *ROOT.glob("crates/**/*"), *ROOT.glob("docs/*")]
    }
    for stale in [path for path in tree.rglob("*") if path.relative_to(tree) not in wanted and path.is_file()]:
        stale.unlink()
    for name in wanted:
        source, copy = ROOT / name, tree / name
        if source.is_file() and not (copy.exists() and copy.read_bytes() == source.read_bytes()):
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_bytes(source.read_bytes())
    return tree


def cargo(verb: str, arguments: list[str], tree: Path, threads: int) -> subprocess.CompletedProcess[str]:
    settings = {
        "CARGO_TARGET_DIR": str(SCRATCH / "target"),
        "CARGO_PROFILE_RELEASE_LTO": "off",
        "CARGO_PROFILE_RELEASE_CODEGEN_UNITS": "16",
        "CARGO_PROFILE_RELEASE_INCREMENTAL": "true",
        "RUSTFLAGS": "--allow warnings",
    }
    command = ["cargo", verb, "--quiet", "--release", "--jobs", str(threads), *arguments]
    return subprocess.run(command, cwd=tree, env=os.environ | settings, stdout=subprocess.PIPE, text=True, check=False)


def build(tree: Path, threads: int) -> Path:
    cargo("build", ["--package", "tallow-sim"], tree, threads).check_returncode()
    return SCRATCH / "target" / "release" / "tallow-sim"


def passes(test: list[str], tree: Path, threads: int) -> bool:
    cargo("test", [*test, "--no-run"], tree, threads).check_returncode()
    return " 1 passed;" in cargo("test", [*test, "--", "--exact"], tree, threads).stdout


def first_failure(binary: Path, rule: Rule, seeds: str, threads: int) -> tuple[int, str] | None:
    """The lowest seed that fails, and the check that it fails."""
    command = [str(binary), seeds, *rule.options, "--fail-fast", "--threads", str(threads)]
    if rule.disaster:
        command += ["--disaster", rule.disaster]
    if rule.trial:
        command += ["--load", rule.trial]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    failures = [(int(seed), breach) for seed, breach in FAILURE.findall(result.stdout)]
    if result.returncode != 0 and not failures:
        raise RuntimeError(f"the simulator ended with {result.returncode}: {result.stderr}")
    return min(failures, default=None)


@contextmanager
def breaking(rule: Rule, tree: Path) -> Iterator[None]:
    broken = rule.broken(tree)
    sound = {path: path.read_text() for path in broken}
    try:
        for path, source in broken.items():
            path.write_text(source)
        yield
    finally:
        for path, source in sound.items():
            path.write_text(source)


def hunt(rule: Rule, tree: Path, sound: Path, seeds: int, threads: int) -> tuple[bool, str]:
    """Whether a seed catches the break, and the last two cells of its row."""
    with breaking(rule, tree):
        binary = build(tree, threads)
        failure = first_failure(binary, rule, f"0..{seeds}", threads)
        while failure and rule.passes_over(failure[1]):
            rest = failure[0] + 1
            failure = first_failure(binary, rule, f"{rest}..{seeds}", threads) if rest < seeds else None
    if failure is None:
        return False, f"not caught in {seeds} | "
    own = first_failure(sound, rule, str(failure[0]), 1)
    if own and not rule.passes_over(own[1]):
        return False, f"seed {failure[0]} fails even with no rule broken | "
    return True, f"{failure[0] + 1} | `{failure[1]}`"


def try_test(rule: Rule, test: list[str], tree: Path, threads: int) -> tuple[bool, str]:
    """Like `hunt`, for a rule that names a test."""
    if not passes(test, tree, threads):
        return False, f"its test is missing, or fails with no rule broken | `{test[-1]}`"
    with breaking(rule, tree):
        is_caught = not passes(test, tree, threads)
    return is_caught, f"{'A test' if is_caught else 'not caught by its test'} | `{test[-1]}`"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the rules to break (default: all)")
    parser.add_argument("--seeds", type=int, default=5000, help="how many seeds to try on each (default: 5000)")
    parser.add_argument("--threads", type=int, default=os.cpu_count(), help="default: one for each core")
    parser.add_argument("--check", action="store_true", help="only check that every edit still fits the source")
    options = parser.parse_args()

    rules = {
        name: Rule(name, OPTIONS.get(table.name, []), **fields)
        for table in sorted(HERE.glob("*.toml"))
        for name, fields in tomllib.loads(table.read_text()).items()
    }
    if unknown := set(options.names) - set(rules):
        parser.error(f"no such rule: {', '.join(sorted(unknown))}")
    chosen = [rules[name] for name in options.names or rules]
    misfits = []
    for rule in chosen:
        try:
            rule.broken(ROOT)
        except (LookupError, FileNotFoundError) as misfit:
            misfits.append(str(misfit))
    if misfits or options.check:
        print("\n".join(misfits) or f"All {len(chosen)} rules fit the source.")
        return bool(misfits)

    tree = copy_source()
    sound = Path(shutil.copy(build(tree, options.threads), SCRATCH / "sound"))
    print("| Rule | What it says | Seeds needed | Failed check |\n|---|---|---|---|", flush=True)
    missed = 0
    for rule in chosen:
        try:
            is_caught, found = (
                try_test(rule, rule.test, tree, options.threads)
                if rule.test
                else hunt(rule, tree, sound, options.seeds, options.threads)
            )
        except subprocess.CalledProcessError:
            is_caught, found = False, "its edits do not compile | "
        missed += not is_caught
        flag = f"--disaster {rule.disaster}" if rule.disaster else rule.trial and f"--load {rule.trial}"
        text = f"{rule.text} With `{flag}`." if flag else rule.text
        print(f"| `{rule.name}` | {text} | {found} |", flush=True)
    return bool(missed)


if __name__ == "__main__":
    sys.exit(main())
