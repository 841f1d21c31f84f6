#!/usr/bin/python3
"""K764: a host returns to an old disk, with an old cluster file that omits its only witness.

The cluster has grown since. The host must commit nothing under that file, and deliver its flow afterwards.
With --control, the host gets the current cluster file at once.
"""

import time

from support import run_scenario

RECEIVER, REMOVED_HOST, SENDER = 0, 1, 4
LATER_HOSTS = (RECEIVER, 2, 3, SENDER)


def check_restore(cluster, options, restarts_receiver: bool = True) -> str | None:
    cluster.start_hosts((RECEIVER, REMOVED_HOST))
    cluster.store_coflow(1, RECEIVER, REMOVED_HOST, RECEIVER)
    time.sleep(3)
    cluster.create_backup(RECEIVER)
    all_hosts = (REMOVED_HOST, *LATER_HOSTS)
    for host in RECEIVER, REMOVED_HOST:
        cluster.reload_host(host, all_hosts)
    for host in LATER_HOSTS[1:]:
        cluster.write_cluster_file(host, all_hosts)
        cluster.start_host(host)
    cluster.require_repair()
    cluster.settings = f"removed_host_ids = [{REMOVED_HOST}]"
    cluster.drain_and_remove_host(REMOVED_HOST)
    if restarts_receiver:
        cluster.restart_host(RECEIVER)
    spec, payload = cluster.store_coflow(2, RECEIVER, SENDER, RECEIVER)
    time.sleep(2)
    cluster.stop_host(RECEIVER)
    cluster.restore_backup(RECEIVER)
    for hosts in (LATER_HOSTS if options.control else [RECEIVER], LATER_HOSTS):
        cluster.write_cluster_file(RECEIVER, hosts)
        cluster.start_host(RECEIVER)
        time.sleep(3)
        if hosts == [RECEIVER] and not cluster.check_new_coflow(3, RECEIVER, RECEIVER):
            return "a coflow completes under the old cluster file"
        cluster.stop_host(RECEIVER)
    cluster.start_host(RECEIVER)
    return cluster.check_flow(RECEIVER, spec, payload)


if __name__ == "__main__":
    run_scenario(check_restore, __doc__)
