#!/usr/bin/env python3
"""Plants one bug at a time and checks that the simulator's history checker reports it.

Each bug is applied to a temporary copy of one source file in the build directory. The exit code
is nonzero if an edit does not apply, a bug goes unreported, or the unmodified code has violations.
"""

import argparse
import os
import re
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2] / "src"


@dataclass(frozen=True)
class Mutant:
    name: str
    promise: str  # The promise that the checker must name.
    path: str
    anchor: str  # Must occur exactly once; whitespace is ignored.
    insertion: str  # Goes before the anchor.


MUTANTS = [
    Mutant(
        "announce-before-sync",
        "P1",
        "core/context.cc",
        "bool has_run = false;",
        "for (DurableWaiter& waiter : durable_waiters_) waiter.sequence = 0;",
    ),
    Mutant(
        "deliver-twice",
        "P1",
        "core/retention/receiver_clients.cc",
        "return data;",
        "if (data.flows.size() > 2) data.flows.push_back(data.flows.front());",
    ),
    Mutant(
        "move-status-backward",
        "P2",
        "client/session.cc",
        "const bool has_advanced =",
        "if (watch.status != Status::kPending) deliveries_.push_back({entry.handler, "
        "StatusUpdate{}});",
    ),
    Mutant(
        "contradict-after-restart",
        "P2",
        "core/status/lead_durability.cc",
        "Announce(coflow, {.is_orphaned = true});",
        "if (!coflow.announced.HasEnded()) Announce(coflow, {.ending = Status::kMissed, "
        ".miss_reason = MissReason::kDeadline});",
    ),
    Mutant(
        "drop-demotion",
        "P3",
        "core/retention/sender.cc",
        "outcome.is_unknown = false;",
        "if (context_.options.host % 2 == 0) outcome.decision = Status::kPending;",
    ),
    Mutant(
        "forget-unfinished-flow",
        "P4",
        "core/retention/sender.cc",
        "flow->is_fresh &= !has_restarted;",
        "if (flow->receiver == peer && !flow->is_finished) flow->handles.clear();",
    ),
]


def apply_mutant(mutant: Mutant) -> str:
    source = (SOURCE_DIRECTORY / mutant.path).read_text()
    pattern = r"\s*".join(re.escape(token) for token in mutant.anchor.split())
    offsets = [match.start() for match in re.finditer(pattern, source)]
    if len(offsets) != 1:
        sys.exit(
            f"{mutant.name}: {mutant.anchor!r} occurs {len(offsets)} times in "
            f"src/{mutant.path}; expected once"
        )
    return f"{source[:offsets[0]]}{mutant.insertion}\n{source[offsets[0]:]}"


def run_campaign(source: str, arguments: argparse.Namespace) -> list[tuple[str, str]]:
    """Returns the scenario's name and the description of each violation."""
    directory = arguments.build_directory / "tests" / "mutants"
    jobs = str(arguments.jobs)
    build_command = ["cmake", "--build", arguments.build_directory, "-j", jobs]
    (directory / "mutant.cc").write_text(source)
    try:
        build = subprocess.run(
            [*build_command, "--target", "mutant_campaign"], capture_output=True, text=True
        )
    finally:
        (directory / "mutant.cc").write_text("")
    if build.returncode != 0:
        sys.exit(f"the build failed:\n{build.stdout}{build.stderr}")
    output = subprocess.check_output(
        [directory / "mutant_campaign", str(arguments.seed_count), jobs], text=True
    )
    fields = (line.partition(" ") for line in output.splitlines())
    return [(scenario, description) for scenario, _, description in fields]


def check_mutant(mutant: Mutant, arguments: argparse.Namespace) -> bool:
    violations = run_campaign(apply_mutant(mutant), arguments)
    matches = [entry for entry in violations if entry[1].startswith(mutant.promise)]
    if not matches:
        print(f"{mutant.name}: NOT CAUGHT as {mutant.promise}; other violations: {violations[:1]}")
        return False
    scenario_count = len({scenario for scenario, _ in matches})
    print(f"{mutant.name}: caught in {scenario_count} scenarios")
    print(f"  {matches[0][0]}: {matches[0][1]}", flush=True)
    return True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, default=Path("build"))
    parser.add_argument("--seed-count", type=int, default=300)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--only", choices=[mutant.name for mutant in MUTANTS])
    arguments = parser.parse_args()
    if not (arguments.build_directory / "tests" / "mutants").is_dir():
        parser.error(f"--build-directory {arguments.build_directory} is not configured with tests")

    mutants = [mutant for mutant in MUTANTS if arguments.only in (None, mutant.name)]
    for mutant in mutants:
        apply_mutant(mutant)
    violations = run_campaign("", arguments)
    print(f"unmodified: {len(violations)} violations", *violations[:3], sep="\n  ", flush=True)
    results = [check_mutant(mutant, arguments) for mutant in mutants]
    return 0 if all(results) and not violations else 1


if __name__ == "__main__":
    sys.exit(main())
