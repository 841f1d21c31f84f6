#!/usr/bin/python3
"""O5, S3: `unrepaired_flows` must count a flow until two hosts have synced it.

Host 0 loses its disk, and returns with an empty one that has only 600 KiB free. It fetches a flow
of 1 MiB back from host 1, and cannot write it. If the three gauges of O5 are then 0 on every host,
the operator goes on: host 1 is replaced too, and host 0 restarts. --control leaves space on the disk.
"""

import os
import shutil

import support
from support import KIB, MIB, log_step


def run_scenario(context):
    cluster = support.Cluster(context, 6)
    disk = cluster.create_disk(0, "ext4", 64 * MIB, "-m", "0", "-b", "4096")
    cluster.start_hosts()
    payloads = [support.generate_payload(1, MIB)]
    spec = cluster.store_flows(1, 0, payloads)
    cluster.require_health()

    cluster.kill_host(0)
    shutil.rmtree(cluster.get_data_directory(0))
    support.run_command("sync", "--file-system", disk.path)
    ballast_path = disk.path / "ballast"
    if not context.arguments.control:
        status = os.statvfs(disk.path)
        size = status.f_bavail * status.f_frsize - 600 * KIB
        support.run_command("fallocate", "--length", size, ballast_path)
    cluster.start_host(0)
    support.wait_until(lambda: cluster.get_metrics(0)["flows_recovered"] > 0, 10)
    is_reported_repaired = cluster.wait_for_health(45)
    log_step(f"gauges of all hosts: {cluster.get_health_gauges()}")
    log_step(f"write error of host 0: {cluster.get_metrics(0)['write_error']}")
    if not is_reported_repaired:
        ballast_path.unlink(missing_ok=True)
        cluster.require_health()

    cluster.kill_host(1)
    shutil.rmtree(cluster.get_data_directory(1))
    cluster.kill_host(0)
    ballast_path.unlink(missing_ok=True)
    cluster.start_host(0)
    cluster.start_host(1)
    cluster.wait_for_health(15)
    failure = cluster.check_read(0, spec, payloads)
    return [f"the gauges were 0, but the next loss gave: {failure}"] if failure else []


support.run_scenario(run_scenario, __doc__)
