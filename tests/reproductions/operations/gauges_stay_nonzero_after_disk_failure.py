#!/usr/bin/python3
"""O4, O5, O22: while a host with a failed disk runs, the repair gauges never return to 0.

The file system of host 0 is shut down under its daemon, which keeps running, as docs/operations.md
allows. The other hosts rebuild its copies and replace it as a witness, but its three healthy witnesses
keep lagging_witnesses at 1. With --control, the daemon is also stopped.
"""

import fcntl
import os
import signal
import struct
import subprocess
import time

from support import require_condition, run_scenario

HOSTS = range(6)
FAILED_HOST = 0
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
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


def check_gauges(cluster, options):
    def get_gauges_of_healthy_hosts():
        gauges = cluster.get_nonzero_gauges()
        return {key: value for key, value in gauges.items() if key[0] != FAILED_HOST}

    mount_point = mount_disk(cluster, FAILED_HOST)
    try:
        cluster.start_hosts(HOSTS)
        cluster.store_coflow(1, 4, 4, FAILED_HOST)
        cluster.store_coflow(2, 4, FAILED_HOST, 5)
        require_condition(cluster.wait_for_repair(), "the gauges are not 0 before the fault")
        shut_down_file_system(mount_point)
        if options.control:
            cluster.stop_host(FAILED_HOST, signal.SIGKILL)
        time.sleep(REPAIR_TIMEOUT_SECONDS)
        gauges = get_gauges_of_healthy_hosts()
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=True)
    if gauges:
        return f"{REPAIR_TIMEOUT_SECONDS} s after the disk failure, healthy hosts report {gauges}"
    return None


run_scenario(check_gauges, __doc__)
