#!/usr/bin/python3
"""K764: a host returns to an old disk, with an old cluster file that waives its only witness.

The cluster has grown since. With --control, the host gets the current cluster file at once.
"""

import shutil
import time

from support import require_condition, run_scenario

RECEIVER, REMOVED_HOST, SENDER = 0, 1, 4
LATER_HOSTS = (RECEIVER, 2, 3, SENDER)


def check_restore(cluster, options, restarts_receiver: bool = True) -> str | None:
    cluster.start_hosts((RECEIVER, REMOVED_HOST))
    cluster.store_coflow(1, RECEIVER, REMOVED_HOST, RECEIVER)
    time.sleep(3)
    shutil.copytree(cluster.get_path(RECEIVER, "data"), cluster.get_path(RECEIVER, "backup"))
    cluster.stop_host(REMOVED_HOST)
    cluster.settings = f"removed_host_ids = [{REMOVED_HOST}]"
    cluster.reload_host(RECEIVER, [RECEIVER])
    cluster.reload_host(RECEIVER, LATER_HOSTS)
    for host in LATER_HOSTS[1:]:
        cluster.write_cluster_file(host, LATER_HOSTS)
        cluster.start_host(host)
    time.sleep(3)
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    if restarts_receiver:
        cluster.stop_host(RECEIVER)
        cluster.start_host(RECEIVER)
    spec, payload = cluster.store_coflow(2, RECEIVER, SENDER, RECEIVER)
    time.sleep(2)
    cluster.stop_host(RECEIVER)
    cluster.erase_data_directory(RECEIVER)
    cluster.get_path(RECEIVER, "backup").rename(cluster.get_path(RECEIVER, "data"))
    for hosts in (LATER_HOSTS if options.control else [RECEIVER], LATER_HOSTS):
        cluster.write_cluster_file(RECEIVER, hosts)
        cluster.start_host(RECEIVER)
        time.sleep(3)
        cluster.stop_host(RECEIVER)
    cluster.start_host(RECEIVER)
    return cluster.check_flow(RECEIVER, spec, payload)


if __name__ == "__main__":
    run_scenario(check_restore, __doc__)
