#!/usr/bin/python3
"""Promise S19: after missed, the lead names the absent flows. No fault is involved.

A fan-in with a retention of 1 h misses because flow 1 is never sent. After retry_period (3 s here),
GetStatus on the lead still succeeds with missed, but its late_flows is empty, although Read names
flow 1 as missing. outcome_unknown would be acceptable. --control asks within retry_period.
"""

import asyncio

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(4, retry_period="3s")
    coflow = await cluster.create_coflow(0, 1, [[0, 0, 1], [1, 0, 1]], timeout=2, retention=3600)
    coflow.start_send(1, 0, 0)
    end = await coflow.start_call(0, "open_and_watch")
    support.require(end["result"]["status"] == "missed", f"the coflow did not miss: {end}")
    await asyncio.sleep(1 if options.control else 6)
    print(f"read: {support.describe_result(await coflow.start_call(0, 'read'))}")
    end = await coflow.start_call(0, "get_status")
    print(f"get_status: {support.describe_result(end)}")
    if "error" not in end and 1 not in end["result"]["late_flows"]:
        return ["the lead reports missed, and its late_flows omits flow 1, which no job sent"]
    return []


support.run_scenario(run_scenario, support.create_parser(__doc__))
