#!/usr/bin/python3
"""Promises S3 and S4: a rebuild ends within `host_loss_timeout`, 2 s and its transfer.

Host 1 of five, on links of 100 Mbps, has 20 flows of 1,000 bytes from host 4. A bulk coflow that host 0
leads then sends 6,000 flows of 200 KB from host 1 to itself. Host 4 loses its disk and stays down. 45 s
later host 1 loses its disk too, and both return. With --control, the bulk flows go to host 0 instead.
"""


import asyncio

import support

LEAD, RECEIVER, HOLDER = 0, 1, 4


async def run_scenario(cluster, options):
    await cluster.start_cluster(5, link_mbps=100, shaping={"enabled": True})
    flows = [[flow_id, RECEIVER, HOLDER] for flow_id in range(20)]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=5)
    support.require("error" not in await coflow.start_call(LEAD, "open"), "open failed")
    sends = await asyncio.gather(*(coflow.start_send(HOLDER, n, RECEIVER) for n in range(20)))
    support.require(all("error" not in send for send in sends), "a send failed")

    bulk_receiver = LEAD if options.control else RECEIVER
    flows = [[flow_id, bulk_receiver, RECEIVER] for flow_id in range(6000)]
    bulk = await cluster.create_coflow(LEAD, 2, flows, timeout=600)
    support.require("error" not in await bulk.start_call(LEAD, "open"), "open failed")
    for flow_id in range(6000):
        bulk.start_send(RECEIVER, flow_id, bulk_receiver, 200_000)
    await asyncio.sleep(10)

    await cluster.stop_node(HOLDER)
    cluster.replace_disk(HOLDER)
    await asyncio.sleep(45)
    print("unrepaired_flows after 45 s:", (await cluster.get_metrics(RECEIVER))["unrepaired_flows"])
    await cluster.stop_node(RECEIVER)
    cluster.replace_disk(RECEIVER)
    await bulk.start_call(LEAD, "cancel")
    for host in (HOLDER, RECEIVER):
        await cluster.start_node(host)
    await asyncio.sleep(5)
    read = await support.wait_for_call(coflow.start_call(RECEIVER, "read"), 30)
    if "error" in read or len(read["result"]["flows"]) != 20:
        return [f"two disk losses 45 s apart: {support.describe_result(read)}"]
    return []


support.run_scenario(run_scenario, support.create_parser(__doc__))
