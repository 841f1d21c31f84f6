#!/usr/bin/python3
"""B3: a flow is delivered after its release, once every host has returned to an older disk.

With --control, only the receiver does.
"""

import shutil

from support import require_condition, run_scenario

HOSTS = range(4)
RECEIVER, SENDER = 0, 1


def check_restore(cluster, options) -> str | None:
    cluster.start_hosts(HOSTS)
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    spec, payload = cluster.store_coflow(1, RECEIVER, SENDER, RECEIVER)
    for host in HOSTS:
        cluster.stop_host(host)
        shutil.copytree(cluster.get_path(host, "data"), cluster.get_path(host, "backup"))
    cluster.start_hosts(HOSTS)
    cluster.get_client(RECEIVER).release(spec)
    for host in HOSTS:
        cluster.stop_host(host)
    for host in [RECEIVER] if options.control else HOSTS:
        cluster.erase_data_directory(host)
        cluster.get_path(host, "backup").rename(cluster.get_path(host, "data"))
    cluster.start_hosts(HOSTS)
    return None if cluster.check_flow(RECEIVER, spec, payload) else "a released flow is delivered"


run_scenario(check_restore, __doc__)
