#!/usr/bin/python3
"""O4: after the loss of one of three hosts, a restarted receiver cannot deliver its intact flow.

With --control, no host is lost.
"""

import signal

from support import require_condition, run_scenario

RECEIVER, SENDER, LOST_HOST = 0, 1, 2


def check_restart(cluster, options) -> str | None:
    cluster.start_hosts([RECEIVER, SENDER, LOST_HOST])
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    spec, payload = cluster.store_coflow(1, RECEIVER, SENDER, RECEIVER)
    if not options.control:
        cluster.stop_host(LOST_HOST, signal.SIGKILL)
    cluster.stop_host(RECEIVER)
    cluster.start_host(RECEIVER)
    error = cluster.check_flow(RECEIVER, spec, payload)
    return error and f"an intact flow is not delivered: {error}"


run_scenario(check_restart, __doc__)
