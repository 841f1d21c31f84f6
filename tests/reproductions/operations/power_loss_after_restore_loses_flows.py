#!/usr/bin/python3
"""S3, O5, O15: a power loss soon after the documented restore of two backups loses acknowledged flows.

Each host has its own ext4 file system. The receiver and then the sender are stopped, restored from a
current backup with `cp -a`, and started, and the gauges are 0 after each. All hosts then lose power.
With --control, `sync` follows each `cp -a`. With --single-restore, only the receiver is restored, and
the sender's disk is lost instead, after the gauges were 0.
"""

import fcntl
import os
import signal
import struct
import subprocess
import time

from support import SetupError, require_condition, run_scenario

HOSTS = range(5)
LEAD, SENDER, RECEIVER = 0, 1, 2
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def add_options(parser):
    parser.add_argument("--single-restore", action="store_true")
    parser.add_argument("--flow-size", type=int, default=2_000_000)
    parser.add_argument("--coflow-count", type=int, default=3)


def run_program(*arguments):
    subprocess.run(arguments, check=True)


def mount_disk(cluster, host):
    image_path, mount_point = cluster.directory / f"{host}.image", cluster.get_path(host, "")
    if not image_path.exists():
        run_program("truncate", "-s", "512M", image_path)
        run_program("mkfs.ext4", "-q", "-b", "4096", image_path)
    run_program("mount", "-o", "loop,noinit_itable", image_path, mount_point)


def cut_power(cluster):
    """Kills every daemon, and discards what its file system has not synced."""
    for process in cluster.processes.values():
        process.send_signal(signal.SIGSTOP)
    for host in HOSTS:
        descriptor = os.open(cluster.get_path(host, ""), os.O_RDONLY)
        require_condition(
            os.fstat(descriptor).st_dev != cluster.directory.stat().st_dev,
            f"host {host} has no file system of its own",
        )
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
    for host in HOSTS:
        cluster.stop_host(host, signal.SIGKILL)
        run_program("umount", cluster.get_path(host, ""))
        mount_disk(cluster, host)


def restore_backup(cluster, host, syncs):
    data_path, backup_path = cluster.get_path(host, "data"), cluster.directory / f"{host}.backup"
    cluster.stop_host(host)
    run_program("cp", "-a", data_path, backup_path)
    cluster.erase_data_directory(host)
    run_program("cp", "-a", backup_path, data_path)
    if syncs:
        run_program("sync", "--file-system", data_path)
    cluster.start_host(host)
    time.sleep(1)
    require_condition(cluster.wait_for_repair(), f"the gauges are not 0 after host {host}'s start")


def check_restore(cluster, options):
    cluster.start_hosts(HOSTS)
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    flows = [
        cluster.store_coflow(coflow_id, LEAD, SENDER, RECEIVER, options.flow_size)
        for coflow_id in range(options.coflow_count)
    ]
    for host in HOSTS:
        run_program("sync", "--file-system", cluster.get_path(host, ""))
    for host in [RECEIVER] if options.single_restore else [RECEIVER, SENDER]:
        restore_backup(cluster, host, syncs=options.control)
    cut_power(cluster)
    if options.single_restore:
        cluster.erase_data_directory(SENDER)
    for host in HOSTS:
        paths = sorted(cluster.get_path(host, "data").glob("*"))
        print(f"host {host}:", [(path.name[:4], path.stat().st_size) for path in paths])
        try:
            cluster.start_host(host)
        except SetupError as error:  # The documented remedy is an empty directory.
            print(str(error).splitlines()[-1].strip("\0"))
            cluster.erase_data_directory(host)
            cluster.start_host(host)
    time.sleep(5)
    cluster.wait_for_repair(20)
    if error := cluster.check_flow(RECEIVER, *flows[0]):
        return f"an acknowledged flow is lost: {error}"
    return None


def check_restore_on_disks(cluster, options):
    try:
        for host in HOSTS:
            mount_disk(cluster, host)
        return check_restore(cluster, options)
    finally:
        for host in HOSTS:
            subprocess.run(["umount", "--lazy", cluster.get_path(host, "")])


run_scenario(check_restore_on_disks, __doc__, add_options=add_options)
