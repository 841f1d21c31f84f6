#!/usr/bin/python3
"""B4, O19: the command reads the duration "30mins" as 30 ms, so fresh flows are released.

`prune --older-than 30mins` and `open --retention 30mins` must either be rejected or mean 30 minutes.
With --control, the duration is "30min".
"""

import time

from support import require_condition, run_scenario

RECEIVER, SENDER = 0, 1


def check_duration_unit(cluster, options):
    import coflow

    duration = "30min" if options.control else "30mins"
    cluster.start_hosts(range(2))
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    violations = []

    stored = cluster.store_coflow(1, RECEIVER, SENDER, RECEIVER)
    time.sleep(1)
    pruned = cluster.run_command(RECEIVER, "prune", "--older-than", duration)
    print(f"prune exits with {pruned.returncode}:\n{pruned.stdout}{pruned.stderr}", end="")
    if error := cluster.check_flow(RECEIVER, *stored):
        violations.append(f"prune --older-than {duration} released a flow of age 1 s ({error})")

    opened = cluster.run_command(RECEIVER, "open", "--id", 2, "--retention", duration)
    if opened.returncode == 0:
        spec = coflow.Spec(opened.stdout.strip())
        cluster.get_client(SENDER).send(spec, 0, b"payload").wait(10)
        time.sleep(3)
        if error := cluster.check_flow(RECEIVER, spec, b"payload"):
            violations.append(f"open --retention {duration} kept a flow for under 3 s ({error})")
    return "; ".join(violations)


run_scenario(check_duration_unit, __doc__)
