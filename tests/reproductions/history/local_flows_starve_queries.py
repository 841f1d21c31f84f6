#!/usr/bin/python3
"""Promise S20: a watcher of a `finish_late` coflow gets `finished_late`. There is no fault.

On links of 100 Mbps, a bulk coflow that host 0 leads sends 400 flows of 1 MB from host 1 to itself.
Meanwhile a job on host 1 watches another coflow of host 0, whose only flow is sent 15 s after the
deadline. With --control, the bulk flows go to host 0 instead.
"""


import asyncio

import support

LEAD, WATCHER, SENDER = 0, 1, 2


async def run_scenario(cluster, options):
    await cluster.start_cluster(4, link_mbps=100, shaping={"enabled": True})
    bulk_receiver = LEAD if options.control else WATCHER
    flows = [[flow_id, bulk_receiver, WATCHER] for flow_id in range(400)]
    bulk = await cluster.create_coflow(LEAD, 1, flows, timeout=600)
    support.require("error" not in await bulk.start_call(LEAD, "open"), "open failed")
    for flow_id in range(400):
        bulk.start_send(WATCHER, flow_id, bulk_receiver, 1_000_000)
    await asyncio.sleep(3)

    coflow = await cluster.create_coflow(LEAD, 2, [[0, 3, SENDER]], timeout=2, finish_late=True)
    support.require("error" not in await coflow.start_call(LEAD, "open"), "open failed")
    watch = coflow.start_call(WATCHER, "watch")
    await asyncio.sleep(17)
    send = await support.wait_for_call(coflow.start_send(SENDER, 0, 3), 15)
    support.require("error" not in send, support.describe_result(send))
    end = await support.wait_for_call(watch, 10)
    print("watch:", support.describe_result(end))
    return [f"the watch ended with {end['error']}"] if "error" in end else []


support.run_scenario(run_scenario, support.create_parser(__doc__))
