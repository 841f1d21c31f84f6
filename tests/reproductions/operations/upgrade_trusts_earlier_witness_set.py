#!/usr/bin/python3
"""B4, S3: a witness's directory from before a rollback does not make a later disk loss fatal.

As upgrade_after_rollback_trusts_earlier_directory, but all facts expire before the rollback. Host 0
gets its earlier directory, every flow is readable, and the gauges return to 0. Host 2 has meanwhile
adopted the witness set of its earlier life from host 0, whose erased_version covers the manifests
that 0.5.0 wrote. When host 2 later starts with an empty disk, it erases them on all witnesses.
--control gives host 0 an empty directory.
"""

import time
from pathlib import Path

from support import require_condition, run_scenario, wait_until

HOSTS = range(4)
RESTORED_HOST, EMPTIED_HOST = 0, 2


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
    time.sleep(4)
    require_condition(
        wait_until(lambda: not cluster.get_nonzero_gauges(["own_facts"]), 60, 0.5),
        "own_facts stays above 0",
    )
    time.sleep(4)

    for host in HOSTS:
        cluster.run_command(host, "drain", "--timeout", "3s")
    for host in HOSTS:
        cluster.stop_host(host)
        cluster.get_path(host, "data").rename(cluster.get_path(host, "backup"))
    cluster.start_release(options.previous_build_directory, HOSTS)
    flows = store_flows(cluster, 100)
    cluster.restart_hosts_in_turn(HOSTS)
    flows += store_flows(cluster, 200)
    time.sleep(5)
    cluster.require_repair()

    cluster.stop_host(RESTORED_HOST)
    cluster.erase_data_directory(RESTORED_HOST)
    if not options.control:
        cluster.get_path(RESTORED_HOST, "backup").rename(cluster.get_path(RESTORED_HOST, "data"))
    cluster.start_host(RESTORED_HOST)
    cluster.require_repair()
    time.sleep(10)
    cluster.require_repair()
    # The set on the disk of RESTORED_HOST can itself have an erased_version above its watermark.
    if errors := read_flows(cluster, flows):
        return f"acknowledged flows are lost by the restore alone, by receiver: {errors}"

    cluster.stop_host(EMPTIED_HOST)
    cluster.erase_data_directory(EMPTIED_HOST)
    cluster.start_host(EMPTIED_HOST)
    cluster.require_repair()
    if errors := read_flows(cluster, flows):
        return f"acknowledged flows are lost, by receiver: {errors}"
    return None


run_scenario(check_restore, __doc__, 'retry_period = "10s"', add_options)
