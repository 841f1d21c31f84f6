#!/usr/bin/python3
"""O5: unrepaired_flows omits the new flows of a lost receiver that returns briefly and fails again.

Host 0 is down until the repair gauges are 0. It returns, receives flows, and loses its disk at
once. When `coflow metrics` shows the gauges as 0 on every running host, the sender gets an empty
disk. With --control, host 0 runs for 20 s before it loses its disk.
"""

import signal
import time

from support import require_condition, run_scenario

RECEIVER, SENDER = 0, 4


def check_second_loss(cluster, options):
    cluster.start_hosts(range(6))
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    cluster.store_coflow(1, SENDER, SENDER, RECEIVER)
    time.sleep(3)
    cluster.stop_host(RECEIVER, signal.SIGKILL)
    require_condition(cluster.wait_for_repair(), "the first loss was not repaired")

    cluster.start_host(RECEIVER)
    require_condition(cluster.wait_for_repair(), "the receiver did not catch up")
    stored = [cluster.store_coflow(index + 2, SENDER, SENDER, RECEIVER) for index in range(5)]
    if options.control:
        time.sleep(20)
    cluster.stop_host(RECEIVER, signal.SIGKILL)
    cluster.erase_data_directory(RECEIVER)
    loss_time = time.monotonic()
    require_condition(cluster.wait_for_repair(), "the second loss was not repaired")
    print(
        f"the gauges are 0 everywhere after {time.monotonic() - loss_time:.1f} s; held_copies:",
        cluster.get_nonzero_gauges(("held_copies",)),
    )

    cluster.stop_host(SENDER, signal.SIGKILL)
    cluster.erase_data_directory(SENDER)
    cluster.start_host(SENDER)
    cluster.wait_for_repair(20)
    cluster.start_host(RECEIVER)
    cluster.wait_for_repair(20)
    errors = [error for item in stored if (error := cluster.check_flow(RECEIVER, *item))]
    if errors:
        return f"{len(errors)} of {len(stored)} acknowledged flows are lost: {errors[0]}"
    return None


run_scenario(check_second_loss, __doc__)
