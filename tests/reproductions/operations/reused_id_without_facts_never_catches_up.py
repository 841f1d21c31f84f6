#!/usr/bin/python3
"""O1: a new host may reuse the id of a drained one.

Host 0 of seven has never led or received a stored coflow. It is drained and removed without a declaration,
and then so are its three witnesses. A new host with id 0 must catch up. --control keeps the witnesses.
"""

import argparse
import time

from support import Cluster, require_condition, run_scenario


def check_new_host(
    cluster: Cluster, options: argparse.Namespace, host_count: int = 7
) -> str | None:
    cluster.start_hosts(range(host_count))
    time.sleep(7)
    require_condition(cluster.wait_for_repair(), "the gauges are not 0 after the start")
    for host in range(1 if options.control else min(4, host_count - 1)):
        cluster.drain_and_remove_host(host)
    hosts = [0, *cluster.processes]
    for host in cluster.processes:
        cluster.reload_host(host, hosts)
    cluster.write_cluster_file(0, hosts)
    cluster.start_host(0)
    if not cluster.wait_for_repair(30):
        return f"30 s after the start of host 0, the gauges are {cluster.get_nonzero_gauges()}"
    return cluster.check_flow(0, *cluster.store_coflow(1, 0, host_count - 1, 0))


if __name__ == "__main__":
    run_scenario(check_new_host, __doc__)
