#!/usr/bin/python3
"""Runs reproductions against the built checkout in the current directory. Needs root.

Prints one verdict for each script, and exits with 0 only if every selected script holds.
"""

import argparse
import collections
import concurrent.futures
import fnmatch
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parent
TOOL_NAMES = {"history/run_load", "history/check_history", "history/run_promise_check"}
# The option by which a script takes the build of each earlier release.
RELEASE_OPTIONS = {
    "0.3.0": "--old-build-directory",
    "0.5.0": "--previous-build-directory",
    "0.6.0": "--latest-build-directory",
    "0.7.0": "--released-build-directory",
}
VERDICTS = {0: "holds", 1: "BROKEN"}


def list_scripts(patterns: list[str]) -> list[str]:
    names = [
        f"{path.parent.name}/{path.stem}"
        for path in sorted(ROOT_DIRECTORY.glob("*/*.py"))
        if os.access(path, os.X_OK)
    ]
    names = [name for name in names if name not in TOOL_NAMES]
    for pattern in patterns:
        if not fnmatch.filter(names, pattern):
            sys.exit(f"no script matches the pattern {pattern!r}")
    return [name for name in names if any(fnmatch.fnmatch(name, pattern) for pattern in patterns)]


def select_release_options(name: str, options: argparse.Namespace) -> list[str]:
    """Returns the options for the builds of earlier releases that the script `name` accepts."""
    usage = subprocess.check_output([f"{ROOT_DIRECTORY / name}.py", "--help"], text=True)
    directories = {key: getattr(options, release) for release, key in RELEASE_OPTIONS.items()}
    return [f"{key}={path}" for key, path in directories.items() if key in usage and path.is_dir()]


def run_script(name: str, options: argparse.Namespace) -> str:
    command = ["timeout", "--kill-after=30", str(options.timeout), f"{ROOT_DIRECTORY / name}.py"]
    if options.control:
        command.append("--control")
    command += select_release_options(name, options)
    log_path = options.log_directory / f"{name.replace('/', '-')}.log"
    start_time = time.monotonic()
    with log_path.open("w") as log:
        result = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    verdict = VERDICTS.get(result.returncode, "NOT RUN")
    last_line = log_path.read_text(errors="replace").strip().rpartition("\n")[2]
    print(
        f"{verdict:7} {time.monotonic() - start_time:4.0f} s  {name}: {last_line[:200]}", flush=True
    )
    return verdict


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", default=["*"], help="such as 'store/*'")
    parser.add_argument("--control", action="store_true", help="leave each trigger out")
    parser.add_argument("--jobs", type=int, default=6)
    parser.add_argument("--timeout", type=int, default=600, help="seconds for each script")
    for release, key in RELEASE_OPTIONS.items():
        default = f"build-release-{release}/build"
        parser.add_argument(key, dest=release, type=Path, default=default, help=f"of {release}")
    parser.add_argument("--log-directory", type=Path)
    parser.add_argument(
        "--known-issues",
        action="store_true",
        help="run the scripts of the README's known issues, and expect them to fail",
    )
    options = parser.parse_args()
    if options.known_issues:
        page = (ROOT_DIRECTORY.parents[1] / "README.md").read_text()
        options.patterns = re.findall(r"tests/reproductions/(\w+/\w+)\.py", page)
    names = list_scripts(options.patterns)
    options.log_directory = options.log_directory or Path(tempfile.mkdtemp(prefix="reproductions-"))
    options.log_directory.mkdir(parents=True, exist_ok=True)
    print(f"logs: {options.log_directory}", flush=True)
    with concurrent.futures.ThreadPoolExecutor(options.jobs) as executor:
        counts = collections.Counter(executor.map(lambda name: run_script(name, options), names))
    print(
        f"of {len(names)} scripts: {counts['holds']} hold, {counts['BROKEN']} broken, {counts['NOT RUN']} not run"
    )
    if options.known_issues:  # One that depends on timing can hold, or miss its trigger.
        return int(bool(names) and counts["BROKEN"] == 0)
    return int(counts["holds"] != len(names))


if __name__ == "__main__":
    sys.exit(main())
