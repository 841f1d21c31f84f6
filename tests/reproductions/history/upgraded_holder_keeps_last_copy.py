#!/usr/bin/python3
"""A holder erases no last copy beside hosts of 0.6.0, and keeps no released one.

Only hosts 4 and 5 are upgraded. Holders of both releases miss a release while they are down, and
must free their copies without an orphan. Then receiver 0 and its witnesses, all of 0.6.0, return to
backups from before a coflow, whose flow `coflow orphans export` must still have on host 5.
With --control, they only restart.
"""

import asyncio
import signal
from pathlib import Path

import support

FLOW_BYTES = 3_000_000


async def store_coflow(
    cluster: support.Cluster, coflow_id: int, receiver: int, sender: int
) -> support.StoredCoflow:
    coflow = await cluster.create_coflow(receiver, coflow_id, [[0, receiver, sender]], timeout=20)
    support.require("error" not in await coflow.start_call(receiver, "open"), "open failed")
    send = await support.wait_for_call(coflow.start_send(sender, 0, receiver, FLOW_BYTES), 30)
    support.require("error" not in send, f"Send gives {support.describe_result(send)}")
    return coflow


async def run_scenario(cluster: support.Cluster, options) -> list[str]:
    new_path, old_path = cluster.daemon_path, options.latest_build_directory / "bin/coflowd"

    async def start_node(host: int) -> None:
        cluster.daemon_path = new_path if host >= 4 else old_path
        await cluster.start_node(host)

    cluster.daemon_path = old_path
    await cluster.start_cluster(6)
    for host in (4, 5):
        await cluster.stop_node(host, signal.SIGTERM)
        await start_node(host)
        support.require(await cluster.wait_for_repair(60) == {}, "an upgrade did not end")

    violations = []
    for coflow_id, (receiver, holder) in enumerate([(0, 5), (4, 3), (4, 5)], start=1):
        coflow = await store_coflow(cluster, coflow_id, receiver, holder)
        await cluster.stop_node(holder)
        support.require("error" not in await coflow.start_call(receiver, "release"), "no release")
        await start_node(holder)
        if gauges := await cluster.wait_for_zero_gauges(["held_copies", "catching_up"], 30):
            violations.append(f"after a release on host {receiver}, the gauges are {gauges}")

    snapshots = {host: await cluster.save_snapshot(host) for host in range(4)}
    coflow = await store_coflow(cluster, 4, 0, 5)
    for host, snapshot in snapshots.items():
        await cluster.stop_node(host)
        if not options.control:
            cluster.replace_disk(host, snapshot)
    for host in snapshots:
        await start_node(host)
    await asyncio.sleep(20)
    if "error" not in await support.wait_for_call(coflow.start_call(0, "read"), 30):
        return violations
    output_directory = cluster.directory / "export"
    exit_status, output = await cluster.run_command(
        "orphans", "export", "--output", output_directory, host=5
    )
    print(output, end="")
    sizes = [path.stat().st_size for path in output_directory.glob("*/*/*")]
    if exit_status != 0 or sizes != [FLOW_BYTES]:
        violations.append(f"export exits with {exit_status}, and writes files of {sizes} bytes")
    return violations


parser = support.create_parser(__doc__)
parser.add_argument(
    "--latest-build-directory", type=Path, default=Path("build-release-0.6.0/build")
)
support.run_scenario(run_scenario, parser)
