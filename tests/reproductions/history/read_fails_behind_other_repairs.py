#!/usr/bin/python3
"""Promises S6 and O4: after the loss of a receiver's disk, a Read waits for the repair.

`unavailable` is documented only while a host is silent. Host 2 holds 300 coflows of 1 MB on links
of 100 Mbps, and restarts with an empty disk. Every host responds, and there is no other traffic.
--control stores 30 coflows.
"""


import asyncio

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(5, link_mbps=100)
    coflows = []
    for coflow_id in range(30 if options.control else 300):
        coflow = await cluster.create_coflow(0, coflow_id, [[0, 2, 1]], timeout=60)
        ends = [
            await coflow.start_call(0, "open"),
            await coflow.start_send(1, 0, 2, size=1_000_000),
        ]
        support.require(all("error" not in end for end in ends), f"a call failed: {ends}")
        coflows.append(coflow)
    await cluster.stop_node(2)
    cluster.replace_disk(2)
    await cluster.start_node(2)

    reads = [support.wait_for_call(coflow.start_call(2, "read"), 60) for coflow in coflows[:10]]
    errors = [end for end in await asyncio.gather(*reads) if "error" in end]
    print(f"{len(errors)} of {len(reads)} reads failed", *map(support.describe_result, errors[:1]))
    print("nonzero gauges after the repair:", await cluster.wait_for_repair(40))
    return [f"{len(errors)} reads fail although the holder responds"] if errors else []


support.run_scenario(run_scenario, support.create_parser(__doc__))
