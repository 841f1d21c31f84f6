#!/usr/bin/python3
"""B4, O12: a host that was down during a rollback to 0.5.0 erases no flow when it returns.

A cluster of 0.5.0 is upgraded, and host 0 fails. The other hosts are rolled back as
docs/disk-format.md says: each is drained, and its directory is moved aside. They are upgraded
again, and acknowledge one flow each. Host 0 then starts with its own directory, whose watermarks
and ballots supersede those of the new facts: both have history 0. The operator restarts each daemon
that reports "another daemon has run". --control empties the directory of host 0 too.
"""

import signal
import time
from pathlib import Path

from support import require_condition, run_scenario

HOSTS = range(5)
ABSENT_HOST = 0
RUNNING_HOSTS = HOSTS[1:]


def add_options(parser) -> None:
    parser.add_argument("--previous-build-directory", type=Path, required=True)


def start_previous_release(cluster, options, hosts: range) -> None:
    build_directory = cluster.build_directory
    cluster.build_directory = options.previous_build_directory.resolve()
    for host in hosts:
        cluster.write_cluster_file(host, HOSTS)
        cluster.start_host(host)
    cluster.build_directory = build_directory
    cluster.require_repair()


def store_flows(cluster, first_id: int) -> list:
    return [
        (host, *cluster.store_coflow(first_id + host, host, host % len(RUNNING_HOSTS) + 1, host))
        for host in RUNNING_HOSTS
    ]


def check_return(cluster, options) -> str | None:
    start_previous_release(cluster, options, HOSTS)
    cluster.restart_hosts_in_turn(HOSTS)
    for first_id in range(10, 100, 10):
        for host, spec, _ in store_flows(cluster, first_id):
            cluster.get_client(host).release(spec)
    cluster.restart_hosts_in_turn(HOSTS)
    time.sleep(3)
    cluster.stop_host(ABSENT_HOST, signal.SIGKILL)

    for host in RUNNING_HOSTS:
        cluster.run_command(host, "drain", "--timeout", "3s")
    for host in RUNNING_HOSTS:
        cluster.stop_host(host)
        cluster.erase_data_directory(host)
    start_previous_release(cluster, options, RUNNING_HOSTS)
    flows = store_flows(cluster, 100)
    cluster.restart_hosts_in_turn(RUNNING_HOSTS)
    flows += store_flows(cluster, 200)
    time.sleep(5)
    cluster.require_repair()
    require_condition(
        not any(cluster.check_flow(*flow) for flow in flows), "a flow is lost before the trigger"
    )

    if options.control:
        cluster.erase_data_directory(ABSENT_HOST)
    cluster.start_host(ABSENT_HOST)
    time.sleep(10)
    for host in RUNNING_HOSTS:
        if "another daemon has run" in cluster.read_log(host):
            print(f"host {host} reports that another daemon has run with its id")
            cluster.stop_host(host)
            cluster.start_host(host)
            cluster.wait_for_repair(3)
    time.sleep(10)
    if errors := [error for flow in flows if (error := cluster.check_flow(*flow))]:
        return (
            f"{len(errors)} of {len(flows)} acknowledged flows are lost: {errors[0]}; the copies "
            f"are {cluster.get_nonzero_gauges(['held_copies'])}, and the gauges "
            f"{cluster.get_nonzero_gauges()}"
        )
    return None


run_scenario(check_return, __doc__, f"last_initial_host_id = {HOSTS[-1]}", add_options)
