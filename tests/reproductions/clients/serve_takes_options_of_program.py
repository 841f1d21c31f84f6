#!/usr/bin/python3
"""L1: without `--`, `serve` runs the program, but removes the arguments that it knows as options.

The control has the `--`. Rejecting the command with exit status 2 also passes.
"""

from support import require, run_reproduction

PROGRAM_ARGUMENTS = ["--json", "--threads", "4", "query"]


def run_scenario(cluster, is_control):
    separator = ["--"] if is_control else []
    service = cluster.start_cli(1, "serve", "search", *separator, "echo", *PROGRAM_ARGUMENTS)
    first_line = service.stdout.readline()
    if not first_line or first_line.startswith('{"error"'):  # --json also formats a usage error.
        require(service.wait(10) == 2, "serve did not start")
        return []
    result = cluster.run_cli(0, "gather", "search", "host1", "-t", "5s", "-o", "-")
    require(result.returncode == 0, result.stderr)
    actual = result.stdout.split()
    return [] if actual == PROGRAM_ARGUMENTS else [f"the program got the arguments {actual}"]


run_reproduction(run_scenario, __doc__)
