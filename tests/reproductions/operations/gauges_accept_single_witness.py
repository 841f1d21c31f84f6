#!/usr/bin/python3
"""O5: beside a draining host, the gauges are 0 although a lost host's manifests are on one disk.

Of three hosts, host 1 drains and keeps running, and host 0 is lost. Once `coflow metrics` shows the
repair gauges as 0 on hosts 1 and 2, host 2 gets an empty disk. Host 1 has a copy of the flow at that
time. With --control, host 1 does not drain.
"""

import signal
import time

from support import require_condition, run_scenario

RECEIVER, DRAINING_HOST, SENDER = 0, 1, 2


def check_single_witness(cluster, options):
    cluster.start_hosts(range(3))
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    stored = cluster.store_coflow(1, RECEIVER, SENDER, RECEIVER)
    if not options.control:
        cluster.run_command(DRAINING_HOST, "drain", "--timeout", "3s")
    time.sleep(3)
    cluster.stop_host(RECEIVER, signal.SIGKILL)
    cluster.erase_data_directory(RECEIVER)
    if cluster.wait_for_repair(45):
        print(
            "the repair gauges are 0 on every running host;",
            cluster.get_nonzero_gauges(("witness_facts", "held_copies")),
        )
        cluster.stop_host(SENDER, signal.SIGKILL)
        cluster.erase_data_directory(SENDER)
        cluster.start_host(SENDER)
        time.sleep(15)
    cluster.start_host(RECEIVER)
    cluster.wait_for_repair(20)
    if error := cluster.check_flow(RECEIVER, *stored):
        return f"the acknowledged flow is lost: {error}"
    return None


run_scenario(check_single_witness, __doc__)
