#!/usr/bin/python3
"""Promises B4 and S3: a complete coflow stays readable after the loss of its lead.

Host 4 syncs its flow and is stopped. The coflow completes, its lead is lost for good, and host 4
starts again with its disk intact. --control keeps the lead.
"""


import asyncio

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(6)
    coflow = await cluster.create_coflow(0, 1, [[0, 4, 1], [1, 5, 1]], timeout=5)
    support.require("error" not in await coflow.start_call(0, "open"), "open failed")
    coflow.start_send(1, 0, 4)
    await asyncio.sleep(1)
    await cluster.stop_node(4)
    support.require("error" not in await coflow.start_send(1, 1, 5), "the last Send failed")
    if not options.control:
        await cluster.stop_node(0)
    await cluster.start_node(4)
    read = await coflow.start_call(4, "read")
    print("read:", read)
    return [f"Read fails with {read['error']}"] if "error" in read else []


support.run_scenario(run_scenario, support.create_parser(__doc__))
