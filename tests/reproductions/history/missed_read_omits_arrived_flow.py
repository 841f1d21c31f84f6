#!/usr/bin/python3
"""Promise S19: `Read` of a missed coflow returns each flow or names it as missing.

Of three hosts, host 1 is down and host 0 has restarted. Host 0 receives one of the two flows of a
coflow, which misses. It then restarts again, and host 1 returns. No disk fails. With --control, host 1
is up all the time.
"""


import asyncio

import support

RECEIVER, WITNESS, LEAD = 0, 1, 2


async def run_scenario(cluster, options):
    await cluster.start_cluster(3)
    if not options.control:
        await cluster.stop_node(WITNESS)
    await cluster.restart_node(RECEIVER)
    await asyncio.sleep(1)
    flows = [[flow_id, RECEIVER, LEAD] for flow_id in range(2)]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=1, retention=3600)
    support.require("error" not in await coflow.start_call(LEAD, "open"), "open failed")
    send = await coflow.start_send(LEAD, 0, RECEIVER)
    support.require(send.get("error") == "MissedError", support.describe_result(send))
    print("first read:", support.describe_result(await coflow.start_call(RECEIVER, "read")))
    await asyncio.sleep(2)

    await cluster.restart_node(RECEIVER)
    if not options.control:
        await cluster.start_node(WITNESS)
    await asyncio.sleep(2)
    read = await support.wait_for_call(coflow.start_call(RECEIVER, "read"), 15)
    print("second read:", support.describe_result(read))
    if "error" in read:
        return []
    flow_ids = [flow_id for flow_id, _ in read["result"]["flows"]] + read["result"]["missing"]
    return [] if 0 in flow_ids else ["flow 0 is neither returned nor named as missing"]


support.run_scenario(run_scenario, support.create_parser(__doc__))
