#!/usr/bin/python3
"""Promise O18: releases restore the service after a disk has filled.

Another process keeps filling the disks of hosts 1 and 2, which send flows to host 0.
Host 0 then restarts, and its job reads a coflow. --control omits the restart.
"""

import asyncio
import subprocess

import support

RECEIVER, SENDERS = 0, (1, 2)
# Flow size and count for each sender. Large flows block the log, and small ones use up its space.
ROUNDS = [(200_000, 5)] + [(5000, 50)] * 5


async def store_flow(
    cluster: support.Cluster, sender: int, size: int
) -> support.StoredCoflow | None:
    coflow = await cluster.create_coflow(
        RECEIVER, next(cluster.call_ids), [[0, RECEIVER, sender]], timeout=2
    )
    coflow.start_call(RECEIVER, "open")
    send = await support.wait_for_call(coflow.start_send(sender, 0, RECEIVER, size), 3)
    return None if "error" in send else coflow


async def run_scenario(cluster: support.Cluster, options) -> list[str]:
    mount_points = [cluster.get_data_directory(host).parent for host in SENDERS]
    for mount_point in mount_points:
        mount_point.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", mount_point], check=True)
    await cluster.start_cluster(3)
    coflow = await store_flow(cluster, SENDERS[0], 5000)
    support.require(coflow, "the coflow failed before the fault")
    script = 'while sleep 0.01; do cat /dev/zero >> "$0/filler"; done 2> /dev/null'
    fillers = [subprocess.Popen(["sh", "-c", script, path]) for path in mount_points]
    try:
        for size, count in ROUNDS:
            await asyncio.gather(*(store_flow(cluster, sender, size) for sender in SENDERS * count))
            if not options.control:
                await cluster.restart_node(RECEIVER)
            read = await support.wait_for_call(coflow.start_call(RECEIVER, "read"), 30)
            if "error" in read:
                return [f"after flows of {size} bytes: {support.describe_result(read)}"]
        return []
    finally:
        for filler in fillers:
            filler.kill()


support.run_scenario(run_scenario, support.create_parser(__doc__))
