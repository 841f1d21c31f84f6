#!/usr/bin/python3
"""K903: a host that missed the restore of a cluster returns, and a later coflow is lost.

The restored hosts must complete no coflow until `coflow recover`.
With --control, that host returns with its backup too.
"""

import time

from support import asks_for_recovery, run_scenario

RECEIVER, SENDER = 0, 1


def check_restore(
    cluster, options, declares_removal: bool = False, host_count: int = 4
) -> str | None:
    hosts, late_host = range(host_count), host_count - 1
    cluster.start_hosts(hosts)
    cluster.require_repair()
    cluster.store_coflow(1, RECEIVER, SENDER, RECEIVER)
    for host in hosts:
        cluster.stop_host(host)
        cluster.create_backup(host)
    cluster.start_hosts(hosts)
    for _ in range(4):
        cluster.restart_host(RECEIVER)
        time.sleep(2)
    for host in hosts:
        cluster.stop_host(host)
        if host != late_host or options.control:
            cluster.restore_backup(host)
    if late_host == 1:
        cluster.settings = "allow_single_copy = true"
    for host in range(late_host):
        if declares_removal:
            settings = f"{cluster.settings}\nremoved_host_ids = [{late_host}]"
            cluster.write_cluster_file(host, range(late_host), settings)
        cluster.start_host(host)
    time.sleep(2)
    sender = min(SENDER, late_host - 1)
    if not asks_for_recovery(error := cluster.check_new_coflow(3, sender, RECEIVER)):
        return f"before coflow recover, a new coflow gives {error or 'a success'}"
    cluster.recover_hosts()
    spec, payload = cluster.store_coflow(2, RECEIVER, sender, RECEIVER)
    for host in range(late_host):
        cluster.reload_host(host, hosts)
    cluster.start_host(late_host)
    time.sleep(3)
    first_failure = cluster.check_flow(RECEIVER, spec, payload)
    cluster.restart_host(RECEIVER)
    return cluster.check_flow(RECEIVER, spec, payload) or first_failure


if __name__ == "__main__":
    run_scenario(check_restore, __doc__)
