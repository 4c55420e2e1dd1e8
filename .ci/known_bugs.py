#!/usr/bin/env python3
"""Lists and runs the tests that are marked as expected to fail, and compares them with the known issues."""

import argparse
import json
import re
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
PYTEST = ROOT / "interop/.tools/python/bin/pytest"
PAGE = "docs/known-issues.md"
ID = r"[a-z][a-z0-9-]*-\d+[a-z]?"
PYTHON_MARK = re.compile(rf'@known_bug\("(?P<ids>{ID}(?:, {ID})*)"\)\ndef (?P<test>\w+)')
RUST_MARK = re.compile(
    rf'#\[ignore = "known bug: (?P<ids>{ID}(?:, {ID})*)"\]\s*'
    r'#\[should_panic\(\s*expected = "[^"]{10,}"\s*\)\]\s*'
    r"(?:async )?fn (?P<test>\w+)"
)


@dataclass(frozen=True)
class Mark:
    ids: tuple[str, ...]
    test: str
    file: Path


def read_marks(files: str, opening: str, form: re.Pattern[str]) -> Iterator[Mark]:
    for file in sorted(ROOT.glob(files)):
        text = file.read_text()
        for start in re.finditer(re.escape(opening), text):
            mark = form.match(text, start.start())
            if mark is None:
                line = text.count("\n", 0, start.start()) + 1
                sys.exit(f"{file.relative_to(ROOT)}:{line}: this mark is not of the form in CONTRIBUTING.md")
            yield Mark(tuple(mark["ids"].split(", ")), mark["test"], file.relative_to(ROOT))


def package_of(mark: Mark) -> Path:
    return next(folder for folder in (ROOT / mark.file).parents if (folder / "Cargo.toml").exists())


def build(marks: list[Mark], whole: bool) -> Iterator[tuple[str, Path]]:
    """The test programs that may hold these marks, each with the folder that it runs in."""
    folders = sorted({package_of(mark) for mark in marks})
    # The whole workspace is what `cargo test --workspace` has built already.
    for scope in ["--workspace"] if whole else [f"--manifest-path={folder}/Cargo.toml" for folder in folders]:
        command = ["cargo", "test", scope, "--no-run", "--message-format=json-render-diagnostics"]
        for line in subprocess.check_output(command, cwd=ROOT, text=True).splitlines():
            built = json.loads(line)
            if built.get("executable") and built["profile"]["test"]:
                yield built["executable"], Path(built["manifest_path"]).parent


def run_program(program: str, folder: Path, marks: list[Mark]) -> tuple[list[str], bool]:
    """Runs the marked tests of one program. Returns their names, and whether each failed as expected."""
    listed = subprocess.check_output([program, "--ignored", "--list", "--format=terse"], text=True)
    by_name = {mark.test: mark for mark in marks}
    paths = {path: name for path, name in re.findall(r"(?m)^((?:\S+::)?(\w+)): test$", listed) if name in by_name}
    if not paths:
        return [], True
    command = [program, "--ignored", "--exact", *paths]
    ran = subprocess.run(command, cwd=folder, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, check=False)
    report = ran.stdout
    for section in ran.stdout.split("\n---- ")[1:]:
        mark = by_name[paths[section.split()[0]]]
        if "test did not panic as expected" in section:
            advice = "no longer shows. If it is fixed, take the mark off and remove it from the known issues"
        else:
            advice = "was not reached. The test failed for another reason than the marked one"
        report += f"{mark.file}: {mark.test}: {', '.join(mark.ids)} {advice}.\n"
    print(report, end="", flush=True)
    return list(paths.values()), ran.returncode == 0


def run_in_rust(marks: list[Mark], whole: bool) -> bool:
    programs, began = list(build(marks, whole)), time.monotonic()
    with ThreadPoolExecutor(len(programs) or 1) as pool:
        results = list(pool.map(lambda built: run_program(built[0], built[1], marks), programs))
    missed = {mark.test for mark in marks}.difference(*(names for names, _ in results))
    for test in sorted(missed):
        print(f"{test} is marked, but is in no test program.")
    print(f"Ran {len(marks) - len(missed)} tests of known bugs in {time.monotonic() - began:.0f} s.")
    return not missed and all(passed for _, passed in results)


def run_in_python(marks: list[Mark]) -> bool:
    tests = [f"{mark.file}::{mark.test}" for mark in marks]
    return not tests or subprocess.run([PYTEST, *tests], cwd=ROOT, check=False).returncode == 0


def compare_with_page(page: str, marks: list[Mark]) -> Iterator[str]:
    """Each row of the known issues links to a file in the journal, which names the marked tests of those bugs."""
    section = (ROOT / page).read_text().split("# Known issues\n")[1].replace("(../journal/", "(journal/")
    causes: dict[str, str] = {}
    for row in re.findall(r"(?m)^\| (?!If you \|).*", section):
        links = re.findall(rf"\[({ID}(?:, {ID})*)\]\((journal/[^)#]+)", row)
        if not links:
            yield f"This known issue links no id to the journal: {row}"
        for names, file in links:
            ids, text = names.split(", "), " ".join((ROOT / file).read_text().split())
            causes |= {bug: causes.get(bug, "") + text for bug in ids}
            is_tested = any(bug in mark.ids for mark in marks for bug in ids)
            if not is_tested and not re.search("No sure test|No test yet", text):
                yield f"{names} is in {page}, but has no marked test, and {file} does not say why."
    for mark in marks:
        for bug in mark.ids:
            if bug not in causes:
                yield f"{bug} has a test in {mark.file}, but is not in {page}."
            elif mark.test not in causes[bug]:
                yield f"No file that {page} links to {bug} names its test, `{mark.test}`."


def compare_with_readme() -> Iterator[str]:
    """The README has a row for each kind of known issue."""
    readme = (ROOT / "README.md").read_text()
    for kind in re.findall(r"(?m)^## (.*)", (ROOT / PAGE).read_text()):
        if f"| [{kind}]({PAGE}#{kind.lower().replace(' ', '-')}) |" not in readme:
            yield f"README.md has no row for the known issues under {kind!r}."


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["list", "run", "check"])
    parser.add_argument("ids", nargs="*", help="list or run only the tests of these bugs")
    arguments = parser.parse_args()
    in_rust = list(read_marks("crates/**/*.rs", '#[ignore = "known', RUST_MARK))
    in_python = list(read_marks("interop/*.py", "@known_bug", PYTHON_MARK))
    marks, wanted = in_rust + in_python, set(arguments.ids)
    if unknown := wanted.difference(*(mark.ids for mark in marks)):
        sys.exit(f"No test is marked with {', '.join(sorted(unknown))}.")
    chosen = [mark for mark in marks if not wanted or wanted.intersection(mark.ids)]
    if arguments.action == "list":
        for mark in chosen:
            print(", ".join(mark.ids), mark.test, mark.file, sep="\t")
    elif arguments.action == "run":
        passed = [
            run_in_rust([mark for mark in chosen if mark in in_rust], whole=not wanted),
            # With no id they are left to `pytest interop`, which runs them with the rest.
            run_in_python([mark for mark in in_python if wanted.intersection(mark.ids)]),
        ]
        sys.exit(0 if all(passed) else 1)
    else:
        sys.exit("\n".join([*compare_with_page(PAGE, marks), *compare_with_readme()]) or None)


if __name__ == "__main__":
    main()
