#!/usr/bin/python3
"""B4, O15: after an upgrade, one restored backup of 0.5.0 erases no flow of another host.

On 0.5.0, host 0 is backed up. Host 4 is then drained and removed, and a new host reuses its id
after `copy_retention`. All hosts are upgraded, and this build acknowledges a flow to host 4. Host 0
is restored as docs/operations.md says. Its replica of the earlier host 4 has the same history, 0,
and a higher epoch, so the new host 4 is fenced, and erases its manifests at the restart that it
asks for. --control gives host 0 an empty directory.
"""

import shutil
import time
from pathlib import Path

from support import require_condition, run_scenario

HOSTS = range(5)
RESTORED_HOST, SENDER, REUSED_HOST = 0, 2, 4
OTHER_HOSTS = HOSTS[:-1]
COPY_RETENTION_SECONDS = 10


def add_options(parser) -> None:
    parser.add_argument("--previous-build-directory", type=Path, required=True)


def restart_host(cluster, host: int) -> None:
    cluster.run_command(host, "drain", "--timeout", "1s")
    cluster.stop_host(host)
    cluster.start_host(host)
    cluster.require_repair()


def reuse_host_id(cluster) -> None:
    drain = cluster.run_command(REUSED_HOST, "drain", "--timeout", "30s")
    require_condition(drain.returncode == 0, drain.stdout)
    cluster.stop_host(REUSED_HOST)
    cluster.erase_data_directory(REUSED_HOST)
    for host in OTHER_HOSTS:
        cluster.reload_host(host, OTHER_HOSTS)
    cluster.require_repair()
    time.sleep(COPY_RETENTION_SECONDS + 10)
    for host in OTHER_HOSTS:
        cluster.reload_host(host, HOSTS)
    cluster.start_host(REUSED_HOST)
    cluster.require_repair()


def check_restore(cluster, options) -> str | None:
    build_directory = cluster.build_directory
    cluster.build_directory = options.previous_build_directory.resolve()
    cluster.start_hosts(HOSTS)
    cluster.require_repair()
    for coflow_id in range(1, 5):
        restart_host(cluster, REUSED_HOST)
        spec, _ = cluster.store_coflow(coflow_id, SENDER, SENDER, REUSED_HOST)
        cluster.get_client(REUSED_HOST).release(spec)
    time.sleep(5)
    data_directory = cluster.get_path(RESTORED_HOST, "data")
    backup_directory = cluster.get_path(RESTORED_HOST, "backup")
    cluster.stop_host(RESTORED_HOST)
    shutil.copytree(data_directory, backup_directory)
    cluster.start_host(RESTORED_HOST)
    cluster.require_repair()
    reuse_host_id(cluster)

    cluster.build_directory = build_directory
    for host in HOSTS:
        restart_host(cluster, host)
    spec, payload = cluster.store_coflow(100, SENDER, SENDER, REUSED_HOST)
    time.sleep(5)
    cluster.require_repair()

    cluster.stop_host(RESTORED_HOST)
    cluster.erase_data_directory(RESTORED_HOST)
    if not options.control:
        backup_directory.rename(data_directory)
    cluster.start_host(RESTORED_HOST)
    cluster.wait_for_repair(10)
    print(f"the Read after the restore: {cluster.check_flow(REUSED_HOST, spec, payload) or 'ok'}")
    restart_host(cluster, REUSED_HOST)
    time.sleep(10)
    if error := cluster.check_flow(REUSED_HOST, spec, payload):
        return (
            f"the acknowledged flow is lost: {error}; the copies are "
            f"{cluster.get_nonzero_gauges(['held_copies'])}"
        )
    return None


run_scenario(check_restore, __doc__, f'copy_retention = "{COPY_RETENTION_SECONDS}s"', add_options)
