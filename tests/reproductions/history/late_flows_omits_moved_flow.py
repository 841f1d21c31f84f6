#!/usr/bin/python3
"""Promise S19: after `missed`, the lead names the absent flows, and the others are readable.

Host 2 has flow 0 and lacks flow 1 when it stops receiving the lead's datagrams. The job moves flow 2 to it, which
no job sends, and the coflow misses. With --control, the partition drops both directions.
"""

import asyncio

import support

LEAD, SENDER, RECEIVER, OLD_RECEIVER = 0, 1, 2, 4


async def run_scenario(cluster, options):
    await cluster.start_cluster(6)
    flows = [[0, RECEIVER, SENDER], [1, RECEIVER, SENDER], [2, OLD_RECEIVER, SENDER]]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=3)
    support.require("error" not in await coflow.start_call(LEAD, "open"), "open failed")
    coflow.start_send(SENDER, 0, RECEIVER)
    await asyncio.sleep(0.5)
    cluster.set_link_faults("dropped", [(LEAD, RECEIVER)] + [(RECEIVER, LEAD)] * options.control)
    move = await coflow.start_call(LEAD, "move_receiver", from_host=OLD_RECEIVER, to_host=RECEIVER)
    support.require("error" not in move, f"the move failed: {move}")
    await asyncio.sleep(7)
    status = await coflow.start_call(LEAD, "get_status")
    print("status:", support.describe_result(status))
    if 2 not in status["result"]["late_flows"]:
        return [f"flow 2 was never sent, but late_flows is {status['result']['late_flows']}"]
    return []


support.run_scenario(run_scenario, support.create_parser(__doc__))
