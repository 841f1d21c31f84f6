#!/usr/bin/python3
"""O24: `explain SPEC` reports the reason, timeline and cause of a later coflow with the same id.

A coflow misses its deadline because its job never sends. It is opened again under the same id, and
that coflow is refused by the receiver, which is now draining. `explain` with the first spec must
say "deadline", as `status` does. With --control, the second coflow has another id.
"""

import json

from support import require_condition, run_scenario


def get_miss_reason(cluster, command, *arguments):
    return json.loads(cluster.run_command(0, command, *arguments, "--json").stdout)["miss_reason"]


def miss_coflow(cluster, coflow_id, expected_reason):
    spec = cluster.run_command(
        0, "open", "--id", coflow_id, "--flow", "0:h1:h2", "--timeout", "2s"
    ).stdout.strip()
    reason = get_miss_reason(cluster, "status", spec, "--wait")
    require_condition(reason == expected_reason, f"expected {expected_reason}, got {reason}")
    return spec


def check_explanation(cluster, options):
    cluster.start_hosts(range(4))
    spec = miss_coflow(cluster, 7, "deadline")
    cluster.run_command(1, "drain", "--timeout", "0s")
    miss_coflow(cluster, 8 if options.control else 7, "refused")
    print(cluster.run_command(0, "explain", spec).stdout)
    reason = get_miss_reason(cluster, "explain", spec)
    return None if reason == "deadline" else f"status says deadline, but explain says {reason}"


run_scenario(check_explanation, __doc__)
