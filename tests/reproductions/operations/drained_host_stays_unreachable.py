#!/usr/bin/python3
"""O22: `unreachable_peers` counts no host that was drained and removed.

A coflow with a timeout of 1 h is cancelled. Its receiver is drained and deleted from the cluster
file, in a case that needs no `removed_host_ids`. After a restart, the lead announces the miss to
that host again, so CoflowPeersUnreachable fires. --control also declares the host removed.
"""

import time

from support import require_condition, run_scenario, wait_until

LEAD, RECEIVER = 0, 4
REMAINING_HOSTS = range(4)


def check_gauge(cluster, options) -> str | None:
    cluster.start_hosts(range(5))
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    opened = cluster.run_command(LEAD, "open", "--flow", f"0:{RECEIVER}", "--timeout", "1h")
    cancelled = cluster.run_command(LEAD, "cancel", opened.stdout.strip())
    require_condition(cancelled.returncode == 0, cancelled.stderr)
    time.sleep(1)
    cluster.run_command(RECEIVER, "prune", "--older-than", "0")
    drain = cluster.run_command(RECEIVER, "drain", "--timeout", "30s")
    require_condition(drain.returncode == 0, drain.stdout)
    cluster.stop_host(RECEIVER)
    if options.control:
        cluster.settings = f"removed_host_ids = [{RECEIVER}]"
    for host in REMAINING_HOSTS:
        cluster.reload_host(host, REMAINING_HOSTS)
    require_condition(cluster.wait_for_repair(), "the removal was not repaired")
    cluster.stop_host(LEAD)
    cluster.start_host(LEAD)
    time.sleep(10)
    if wait_until(lambda: not cluster.get_nonzero_gauges(["unreachable_peers"]), 90, 1):
        return None
    return (
        f"100 s after the restart, unreachable_peers is not 0, although doctor exits with "
        f"{cluster.run_command(LEAD, 'doctor').returncode}"
    )


run_scenario(check_gauge, __doc__)
