#!/usr/bin/env python3
"""Plants one bug at a time, and checks that the promise checker reports it in the fault campaign.

Each bug of mutants.py is applied to a temporary copy of its source files in the build directory,
which must be configured with UNITY=OFF. The exit code is nonzero if an edit does not apply, a bug
goes unreported, or the unmodified code has violations.
"""

import argparse
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from mutants import MUTANTS, Mutant

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2] / "src"
SEED_TIMEOUT_S = 60


def apply_mutant(mutant: Mutant) -> str:
    """Returns the modified source files, concatenated."""
    sources: dict[str, str] = {}
    for path, original, replacement in mutant.edits:
        source = sources.get(path) or (SOURCE_DIRECTORY / path).read_text()
        pattern = r"\s*".join(re.escape(token) for token in original.split())
        sources[path], match_count = re.subn(pattern, replacement, source)
        if match_count != 1:
            sys.exit(
                f"{mutant.name}: {original!r} occurs {match_count} times in src/{path}; "
                "expected once"
            )
    return "\n".join(sources.values())


def build_campaign(source: str, arguments: argparse.Namespace) -> Path:
    """Returns the path of a campaign program in which `source` replaces the library's code."""
    directory: Path = arguments.build_directory / "tests" / "mutants"
    command = ["cmake", "--build", arguments.build_directory, "-j", str(arguments.jobs)]
    (directory / "mutant.cc").write_text(source)
    try:
        build = subprocess.run(
            [*command, "--target", "mutant_campaign"], capture_output=True, text=True
        )
    finally:
        (directory / "mutant.cc").write_text("")
    if build.returncode != 0:
        sys.exit(f"the build failed:\n{build.stdout}{build.stderr}")
    return directory / "mutant_campaign"


def run_seed(program: Path, seed: int) -> list[str]:
    """Returns the violations. A crash or a timeout is one too, but not one of any check."""
    try:
        run = subprocess.run(
            [program, str(seed)], capture_output=True, text=True, timeout=SEED_TIMEOUT_S
        )
    except subprocess.TimeoutExpired:
        return [f"timeout: {SEED_TIMEOUT_S} s"]
    return run.stdout.splitlines() + ([f"crash: {run.stderr}"] if run.returncode != 0 else [])


def find_violation(source: str, check: str, arguments: argparse.Namespace) -> str | None:
    """Describes the first violation of a check whose name starts with `check`."""
    program = build_campaign(source, arguments)
    seeds = range(1, arguments.seed_count + 1)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for seed, violations in zip(seeds, executor.map(run_seed, [program] * len(seeds), seeds)):
            for violation in violations:
                if violation.startswith(check):
                    executor.shutdown(cancel_futures=True)
                    return f"seed {seed}: {violation}"
    return None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, default=Path("build"))
    parser.add_argument("--seed-count", type=int, default=300)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    names = ["unmodified", *(mutant.name for mutant in MUTANTS)]
    parser.add_argument("--only", nargs="+", choices=names, default=names, metavar="NAME")
    arguments = parser.parse_args()
    if not (arguments.build_directory / "tests" / "mutants").is_dir():
        parser.error(f"--build-directory {arguments.build_directory} is not configured with tests")

    sources = [
        (mutant, apply_mutant(mutant)) for mutant in MUTANTS if mutant.name in arguments.only
    ]
    has_failed = False
    if "unmodified" in arguments.only:
        violation = find_violation("", "", arguments)
        print(f"unmodified: {violation or 'no violations'}", flush=True)
        has_failed = violation is not None
    for mutant, source in sources:
        violation = find_violation(source, mutant.check, arguments)
        print(f"{mutant.name}: {violation or f'NOT CAUGHT by {mutant.check}'}", flush=True)
        has_failed |= violation is None
    return 1 if has_failed else 0


if __name__ == "__main__":
    sys.exit(main())
