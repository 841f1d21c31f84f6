#!/usr/bin/python3
"""O5, O14: after a removal on 0.6.0, the gauges return to 0 at each step of the rolling upgrade.

Host 0 is drained and removed on 0.6.0. One witness is upgraded at once, and keeps the replica.
The other hosts follow after copy_retention. With --control, the first witness waits as well.
--latest-build-directory is a build of 0.6.0.
"""

import time
from pathlib import Path

from support import require_condition, run_scenario

HOSTS = range(5)
REMOVED_HOST = 0
UPGRADE_ORDER = [1, 4, 2, 3]
SETTINGS = 'copy_retention = "20s"\n'  # The default is 1 h.
PAUSE_SECONDS = 25
REPAIR_TIMEOUT_SECONDS = 75  # 2.5 times host_loss_timeout.


def add_options(parser):
    parser.add_argument("--latest-build-directory", type=Path)


def check_upgrade(cluster, options):
    require_condition(options.latest_build_directory, "--latest-build-directory is required")
    new_build_directory = cluster.build_directory
    cluster.build_directory = options.latest_build_directory.resolve()
    cluster.start_hosts(HOSTS)
    spec, _ = cluster.store_coflow(1, 4, 4, REMOVED_HOST)
    cluster.get_client(REMOVED_HOST).release(spec)
    time.sleep(3)
    result = cluster.run_command(REMOVED_HOST, "drain", "--timeout", "60s")
    require_condition(result.returncode == 0, f"drain: {result.stdout}")
    cluster.stop_host(REMOVED_HOST)
    for host in UPGRADE_ORDER:
        cluster.reload_host(host, UPGRADE_ORDER)
    require_condition(cluster.wait_for_repair(), "the gauges are not 0 before the upgrade")

    cluster.build_directory = new_build_directory
    for index, host in enumerate(UPGRADE_ORDER):
        if index == (0 if options.control else 1):
            time.sleep(PAUSE_SECONDS)
        cluster.run_command(host, "drain", "--timeout", "3s")
        cluster.stop_host(host)
        settings = f"{SETTINGS}removed_host_ids = [{REMOVED_HOST}]"
        cluster.write_cluster_file(host, UPGRADE_ORDER, settings)
        cluster.start_host(host)
        time.sleep(5)
        if not cluster.wait_for_repair(REPAIR_TIMEOUT_SECONDS):
            gauges = cluster.get_nonzero_gauges()
            return f"{REPAIR_TIMEOUT_SECONDS} s after the upgrade of host {host}: {gauges}"
    return None


run_scenario(check_upgrade, __doc__, SETTINGS, add_options=add_options)
