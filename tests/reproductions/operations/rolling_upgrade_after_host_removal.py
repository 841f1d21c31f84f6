#!/usr/bin/python3
"""O5, O12: after a host was lost and removed under 0.5.0, the upgrade waits for its gauges for good.

A receiver with an unreleased flow is lost, and deleted from the cluster file as 0.5.0 prescribes. The
gauges return to 0. The others are then upgraded in turn, as docs/operations.md says. copy_retention is
40 s instead of 1 h, and the script waits for twice as long. With --control, the host is not lost.
--previous-build-directory is a build of 0.5.0.
"""

import signal
import time
from pathlib import Path

from support import require_condition, run_scenario

LEAD, SENDER, RECEIVER = 0, 1, 5
COPY_RETENTION = 40


def add_options(parser):
    parser.add_argument("--previous-build-directory", type=Path)


def check_upgrade(cluster, options):
    require_condition(options.previous_build_directory, "--previous-build-directory is required")
    hosts = list(range(6))
    new_build_directory = cluster.build_directory
    cluster.build_directory = options.previous_build_directory.resolve()
    cluster.start_hosts(hosts)
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    cluster.store_coflow(1, LEAD, SENDER, RECEIVER)
    if not options.control:
        cluster.stop_host(RECEIVER, signal.SIGKILL)
        hosts.remove(RECEIVER)
        for host in hosts:
            cluster.reload_host(host, hosts)
    time.sleep(3)
    require_condition(cluster.wait_for_repair(), "the gauges of 0.5.0 are not 0")
    cluster.build_directory = new_build_directory
    for host in hosts:
        cluster.run_command(host, "drain", "--timeout", "3s")
        cluster.stop_host(host)
        if not options.control:
            declaration = f"{cluster.settings}\nremoved_host_ids = [{RECEIVER}]"
            cluster.write_cluster_file(host, hosts, declaration)
        cluster.start_host(host)
        if not cluster.wait_for_repair(2 * COPY_RETENTION):
            return (
                f"after the upgrade of host {host}, the gauges stay {cluster.get_nonzero_gauges()}"
            )
    return None


run_scenario(check_upgrade, __doc__, f'copy_retention = "{COPY_RETENTION}s"', add_options)
