#!/usr/bin/python3
"""Prints the end of each failed test's output, and then the name and the cause of each.

Usage: summarize_failures.py LOG_DIRECTORY STEP... The output of a step is in STEP.log.
"""

import re
import sys
from pathlib import Path

MAX_LINE_COUNT = 20
MAX_LINE_LENGTH = 300
# Each pattern matches the name and the output of one failed test.
CTEST_FAILURE = re.compile(
    r"^ *\d+/\d+ Test +#\d+: ([^\n]+?) \.*(?:\*\*\*|(?=Subprocess ))"
    r"(?!Skipped|Not Run \(Disabled\))"
    r"(.*?)(?=^ *(?:Start +\d+: |\d+/\d+ Test +#|\d+% tests passed)|\Z)",
    re.MULTILINE | re.DOTALL,
)
PYTEST_FAILURE = re.compile(
    r"^_+ ([^_\s].*) _+\n((?:(?!_+ [^_\s].* _+$|[-=]{3,} ).*\n)*)", re.MULTILINE
)
# GoogleTest's progress, and the shadow memory that follows a sanitizer's summary.
NOISE = re.compile(
    r"^(\[[ =\-A-Z]{10}\]|Running main|Note: Google| \d+ FAILED TEST).*|^Shadow bytes(?s:.*)",
    re.MULTILINE,
)
CAUSE = re.compile(r"^SUMMARY: |: Failure$|^E  |\berror\b")


def list_failures(step: str, log: str) -> list[tuple[str, str]]:
    """Returns the name and the output of each failed test, or of the step if it has none."""
    tests = CTEST_FAILURE.findall(log) or PYTEST_FAILURE.findall(log)
    return [(f"{step}: {name}", output) for name, output in tests] or [(step, log)]


def main() -> None:
    summaries = []
    for step in sys.argv[2:]:
        log = Path(sys.argv[1], f"{step}.log").read_text(errors="replace")
        for name, output in list_failures(step, log):
            lines = [line[:MAX_LINE_LENGTH] for line in NOISE.sub("", output).splitlines() if line]
            print(f"=== End of the output of {name}", *lines[-MAX_LINE_COUNT:], sep="\n")
            cause = next(filter(CAUSE.search, lines), lines[0] if lines else "")
            summaries.append(f"FAILED {name}: {cause}\n")
    sys.stdout.writelines(summaries)


if __name__ == "__main__":
    main()
