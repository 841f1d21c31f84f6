#!/usr/bin/python3
"""Promises S9 and O15: a release that has returned survives an empty disk.

In a cluster of two, the hosts are partitioned for 40 s. A Release on host 0 returns meanwhile.
Host 0 then restarts with an empty disk, and the partition heals. Only one disk is lost, so this is
within the fault model. --control omits the partition.
"""


import asyncio

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(2)
    coflow = await cluster.create_coflow(0, 1, [[0, 0, 1]], timeout=5)
    await coflow.start_call(0, "open")
    support.require("error" not in await coflow.start_send(1, 0, 0), "send failed")
    await asyncio.sleep(3)
    if not options.control:
        cluster.set_link_faults("dropped", cluster.list_links(0))
        await asyncio.sleep(40)
    release = await support.wait_for_call(coflow.start_call(0, "release"), 15)
    print("release:", support.describe_result(release))
    if "error" in release:
        return []
    await cluster.stop_node(0)
    cluster.replace_disk(0)
    await cluster.start_node(0)
    cluster.set_link_faults("dropped", [])
    support.require(
        await cluster.wait_for_repair(30) == {}, "the cluster is not repaired after 30 s"
    )
    read = await support.wait_for_call(coflow.start_call(0, "read"), 20)
    print("read:", support.describe_result(read))
    return (
        ["a released flow is delivered again"]
        if "error" not in read and read["result"]["flows"]
        else []
    )


support.run_scenario(run_scenario, support.create_parser(__doc__))
