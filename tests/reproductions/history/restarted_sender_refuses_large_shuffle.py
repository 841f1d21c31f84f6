#!/usr/bin/python3
"""Promises R4, S17 and O10: a sender sends from disk above 8 times memory_quota_bytes, also after a restart.

All settings are the defaults. A job on host 1 sends 17 flows of 256 MiB from memory to host 0, one
after the other. Host 1 gets a planned restart, and the library repeats the Sends. The job then sends
the last flow, of 1,000 bytes, and repeats that for 15 s. Another user sends 1,000 bytes too.
--control omits the restart. Needs 14 GB of memory; --scale 16 divides the sizes and the quota by 16.
"""


import asyncio
import signal
import subprocess

import support

LARGE_FLOW_COUNT = 17
OTHER_UID = 1001


async def wait_for_metric(cluster, host, name, value):
    for _ in range(600):
        if ((await cluster.get_metrics(host)) or {}).get(name, 0) >= value:
            return
        await asyncio.sleep(0.05)
    raise support.SetupError(f"{name} of host {host} stays below {value}")


async def run_scenario(cluster, options):
    subprocess.run(
        ["mount", "-o", "remount,size=10g", cluster.directory], check=not options.use_disk
    )
    flow_size = (256 << 20) // options.scale
    cluster.uids = [0, OTHER_UID]
    await cluster.start_cluster(
        4, **({"memory_quota_bytes": flow_size} if options.scale > 1 else {})
    )
    coflow = await cluster.create_coflow(
        0, 1, [[index, 0, 1] for index in range(LARGE_FLOW_COUNT + 1)], timeout=600
    )
    support.require("error" not in await coflow.start_call(0, "open"), "open failed")
    for index in range(LARGE_FLOW_COUNT):
        coflow.start_send(1, index, 0, size=flow_size)
        await wait_for_metric(cluster, 1, "held_copies", index + 1)
    await wait_for_metric(cluster, 0, "flows_verified", LARGE_FLOW_COUNT)
    print("copy_memory_bytes before:", (await cluster.get_metrics(1))["copy_memory_bytes"])
    if not options.control:
        await cluster.restart_node(1, signal.SIGTERM)
        await wait_for_metric(cluster, 1, "flows_sent", LARGE_FLOW_COUNT - 1)
    await asyncio.sleep(2)
    print("copy_memory_bytes after:", (await cluster.get_metrics(1))["copy_memory_bytes"])

    for _ in range(15):
        last_send = await support.wait_for_call(coflow.start_send(1, LARGE_FLOW_COUNT, 0), 20)
        if last_send.get("error") != "ResourceExhaustedError":
            break
        await asyncio.sleep(1)
    other_coflow = await cluster.create_coflow(2, 2, [[0, 2, 1]], OTHER_UID, timeout=10)
    await other_coflow.start_call(2, "open")
    other_send = await support.wait_for_call(other_coflow.start_send(1, 0, 2), 15)
    return [
        f"{name}: {support.describe_result(end)}"
        for name, end in [
            ("the last Send", last_send),
            (f"the Send of uid {OTHER_UID}", other_send),
        ]
        if "error" in end
    ]


parser = support.create_parser(__doc__)
parser.add_argument("--scale", type=int, default=1)
support.run_scenario(run_scenario, parser)
