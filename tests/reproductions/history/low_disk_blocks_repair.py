#!/usr/bin/python3
"""Promises S5 and B4: a damaged flow is rebuilt from its intact second copy, and can be read.

A receiver has 80 complete flows of 3 MiB. Another process leaves 10 MiB of its file system free,
and 8 bytes of one blob are damaged. The job reads every flow. --control leaves 40 MiB free.
"""


import asyncio
import os
import subprocess

import support

LEAD, RECEIVER, SENDER = 0, 1, 2
MIB = 1 << 20


async def run_scenario(cluster, options):
    mount_point = cluster.get_data_directory(RECEIVER).parent
    mount_point.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", mount_point], check=True)
    await cluster.start_cluster(5)
    coflows = []
    for coflow_id in range(1, 81):
        coflow = await cluster.create_coflow(LEAD, coflow_id, [[0, RECEIVER, SENDER]], timeout=30)
        ends = [await coflow.start_call(LEAD, "open")]
        ends += [await coflow.start_send(SENDER, 0, RECEIVER, 3 * MIB)]
        support.require(all("error" not in end for end in ends), f"a coflow failed: {ends}")
        coflows.append(coflow)

    status = os.statvfs(mount_point)
    filler_size = status.f_bavail * status.f_frsize - (40 if options.control else 10) * MIB
    subprocess.run(["fallocate", "-l", str(filler_size), mount_point / "filler"], check=True)
    await asyncio.sleep(2)
    with min(cluster.get_data_directory(RECEIVER).glob("blob-*")).open("r+b") as blob:
        blob.seek(1000)
        blob.write(b"damaged!")

    violations = []
    for coflow in coflows:
        for _ in range(3):
            end = await support.wait_for_call(coflow.start_call(RECEIVER, "read"), 30)
            if "error" not in end:
                break
        else:
            violations.append(f"third read of coflow {coflow.id}: {support.describe_result(end)}")
    print(f"nonzero gauges: {await cluster.wait_for_repair(5)}")
    return violations


support.run_scenario(run_scenario, support.create_parser(__doc__))
