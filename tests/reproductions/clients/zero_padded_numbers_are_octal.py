#!/usr/bin/python3
"""Q12, L1: --shard-ids and --flows read a number with a leading zero as octal.

FLOW_ID, --flow, --only and --id read the same text as decimal. The control has no leading zeros.
Rejecting such a number with exit status 2 also passes.
"""

import json

from support import describe_result, require, run_reproduction


def run_scenario(cluster, is_control):
    number = "10" if is_control else "010"
    violations = []
    service = cluster.start_cli(1, "serve", "id", "--", "printenv", "COFLOW_REQUEST_SHARD_ID")
    require(service.stdout.readline(), "serve did not start")
    result = cluster.run_cli(
        0, "gather", "id", "host1", "--shard-ids", number, "-t", "5s", "-o", "-"
    )
    print(describe_result(result))
    if result.returncode != 2 and result.stdout != "10\n":
        violations.append(f"--shard-ids {number} queried shard {result.stdout.strip()}")
    result = cluster.run_cli(0, "open", "--flows", number, "--json")
    if result.returncode != 2 and (flow_count := json.loads(result.stdout)["flow_count"]) != 10:
        violations.append(f"--flows {number} opened {flow_count} flows")
    return violations


run_reproduction(run_scenario, __doc__)
