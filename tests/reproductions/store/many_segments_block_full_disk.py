#!/usr/bin/python3
"""O18: releases must restore service on a full disk, also if the log has over 1,000 segments.

Host 0 receives about 400 KB/s of small flows that nobody releases. Later releases write larger
segments at that rate, so 0.5.0 (--previous-build-directory) writes 1,300 of 64 KiB (2.5 minutes).
The tested build then adds two of its smallest size, at 16 KB/s. Another process leaves 20 KiB of
the disk free, and the load uses that up. Every coflow is then released. The promise holds if host 0
completes a new coflow within 70 s. --control does the same at 200 segments.
"""

import contextlib
import pathlib
import signal
import time

import support
from support import KIB, MIB, log_step

COFLOWS_PER_SECOND = 95
BATCH_SIZE = 5
SLOW_COFLOWS_PER_SECOND = 4
FREE_SIZE = 20 * KIB


def add_arguments(parser):
    parser.add_argument("--previous-build-directory", type=pathlib.Path, required=True)


def run_scenario(context):
    support.run_command("mount", "-t", "tmpfs", "none", context.directory)
    context.mount_points.append(context.directory)
    cluster = support.Cluster(context, 4)
    disk = cluster.create_disk(0, "ext4", 256 * MIB, "-m", "0", "-b", "4096")
    tested_build_directory = context.build_directory
    context.build_directory = context.arguments.previous_build_directory.resolve()
    for host in range(cluster.host_count):
        cluster.start_host(host)
    data_directory = cluster.get_data_directory(0)
    receiver, sender = cluster.connect_client(0), cluster.connect_client(1)
    payload = support.generate_payload(1, 4 * KIB)
    specs = []

    def try_store_coflows(count=1):
        handles = []
        with contextlib.suppress(context.coflow.CoflowError):
            for _ in range(count):
                spec = receiver.create_spec(len(specs) + 1, [0], timeout=1)
                receiver.open(spec, [0])
                specs.append(spec)
                handles.append(sender.send(spec, 0, payload))
            for handle in handles:
                handle.wait(30)
            return True
        return False

    def describe_log():
        segments = support.list_segments(data_directory)
        metrics = cluster.get_metrics(0)
        return (
            f"{len(segments)} segments, the last of {segments[-1].stat().st_size} bytes, "
            f"stored_bytes {metrics['stored_bytes']}, log_disk_bytes {metrics['log_disk_bytes']}, "
            f"write_error {metrics['write_error']}"
        )

    def grow_log(segment_count, coflows_per_second, batch_size):
        next_time = time.monotonic()
        while len(support.list_segments(data_directory)) < segment_count:
            try_store_coflows(batch_size)
            next_time = max(next_time + batch_size / coflows_per_second, time.monotonic() - 0.02)
            time.sleep(max(0, next_time - time.monotonic()))

    grow_log(200 if context.arguments.control else 1300, COFLOWS_PER_SECOND, BATCH_SIZE)
    for host in range(cluster.host_count):
        cluster.kill_host(host, signal.SIGTERM)
    context.build_directory = tested_build_directory
    cluster.start_hosts()
    receiver, sender = cluster.connect_client(0), cluster.connect_client(1)
    log_step(f"the tested build has started: {describe_log()}")
    grow_log(len(support.list_segments(data_directory)) + 2, SLOW_COFLOWS_PER_SECOND, 1)

    support.run_command("fallocate", "--length", FREE_SIZE, disk.path / "remainder")
    support.fill_disk(disk.path / "ballast")
    (disk.path / "remainder").unlink()
    support.run_command("sync", "--file-system", disk.path)
    support.wait_until(lambda: not try_store_coflows(), 20, 0.01)
    time.sleep(2)
    log_step(f"the disk is full: {describe_log()}")

    for spec in specs:
        receiver.release_lazily(spec)
    if support.wait_until(try_store_coflows, 70, 1):
        return []
    return [f"no service 70 s after releasing everything: {describe_log()}"]


support.run_scenario(run_scenario, __doc__, add_arguments, timeout=900)
