#!/usr/bin/python3
"""U4: a flow is lost if both of its disks fail within the repair time.

Host 0 has an acknowledged flow whose second copy is on host 1. Both lose their disks at once, and
return. Read should deliver the flow. --control waits for the repair between the two losses.
"""

import asyncio

import support

RECEIVER, HOLDER = 0, 1
HOST_COUNT = 6


async def check_flow(cluster, options):
    await cluster.start_cluster(HOST_COUNT)
    coflow = await cluster.create_coflow(RECEIVER, 1, [[0, RECEIVER, HOLDER]], timeout=10)
    await coflow.start_call(RECEIVER, "open")
    send = await coflow.start_send(HOLDER, 0, RECEIVER)
    support.require("error" not in send, f"Send: {support.describe_result(send)}")

    for hosts in [[HOLDER], [RECEIVER]] if options.control else [[HOLDER, RECEIVER]]:
        support.require(await cluster.wait_for_repair(30) == {}, "the cluster is not repaired")
        await asyncio.gather(*map(cluster.stop_node, hosts))
        for host in hosts:
            cluster.replace_disk(host)
        await asyncio.gather(*map(cluster.start_node, hosts))
    await cluster.wait_for_repair(30)
    read = await support.wait_for_call(coflow.start_call(RECEIVER, "read"), 30)
    if "error" not in read and read["result"]["flows"] == [[0, send["digest"]]]:
        return []
    support.require(read.get("error") == "DataLossError", support.describe_result(read))
    return [f"Read of an acknowledged flow: {support.describe_result(read)}"]


support.run_scenario(check_flow, support.create_parser(__doc__))
