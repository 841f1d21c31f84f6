#!/usr/bin/python3
"""Promises R1 and R4: flows may have 16 TiB, and a sender sends from disk above 8 times memory_quota_bytes.

All settings are the defaults, and there is no fault. A job on host 1 sends one flow of 4,100 MiB from
memory to its own host. Once both of its copies are on disk, it sends the coflow's other flow, of 1,000
bytes, and repeats that for 15 s. Another user sends 1,000 bytes too. --control sends the large flow
to host 0. --recomputable sends it to host 0 in a recomputable coflow. Needs 18 GB of memory;
--scale 16 divides the size and the quota by 16.
"""


import asyncio
import subprocess

import support

OTHER_UID = 1001


async def wait_for_metric(cluster, host, name, value):
    for _ in range(600):
        if ((await cluster.get_metrics(host)) or {}).get(name, 0) >= value:
            return
        await asyncio.sleep(0.2)
    raise support.SetupError(f"{name} of host {host} stays below {value}")


async def run_scenario(cluster, options):
    subprocess.run(
        ["mount", "-o", "remount,size=10g", cluster.directory], check=not options.use_disk
    )
    cluster.uids = [0, OTHER_UID]
    await cluster.start_cluster(
        4, **({"memory_quota_bytes": (256 << 20) // options.scale} if options.scale > 1 else {})
    )
    is_recomputable = options.recomputable and not options.control
    receiver = 0 if options.control or is_recomputable else 1
    coflow = await cluster.create_coflow(
        0, 1, [[0, receiver, 1], [1, 0, 1]], timeout=600, recomputable=is_recomputable
    )
    support.require("error" not in await coflow.start_call(0, "open"), "open failed")
    coflow.start_send(1, 0, receiver, size=(4100 << 20) // options.scale)
    await wait_for_metric(cluster, receiver, "flows_verified", 1)
    if not is_recomputable:
        await wait_for_metric(cluster, 1 - receiver, "held_copies", 1)

    for _ in range(15):
        last_send = await support.wait_for_call(coflow.start_send(1, 1, 0), 20)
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
parser.add_argument("--recomputable", action="store_true")
support.run_scenario(run_scenario, parser)
