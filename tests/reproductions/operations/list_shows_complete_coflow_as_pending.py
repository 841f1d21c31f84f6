#!/usr/bin/python3
"""B5: after a sender's restart, `coflow list` there changes a coflow from complete to pending.

With --control, the sender is not restarted.
"""

import json
import time

from support import require_condition, run_scenario

RECEIVER, SENDER = 0, 1


def list_statuses(cluster):
    result = cluster.run_command(SENDER, "list", "--json")
    require_condition(result.returncode == 0, f"list: {result.stdout}")
    return [json.loads(line)["status"] for line in result.stdout.splitlines()]


def check_listed_status(cluster, options):
    cluster.start_hosts(range(4))
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    cluster.store_coflow(1, RECEIVER, SENDER, RECEIVER, timeout=2)
    time.sleep(3)
    earlier_statuses = list_statuses(cluster)
    if not options.control:
        cluster.stop_host(SENDER)
        cluster.start_host(SENDER)
    require_condition(cluster.wait_for_repair(), "the repair gauges did not become 0")
    time.sleep(10)
    later_statuses = list_statuses(cluster)
    print(cluster.run_command(SENDER, "list").stdout, end="")
    print(
        "find_coflows:",
        [str(report.update.status) for report in cluster.get_client(SENDER).find_coflows()],
    )
    if "complete" in earlier_statuses and "pending" in later_statuses:
        return f"the listed status changed from {earlier_statuses} to {later_statuses}"
    return None


run_scenario(check_listed_status, __doc__)
