#!/usr/bin/python3
"""O5: for 1 to 2 s after a holder's restart, the gauges are 0 although it has the only copies.

Host 0 of nine is lost with unreleased flows. Before a repair can start, the daemon of the holder,
host 5, is killed and restarted. Only that host can count the flows. Once `coflow metrics` shows 0
there, it gets an empty disk. With --control, host 5 is not restarted.
"""

import signal
import time

from support import require_condition, run_scenario, wait_until

HOSTS = range(9)
RECEIVER, HOLDER = 0, 5


def check_gauges(cluster, options):
    cluster.start_hosts(HOSTS)
    stored = [cluster.store_coflow(index + 1, RECEIVER, HOLDER, RECEIVER) for index in range(3)]
    time.sleep(3)
    cluster.stop_host(RECEIVER, signal.SIGKILL)
    cluster.erase_data_directory(RECEIVER)
    if not options.control:
        cluster.stop_host(HOLDER, signal.SIGKILL)
        cluster.start_host(HOLDER)
    require_condition(
        wait_until(lambda: cluster.get_metrics(HOLDER)["unrepaired_flows"] == 0, 60),
        "the holder's unrepaired_flows did not become 0",
    )
    cluster.stop_host(HOLDER, signal.SIGKILL)
    cluster.erase_data_directory(HOLDER)
    cluster.start_host(HOLDER)
    cluster.start_host(RECEIVER)
    errors = [error for flow in stored if (error := cluster.check_flow(RECEIVER, *flow))]
    if errors:
        return f"{len(errors)} of {len(stored)} acknowledged flows are lost: {errors[0]}"
    return None


run_scenario(check_gauges, __doc__)
