#!/usr/bin/python3
"""B4, O15: a host that was down during a restore of the others erases no later flow.

Host 0 fails, and all other hosts are restored from backups together. Once the gauges are 0, they
acknowledge new flows. Host 0 then starts with its intact disk. The restored hosts count their
epochs on from the backups, so its replicas supersede the newer facts. The operator restarts each
daemon that reports "another daemon has run". --control empties the directory of host 0.
"""

import shutil
import signal
import time

from support import require_condition, run_scenario

HOSTS = range(5)
ABSENT_HOST = 0
RUNNING_HOSTS = HOSTS[1:]


def wait_for_gauges(cluster) -> None:
    require_condition(cluster.wait_for_repair(), f"the gauges are {cluster.get_nonzero_gauges()}")


def restart_hosts_in_turn(cluster, hosts: range) -> None:
    for host in hosts:
        wait_for_gauges(cluster)
        cluster.run_command(host, "drain", "--timeout", "1s")
        cluster.stop_host(host)
        cluster.start_host(host)
    wait_for_gauges(cluster)


def store_flows(cluster, first_id: int) -> list:
    return [
        (host, *cluster.store_coflow(first_id + host, host, host % len(RUNNING_HOSTS) + 1, host))
        for host in RUNNING_HOSTS
    ]


def check_return(cluster, options) -> str | None:
    cluster.start_hosts(HOSTS)
    wait_for_gauges(cluster)
    store_flows(cluster, 0)
    for host in RUNNING_HOSTS:
        cluster.stop_host(host)
        shutil.copytree(cluster.get_path(host, "data"), cluster.get_path(host, "backup"))
        cluster.start_host(host)
        wait_for_gauges(cluster)
    restart_hosts_in_turn(cluster, HOSTS)
    for first_id in range(10, 100, 10):
        for host, spec, _ in store_flows(cluster, first_id):
            cluster.get_client(host).release(spec)
    restart_hosts_in_turn(cluster, HOSTS)
    time.sleep(3)
    cluster.stop_host(ABSENT_HOST, signal.SIGKILL)

    for host in RUNNING_HOSTS:
        cluster.stop_host(host)
        cluster.erase_data_directory(host)
        cluster.get_path(host, "backup").rename(cluster.get_path(host, "data"))
    for host in RUNNING_HOSTS:
        cluster.start_host(host)
    wait_for_gauges(cluster)
    flows = store_flows(cluster, 100)
    time.sleep(5)
    wait_for_gauges(cluster)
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


run_scenario(check_return, __doc__)
