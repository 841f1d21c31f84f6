#!/usr/bin/python3
"""Read says that flows were released only after a release, or after the end of their retention.

A coflow has a retention of one hour. Its receiver stores a flow and restarts while the lead is cut
off, and learns of the miss only after the partition. 20 s later its Read must still report the miss.
--control omits the restart.
"""

import asyncio

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(5)
    coflow = await cluster.create_coflow(1, 1, [[0, 2, 3], [1, 2, 3]], timeout=3, retention=3600)
    await coflow.start_call(1, "open")
    coflow.start_send(3, 0, 2)
    await asyncio.sleep(1.5)
    cluster.set_link_faults("dropped", cluster.list_links(1))
    if not options.control:
        await cluster.restart_node(2)
    read = await support.wait_for_call(coflow.start_call(2, "read"), 30)
    support.require(read.get("error") == "OutcomeUnknownError", support.describe_result(read))
    cluster.set_link_faults("dropped", [])
    for delay in (2, 20):
        await asyncio.sleep(delay)
        read = await support.wait_for_call(coflow.start_call(2, "read"), 30)
        print("read:", support.describe_result(read))
    is_released = read.get("error") == "NotFoundError"
    return [f"Read without a release: {support.describe_result(read)}"] if is_released else []


support.run_scenario(run_scenario, support.create_parser(__doc__))
