#!/usr/bin/python3
"""O5: the repair gauges are 0 on every host right after the deputy of a lost host loses its disk.

Host 0 is lost, and its witnesses are hosts 1 (the deputy), 2 and 3. They get empty disks in turn,
each only after `coflow metrics` has shown the repair gauges as 0 on every running host. Host 0 then
returns with an empty disk. With --control, each check of the gauges starts 8 s after the restart.
"""

import signal
import time

from support import require_condition, run_scenario

HOSTS = range(6)
RECEIVER, WITNESSES, SENDER = 0, (1, 2, 3), 4


def check_loss_of_deputy(cluster, options):
    cluster.start_hosts(HOSTS)
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    stored = [cluster.store_coflow(index + 1, SENDER, SENDER, RECEIVER) for index in range(5)]
    time.sleep(3)
    cluster.stop_host(RECEIVER, signal.SIGKILL)
    cluster.erase_data_directory(RECEIVER)
    require_condition(cluster.wait_for_repair(), "the loss of the receiver was not repaired")

    for host in WITNESSES:
        cluster.stop_host(host, signal.SIGKILL)
        cluster.erase_data_directory(host)
        start_time = time.monotonic()
        cluster.start_host(host)
        if options.control:
            time.sleep(8)
        require_condition(cluster.wait_for_repair(), f"the loss of host {host} was not repaired")
        print(
            f"the gauges are 0 everywhere {time.monotonic() - start_time:.1f} s after the loss of "
            f"host {host}; witness_facts:",
            cluster.get_nonzero_gauges(("witness_facts",)),
        )

    cluster.start_host(RECEIVER)
    cluster.wait_for_repair(30)
    errors = [error for item in stored if (error := cluster.check_flow(RECEIVER, *item))]
    if errors:
        return f"{len(errors)} of {len(stored)} acknowledged flows are lost: {errors[0]}"
    return None


run_scenario(check_loss_of_deputy, __doc__)
