#!/usr/bin/python3
"""O5, S3, B4: a replaced host that resumes for 5 s erases the second copies of its replacement.

Host 0 is paused, and is replaced by a daemon with the same id, another address and an empty disk.
The replacement receives flows. The first daemon resumes, and the operator stops it after 5 s. When
the repair gauges are 0 on every host, the replacement loses its disk. With --control, the first
daemon is killed while it is paused.
"""

import signal
import time

from support import FIRST_PORT, require_condition, run_scenario

HOSTS = range(5)
RECEIVER = 0


def check_resumed_host(cluster, options):
    cluster.start_hosts(HOSTS)
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    stored = [cluster.store_coflow(sender, 1, sender, RECEIVER) for sender in HOSTS[1:]]
    paused_process = cluster.processes.pop(RECEIVER)
    try:
        paused_process.send_signal(signal.SIGSTOP)
        cluster.directory_names[RECEIVER] = "h0-replacement"
        cluster.ports[RECEIVER] = FIRST_PORT + 100
        for host in HOSTS[1:]:
            cluster.reload_host(host, HOSTS)
        cluster.write_cluster_file(RECEIVER, HOSTS)
        cluster.start_host(RECEIVER)
        require_condition(cluster.wait_for_repair(), "the replacement did not catch up")
        stored += [cluster.store_coflow(10 + sender, 1, sender, RECEIVER) for sender in HOSTS[1:]]
        time.sleep(3)
        print("held_copies:", cluster.get_nonzero_gauges(("held_copies",)))
        if not options.control:
            paused_process.send_signal(signal.SIGCONT)
        time.sleep(5)
    finally:
        paused_process.kill()
        paused_process.wait()
    time.sleep(35)
    require_condition(cluster.wait_for_repair(), "the repair gauges did not become 0")
    print(
        "the repair gauges are 0 on every host; held_copies:",
        cluster.get_nonzero_gauges(("held_copies",)),
    )

    cluster.stop_host(RECEIVER, signal.SIGKILL)
    cluster.erase_data_directory(RECEIVER)
    cluster.start_host(RECEIVER)
    cluster.wait_for_repair(30)
    errors = [error for item in stored if (error := cluster.check_flow(RECEIVER, *item))]
    if errors:
        return f"{len(errors)} of {len(stored)} acknowledged flows are lost: {errors[0]}"
    return None


run_scenario(check_resumed_host, __doc__)
