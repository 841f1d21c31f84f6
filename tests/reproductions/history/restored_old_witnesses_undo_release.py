#!/usr/bin/python3
"""U5: restored witnesses that still run 0.6.0 undo a release of an upgraded receiver.

Of four hosts of 0.6.0, only the receiver is upgraded. The others are backed up, the job releases its
flow, and the backups are restored. The receiver then loses its disk. Read must not return the flow.
With --control, the other hosts only restart.
"""

import asyncio
import signal
from pathlib import Path

import support

RECEIVER, SENDER = 0, 1


async def check_release(cluster: support.Cluster, options) -> list[str]:
    new_path, old_path = cluster.daemon_path, options.latest_build_directory / "bin/coflowd"

    async def start_node(host: int) -> None:
        cluster.daemon_path = new_path if host == RECEIVER else old_path
        await cluster.start_node(host)

    cluster.daemon_path = old_path
    await cluster.start_cluster(4)
    coflow = await cluster.create_coflow(RECEIVER, 1, [[0, RECEIVER, SENDER]], timeout=5)
    await coflow.start_call(RECEIVER, "open")
    support.require("error" not in await coflow.start_send(SENDER, 0, RECEIVER), "send failed")
    await cluster.stop_node(RECEIVER, signal.SIGTERM)
    await start_node(RECEIVER)
    support.require(await cluster.wait_for_repair(60) == {}, "the upgrade did not end")
    await asyncio.sleep(8)  # The witnesses store their watermarks.

    snapshots = {host: await cluster.save_snapshot(host) for host in cluster.hosts[1:]}
    support.require("error" not in await coflow.start_call(RECEIVER, "release"), "release failed")
    await asyncio.gather(*map(cluster.stop_node, cluster.hosts))
    cluster.replace_disk(RECEIVER)
    for host, snapshot in {} if options.control else snapshots.items():
        cluster.replace_disk(host, snapshot)
    for host in cluster.hosts:
        await start_node(host)
    read = await support.wait_for_call(coflow.start_call(RECEIVER, "read"), 30)
    print("Read:", support.describe_result(read))
    return [] if "error" in read else ["a released flow is delivered again"]


parser = support.create_parser(__doc__)
parser.add_argument(
    "--latest-build-directory", type=Path, default=Path("build-release-0.6.0/build")
)
support.run_scenario(check_release, parser)
