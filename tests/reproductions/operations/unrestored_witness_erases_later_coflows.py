#!/usr/bin/python3
"""K903: a host that missed the restore of a cluster returns, and a later coflow is lost.

With --control, that host returns with its backup too.
"""

import shutil
import time

from support import require_condition, run_scenario

HOSTS = range(4)
RECEIVER, SENDER, LATE_HOST = 0, 1, 3


def check_restore(cluster, options, declares_removal: bool = False) -> str | None:
    cluster.start_hosts(HOSTS)
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    cluster.store_coflow(1, RECEIVER, SENDER, RECEIVER)
    for host in HOSTS:
        cluster.stop_host(host)
        shutil.copytree(cluster.get_path(host, "data"), cluster.get_path(host, "backup"))
    cluster.start_hosts(HOSTS)
    for _ in range(4):
        cluster.stop_host(RECEIVER)
        cluster.start_host(RECEIVER)
        time.sleep(2)
    for host in HOSTS:
        cluster.stop_host(host)
        if host != LATE_HOST or options.control:
            cluster.erase_data_directory(host)
            cluster.get_path(host, "backup").rename(cluster.get_path(host, "data"))
    for host in range(LATE_HOST):
        if declares_removal:
            cluster.write_cluster_file(host, range(LATE_HOST), f"removed_host_ids = [{LATE_HOST}]")
        cluster.start_host(host)
    time.sleep(2)
    spec, payload = cluster.store_coflow(2, RECEIVER, SENDER, RECEIVER)
    for host in range(LATE_HOST):
        cluster.reload_host(host, HOSTS)
    cluster.start_host(LATE_HOST)
    time.sleep(3)
    first_failure = cluster.check_flow(RECEIVER, spec, payload)
    cluster.stop_host(RECEIVER)
    cluster.start_host(RECEIVER)
    return cluster.check_flow(RECEIVER, spec, payload) or first_failure


if __name__ == "__main__":
    run_scenario(check_restore, __doc__)
