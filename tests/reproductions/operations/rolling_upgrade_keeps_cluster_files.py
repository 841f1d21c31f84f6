#!/usr/bin/python3
"""O12, B3, B4: a rolling upgrade from 0.6.0 needs no other step, and undoes no release.

Clusters of 2, 3 and 6 hosts have the cluster files that `coflow cluster up` of 0.6.0 writes. Jobs with
the library of 0.6.0 store and release coflows, while the hosts are upgraded as docs/operations.md says.
Every kept flow must then be readable, and none quarantined or orphaned. That is checked again after a
crash of all hosts, and after each has lost its disk in turn.
--latest-build-directory is a build of 0.6.0. With --control, the hosts only restart.
"""

import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from rolling_upgrade_under_load import check_flows, restart_host, run_under_load
from support import run_scenario, wait_until

HOST_COUNTS = (2, 3, 6)
GUESS_GAUGES = ("quarantined_coflows", "orphaned_flows")


def add_options(parser) -> None:
    parser.add_argument("--latest-build-directory", type=Path, required=True)


def write_cluster_files(cluster, build_directory: Path, hosts: range) -> None:
    directory = cluster.directory / "template"
    command = [build_directory / "bin/coflow", "cluster"]
    arguments = ["--directory", directory, "--hosts", str(len(hosts)), "--no-shaping"]
    subprocess.run([*command, "up", *arguments, "--link-mbps", "10000"], check=True)
    try:
        for host in hosts:
            for name in "cluster.toml", "cluster.key":
                shutil.copy(directory / name, cluster.get_path(host, name))
    finally:
        subprocess.run([*command, "down", "--remove", "--directory", directory], check=True)
    cluster.name_prefix = "host"


def check_cluster(cluster, options, hosts: range) -> str | None:
    first_build = options.latest_build_directory.resolve()
    write_cluster_files(cluster, first_build, hosts)
    cluster.build_directory = first_build
    for host in hosts:
        cluster.start_host(host)
    cluster.require_repair()
    if not options.control:
        cluster.build_directory = options.build_directory.resolve()

    def upgrade_hosts() -> None:
        for host in hosts:
            time.sleep(3)
            cluster.restart_hosts_in_turn([host])
        time.sleep(3)

    flows = run_under_load(cluster, hosts, upgrade_hosts)
    if error := check_flows(cluster, hosts, *flows):
        return f"after the upgrade, {error}"
    for host in hosts:
        cluster.stop_host(host, signal.SIGKILL)
    for host in hosts:
        cluster.start_host(host)
    cluster.require_repair()
    if error := check_flows(cluster, hosts, *flows):
        return f"after the crash, {error}"
    if not wait_until(lambda: not cluster.get_nonzero_gauges(GUESS_GAUGES), 30):
        return f"the gauges stay at {cluster.get_nonzero_gauges(GUESS_GAUGES)}"
    for host in hosts:
        restart_host(cluster, host, erases_disk=True)
    error = check_flows(cluster, hosts, *flows)
    return error and f"after the loss of each disk, {error}"


def check_upgrade(cluster, options) -> str | None:
    sys.path.insert(0, str(options.latest_build_directory.resolve() / "python"))
    for host_count in HOST_COUNTS:
        if error := check_cluster(cluster, options, range(host_count)):
            return f"of {host_count} hosts: {error}"
        for host in range(host_count):
            cluster.stop_host(host)
            cluster.erase_data_directory(host)
    return None


run_scenario(check_upgrade, __doc__, add_options=add_options)
