#!/usr/bin/python3
"""S4, S3, O4: a rebuild must finish although one of the candidate holders has a full disk.

Host 1 holds the second copies of 40 flows, and is lost for good. Another process has filled the
disk of host 5; hosts 2, 3 and 4 have space. The script waits for 90 s, three times
host_loss_timeout, and then replaces the receiver's disk and restarts host 5. --control leaves
space on the disk of host 5.
"""

import os
import shutil

import support
from support import KIB, MIB, log_step


def add_arguments(parser):
    parser.add_argument("--flow-size", type=int, default=512 * KIB)
    parser.add_argument("--wait-seconds", type=int, default=90)


def run_scenario(context):
    arguments = context.arguments
    cluster = support.Cluster(context, 6)
    disk = cluster.create_disk(5, "ext4", 64 * MIB, "-m", "0", "-b", "4096")
    cluster.start_hosts()
    payloads = [support.generate_payload(n, arguments.flow_size) for n in range(40)]
    spec = cluster.store_flows(1, 0, payloads)
    cluster.require_health()
    if not arguments.control:
        status = os.statvfs(disk.path)
        size = status.f_bavail * status.f_frsize - 64 * KIB
        support.run_command("fallocate", "--length", size, disk.path / "ballast")

    cluster.kill_host(1)
    shutil.rmtree(cluster.get_data_directory(1))
    log_step("host 1 is lost")
    support.wait_until(
        lambda: cluster.get_metrics(0)["unrepaired_flows"] == 0, arguments.wait_seconds, 1
    )
    unrepaired_count = cluster.get_metrics(0)["unrepaired_flows"]
    log_step(
        f"unrepaired_flows is {unrepaired_count}; host 5: {cluster.get_metrics(5)['write_error']}"
    )
    violations = []
    if unrepaired_count > 0:
        violations.append(
            f"{unrepaired_count} flows have one copy after {arguments.wait_seconds} s"
        )

    cluster.start_host(1)
    cluster.kill_host(0)
    shutil.rmtree(cluster.get_data_directory(0))
    cluster.kill_host(5)
    cluster.start_host(5)
    cluster.start_host(0)
    cluster.wait_for_health(5)
    if failure := cluster.check_read(0, spec, payloads):
        violations.append(f"Read after the loss of the receiver's disk: {failure}")
    return violations


support.run_scenario(run_scenario, __doc__, add_arguments)
