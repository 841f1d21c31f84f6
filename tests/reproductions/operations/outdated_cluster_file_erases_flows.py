#!/usr/bin/python3
"""S3, S10, O4: a host with an empty disk and an outdated cluster file erases its flows everywhere.

A cluster of hosts 0 to 2 grows to 0 to 5, so the witnesses of host 2 become 3, 4 and 5. Host 2
loses its disk and starts with the cluster file from before the growth. The operator then installs
the current file and reloads. With --control, host 2 starts with the current file.
"""

import signal
import time

from support import require_condition, run_scenario

INITIAL_HOSTS, ALL_HOSTS = range(3), range(6)
SENDER, RECEIVER = 0, 2


def check_outdated_cluster_file(cluster, options):
    cluster.start_hosts(INITIAL_HOSTS)
    require_condition(cluster.wait_for_repair(), "the initial cluster did not become ready")
    for host in INITIAL_HOSTS:
        cluster.reload_host(host, ALL_HOSTS)
    for host in ALL_HOSTS[len(INITIAL_HOSTS) :]:
        cluster.write_cluster_file(host, ALL_HOSTS)
        cluster.start_host(host)
    stored = [cluster.store_coflow(index + 1, 1, SENDER, RECEIVER) for index in range(5)]
    time.sleep(3)
    require_condition(cluster.wait_for_repair(), "the grown cluster did not become ready")
    print("held_copies of the sender:", cluster.get_metrics(SENDER)["held_copies"])

    cluster.stop_host(RECEIVER, signal.SIGKILL)
    cluster.erase_data_directory(RECEIVER)
    cluster.write_cluster_file(RECEIVER, ALL_HOSTS if options.control else INITIAL_HOSTS)
    cluster.start_host(RECEIVER, waits=False)
    time.sleep(3)
    if cluster.processes[RECEIVER].poll() is None:
        print("catching_up of the receiver:", cluster.get_metrics(RECEIVER)["catching_up"])
        cluster.reload_host(RECEIVER, ALL_HOSTS)
    else:
        cluster.write_cluster_file(RECEIVER, ALL_HOSTS)
        cluster.start_host(RECEIVER)
    time.sleep(3)
    print("repair gauges are 0 on every host:", cluster.wait_for_repair(45))
    print(
        "nonzero held_copies, flows_lost:",
        cluster.get_nonzero_gauges(("held_copies", "flows_lost")),
    )
    errors = [error for item in stored if (error := cluster.check_flow(RECEIVER, *item))]
    if errors:
        return f"{len(errors)} of {len(stored)} acknowledged flows are unreadable: {errors[0]}"
    return None


run_scenario(check_outdated_cluster_file, __doc__)
