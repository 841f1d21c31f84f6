#!/usr/bin/python3
"""K903: a host that missed the restore of a cluster returns, and a later coflow is lost.

With --control, that host returns with its backup too.
"""

import shutil
import time

from support import require_condition, run_scenario

RECEIVER, SENDER = 0, 1


def check_restore(
    cluster, options, declares_removal: bool = False, host_count: int = 4
) -> str | None:
    hosts, late_host = range(host_count), host_count - 1
    cluster.start_hosts(hosts)
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    cluster.store_coflow(1, RECEIVER, SENDER, RECEIVER)
    for host in hosts:
        cluster.stop_host(host)
        shutil.copytree(cluster.get_path(host, "data"), cluster.get_path(host, "backup"))
    cluster.start_hosts(hosts)
    for _ in range(4):
        cluster.stop_host(RECEIVER)
        cluster.start_host(RECEIVER)
        time.sleep(2)
    for host in hosts:
        cluster.stop_host(host)
        if host != late_host or options.control:
            cluster.erase_data_directory(host)
            cluster.get_path(host, "backup").rename(cluster.get_path(host, "data"))
    for host in range(late_host):
        if declares_removal:
            cluster.write_cluster_file(host, range(late_host), f"removed_host_ids = [{late_host}]")
        cluster.start_host(host)
    time.sleep(2)
    spec, payload = cluster.store_coflow(2, RECEIVER, min(SENDER, late_host - 1), RECEIVER)
    for host in range(late_host):
        cluster.reload_host(host, hosts)
    cluster.start_host(late_host)
    time.sleep(3)
    first_failure = cluster.check_flow(RECEIVER, spec, payload)
    cluster.stop_host(RECEIVER)
    cluster.start_host(RECEIVER)
    return cluster.check_flow(RECEIVER, spec, payload) or first_failure


if __name__ == "__main__":
    run_scenario(check_restore, __doc__)
