#!/usr/bin/python3
"""B4, O15: a host that was down during a restore of the others erases no later flow.

Host 0 fails, and all other hosts are restored from backups together. After `coflow recover`, they
acknowledge new flows. Host 0 then starts with its intact disk. The restored hosts count their
epochs on from the backups, so its replicas supersede the newer facts. The operator restarts each
daemon that reports "another daemon has run". --control empties the directory of host 0.
"""

import signal
import time

from support import require_condition, run_scenario

HOSTS = range(5)
ABSENT_HOST = 0
RUNNING_HOSTS = HOSTS[1:]


def store_flows(cluster, first_id: int) -> list:
    return [
        (host, *cluster.store_coflow(first_id + host, host, host % len(RUNNING_HOSTS) + 1, host))
        for host in RUNNING_HOSTS
    ]


def check_return(cluster, options) -> str | None:
    cluster.start_hosts(HOSTS)
    cluster.require_repair()
    store_flows(cluster, 0)
    for host in RUNNING_HOSTS:
        cluster.stop_host(host)
        cluster.create_backup(host)
        cluster.start_host(host)
        cluster.require_repair()
    cluster.restart_hosts_in_turn(HOSTS)
    for first_id in range(10, 100, 10):
        for host, spec, _ in store_flows(cluster, first_id):
            cluster.get_client(host).release(spec)
    cluster.restart_hosts_in_turn(HOSTS)
    time.sleep(3)
    cluster.stop_host(ABSENT_HOST, signal.SIGKILL)

    for host in RUNNING_HOSTS:
        cluster.stop_host(host)
        cluster.restore_backup(host)
    for host in RUNNING_HOSTS:
        cluster.start_host(host)
    cluster.recover_hosts()
    cluster.require_repair()
    flows = store_flows(cluster, 100)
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
            cluster.restart_host(host)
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
