#!/usr/bin/python3
"""O25, O21: failing blob syncs must be reported as a failing store.

Host 0's file system is on a thinly provisioned device whose pool is exhausted: writes succeed, and
syncs of newly allocated blocks fail. Host 1 sends a flow of 20 MiB with a timeout of 10 s. The promise
holds if the flow completes, or if host 0 logs `store_failing`. --control leaves space in the pool.
"""

import time

import support
from support import MIB, log_step

PROVISIONED_SIZE = 16 * MIB


def run_scenario(context):
    pool = context.directory / "pool"
    pool.mkdir()
    pool_size = 256 * MIB if context.arguments.control else PROVISIONED_SIZE + 2 * MIB
    support.run_command("mount", "-t", "tmpfs", "-o", f"size={pool_size}", "none", pool)
    context.mount_points += [pool, pool / "disk"]
    disk = support.Disk(pool / "disk", "ext4", 120 * MIB, "-b", "4096", "-N", "256")
    support.run_command("fallocate", "--length", PROVISIONED_SIZE, disk.image)
    (context.directory / "disk0").symlink_to(disk.path)
    cluster = support.Cluster(context, 4)
    cluster.start_hosts()
    try:
        cluster.store_flows(1, 0, [support.generate_payload(1, 20 * MIB)], timeout=10)
        return []
    except context.coflow.CoflowError as error:
        log_step(f"Send: {type(error).__name__}: {error}")
    time.sleep(1)
    metrics = cluster.get_metrics(0)
    summary = (
        f"write_error_count {metrics['write_error_count']}, is_failing {metrics['is_failing']}, "
        f"{metrics['payload_bytes_received'] // MIB} MiB received for a flow of 20 MiB"
    )
    log_step(summary)
    return [] if "store_failing" in cluster.read_log(0) else [f"no store_failing: {summary}"]


support.run_scenario(run_scenario, __doc__)
