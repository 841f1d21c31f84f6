#!/usr/bin/python3
"""B4, O15: one restored backup from before a rollback to 0.5.0 loses no later flow.

A cluster of 0.5.0 is upgraded. It is then rolled back as docs/disk-format.md says: each host is
drained, and its directory is moved aside. After a second rolling upgrade, this build acknowledges
one flow for each host. Host 0 then gets the directory that was moved aside, by the restore
procedure of docs/operations.md. Both runs of 0.5.0 have history 0 and count epochs from the start,
so the old watermark covers the newer manifests. --control gives host 0 an empty directory.
"""

import time
from pathlib import Path

from support import run_scenario

HOSTS = range(4)
RESTORED_HOST = 0


def add_options(parser) -> None:
    parser.add_argument("--previous-build-directory", type=Path, required=True)


def store_flows(cluster, first_id: int) -> list:
    return [
        (host, *cluster.store_coflow(first_id + host, host, (host + 1) % len(HOSTS), host))
        for host in HOSTS
    ]


def read_flows(cluster, flows: list) -> dict[int, str]:
    return {flow[0]: error for flow in flows if (error := cluster.check_flow(*flow))}


def check_restore(cluster, options) -> str | None:
    cluster.start_release(options.previous_build_directory, HOSTS)
    cluster.restart_hosts_in_turn(HOSTS)
    for first_id in range(10, 100, 10):
        for host, spec, _ in store_flows(cluster, first_id):
            cluster.get_client(host).release(spec)
    cluster.restart_hosts_in_turn(HOSTS)

    for host in HOSTS:
        cluster.run_command(host, "drain", "--timeout", "3s")
    for host in HOSTS:
        cluster.stop_host(host)
        cluster.get_path(host, "data").rename(cluster.get_path(host, "backup"))
    cluster.start_release(options.previous_build_directory, HOSTS)
    cluster.restart_hosts_in_turn(HOSTS)
    flows = store_flows(cluster, 100)
    time.sleep(5)
    cluster.require_repair()

    cluster.stop_host(RESTORED_HOST)
    cluster.erase_data_directory(RESTORED_HOST)
    if not options.control:
        cluster.get_path(RESTORED_HOST, "backup").rename(cluster.get_path(RESTORED_HOST, "data"))
    cluster.start_host(RESTORED_HOST)
    if not cluster.wait_for_repair(20):
        print(f"the gauges stay at {cluster.get_nonzero_gauges()}")
    time.sleep(10)
    errors = read_flows(cluster, flows)
    print(f"unreadable after the restore, by receiver: {errors}")
    for host in HOSTS:
        cluster.stop_host(host)
        cluster.start_host(host)
        cluster.wait_for_repair(3)
    time.sleep(10)
    if errors := errors | read_flows(cluster, flows):
        return (
            f"acknowledged flows are lost, by receiver: {errors}; the copies are "
            f"{cluster.get_nonzero_gauges(['held_copies'])}, and the gauges "
            f"{cluster.get_nonzero_gauges()}"
        )
    return None


run_scenario(check_restore, __doc__, add_options=add_options)
