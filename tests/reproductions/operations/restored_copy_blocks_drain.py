#!/usr/bin/python3
"""O1: a restored copy of a released flow blocks no drain.

Host 0 of three releases a flow, and is drained and removed without a declaration. Its sender is restored
from a backup that has the second copy, and is drained, which leaves one host. --control restores no backup.
"""

import argparse
import shutil

from support import Cluster, require_condition, run_scenario


def check_drain(cluster: Cluster, options: argparse.Namespace) -> str | None:
    cluster.start_hosts(range(3))
    spec, _ = cluster.store_coflow(1, 0, 2, 0)
    data_path, backup_path = (cluster.get_path(2, name) for name in ("data", "backup"))
    cluster.stop_host(2)
    shutil.copytree(data_path, backup_path)
    cluster.start_host(2)
    require_condition(cluster.wait_for_repair(), "the gauges are not 0 after the backup")
    cluster.get_client(0).release(spec)
    cluster.drain_and_remove_host(0)
    cluster.stop_host(2)
    if not options.control:
        cluster.erase_data_directory(2)
        backup_path.rename(data_path)
    cluster.start_host(2)
    require_condition(cluster.wait_for_repair(), "the gauges are not 0 after the restore")
    drained = cluster.run_command(2, "drain", "--timeout", "40s")
    return drained.stdout.strip() if drained.returncode else None


run_scenario(check_drain, __doc__, "allow_single_copy = true")
