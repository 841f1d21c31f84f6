#!/usr/bin/python3
"""Promise R2: one user takes at most user_quota_share (0.75) of a receiver's tables.

All settings are the defaults, and there is no fault. Uid 1001 opens four coflows of 999,999 flows to
host 1, and sends nothing. Uid 1002 then runs a coflow of five flows to that host. --control opens three.
"""


import asyncio

import support


async def run_scenario(cluster, options):
    cluster.uids = [1001, 1002]
    await cluster.start_cluster(3)
    flows = [[index, 1] for index in range(999_999)]
    for coflow_id in range(3 if options.control else 4):
        coflow = await cluster.create_coflow(0, coflow_id, flows, 1001, timeout=3600)
        support.require("error" not in await coflow.start_call(0, "open"), "open failed")
    await asyncio.sleep(5)
    coflow = await cluster.create_coflow(2, 9, flows[:5], 1002, timeout=10)
    support.require("error" not in await coflow.start_call(2, "open"), "open failed")
    sends = await asyncio.gather(*(coflow.start_send(2, index, 1) for index in range(5)))
    return [
        f"the Send of uid 1002: {support.describe_result(end)}"
        for end in sends[:1]
        if "error" in end
    ]


support.run_scenario(run_scenario, support.create_parser(__doc__))
