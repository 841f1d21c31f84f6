#!/usr/bin/python3
"""The promises hold through full disks and restarts, without an operator's help.

Two hosts of 0.6.0 store a flow. Another program fills both disks to the last block. The hosts are
upgraded, and then restart once more. The flow must stay readable. --control fills no disk.
"""

import asyncio
import signal
import subprocess
from pathlib import Path

import support


async def run_scenario(cluster, options):
    cluster.has_separate_disks = True
    old_daemon = options.latest_build_directory.resolve() / "bin/coflowd"
    cluster.daemon_paths = {0: old_daemon, 1: old_daemon}
    await cluster.start_cluster(2)
    coflow = await cluster.create_coflow(0, 1, [[0, 0, 1]], timeout=5)
    await coflow.start_call(0, "open")
    send = await coflow.start_send(1, 0, 0)
    support.require("error" not in send, "send failed")
    for host in [] if options.control else cluster.hosts:
        mount_point = cluster.get_data_directory(host).parent
        script = 'mount -o remount,size=40m "$0" && ! cat /dev/zero > "$0/filler"'
        subprocess.run(["sh", "-c", script, mount_point], check=True, capture_output=True)
    cluster.daemon_paths = {}
    for _ in range(2):
        await asyncio.gather(*(cluster.restart_node(h, signal.SIGTERM) for h in cluster.hosts))
        await cluster.wait_for_repair(10)
    read = await support.wait_for_call(coflow.start_call(0, "read"), 30)
    is_delivered = "error" not in read and read["result"]["flows"] == [[0, send["digest"]]]
    return [] if is_delivered else [f"Read: {support.describe_result(read)}"]


parser = support.create_parser(__doc__)
parser.add_argument(
    "--latest-build-directory", type=Path, default=Path("build-release-0.6.0/build")
)
support.run_scenario(run_scenario, parser)
