#!/usr/bin/python3
"""O4, O5, O22: after a host's removal, a failed disk keeps the gauges of healthy hosts above 0.

Host 0 is drained, removed and declared, so host 1 becomes its deputy for good. The file system of
host 1 is then shut down under its daemon, which keeps running, as docs/operations.md allows. It
remains the deputy, and three healthy hosts keep lagging_witnesses at 1. With --control, host 0
stays in the cluster.
"""

import fcntl
import os
import struct
import subprocess
import time

from support import require_condition, run_scenario, wait_until

HOSTS = range(7)
REMOVED_HOST, FAILED_HOST = 0, 1
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
DETECTION_SECONDS = 5
REPAIR_TIMEOUT_SECONDS = 75  # 2.5 times host_loss_timeout.


def mount_disk(cluster, host):
    mount_point, image = cluster.get_path(host, "data"), cluster.get_path(host, "disk.image")
    mount_point.mkdir()
    script = 'truncate -s 200M "$0" && mkfs.ext4 -q "$0" && mount -o loop "$0" "$1"'
    subprocess.run(["sh", "-ec", script, image, mount_point], check=True)
    return mount_point


def shut_down_file_system(mount_point):
    require_condition(os.path.ismount(mount_point), f"{mount_point} is not a mount point")
    descriptor = os.open(mount_point, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)


def remove_host(cluster, host):
    result = cluster.run_command(host, "drain", "--timeout", "60s")
    require_condition(result.returncode == 0, f"drain of host {host}: {result.stdout}")
    cluster.stop_host(host)
    cluster.settings = f"removed_host_ids = [{host}]"
    for other in cluster.processes:
        cluster.reload_host(other, cluster.processes)


def check_gauges(cluster, options):
    def get_gauges_of_healthy_hosts():
        gauges = cluster.get_nonzero_gauges()
        return {key: value for key, value in gauges.items() if key[0] != FAILED_HOST}

    mount_point = mount_disk(cluster, FAILED_HOST)
    try:
        cluster.start_hosts(HOSTS)
        spec, _ = cluster.store_coflow(1, 5, 5, REMOVED_HOST)
        cluster.get_client(REMOVED_HOST).release(spec)
        if not options.control:
            remove_host(cluster, REMOVED_HOST)
        require_condition(cluster.wait_for_repair(), "the gauges are not 0 before the fault")
        shut_down_file_system(mount_point)
        time.sleep(DETECTION_SECONDS)
        wait_until(lambda: not get_gauges_of_healthy_hosts(), REPAIR_TIMEOUT_SECONDS, 1)
        gauges = get_gauges_of_healthy_hosts()
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=True)
    if gauges:
        return f"{REPAIR_TIMEOUT_SECONDS} s after the disk failure, healthy hosts report {gauges}"
    return None


run_scenario(check_gauges, __doc__)
