#!/usr/bin/python3
"""Promise S19: after `missed`, the lead names the absent flows, also after its restart.

A bulk coflow of 20,000 flows misses, and none of them was sent. The lead's daemon is restarted
with SIGTERM while the job calls GetStatus. --control uses 500 flows.
"""


import asyncio
import signal

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(5)
    flow_count = 500 if options.control else 20_000
    flows = [[flow_id, 1 + flow_id % 4, 3] for flow_id in range(flow_count)]
    coflow = await cluster.create_coflow(0, 1, flows, timeout=2)
    support.require("error" not in await coflow.start_call(0, "open"), "open failed")
    await asyncio.sleep(3)

    violations = []
    for _ in range(3):
        await cluster.stop_node(0, signal.SIGTERM)
        call = coflow.start_call(0, "get_status")
        await cluster.start_node(0)
        end = await support.wait_for_call(call, 20)
        support.require("error" not in end, support.describe_result(end))
        status, late_count = end["result"]["status"], len(end["result"]["late_flows"])
        print(f"status {status}, {late_count} late flows")
        if status == "missed" and late_count != flow_count:
            violations.append(f"the status names {late_count} of {flow_count} absent flows")
        await asyncio.sleep(1)
    return violations


support.run_scenario(run_scenario, support.create_parser(__doc__))
