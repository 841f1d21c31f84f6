#!/usr/bin/python3
"""Promise A2: a Read of a missed coflow returns each flow or names it as missing.

Short coflows miss because they overload a link, until the lead sheds one. A Read of that
coflow with allow_unknown_status must fail with `missed`, or name its flow. --control reads
without allow_unknown_status.
"""

import asyncio

import support

LEAD, SENDER = 0, 1


async def run_scenario(cluster, options):
    await cluster.start_cluster(4, link_mbps=100, shaping={"enabled": True})
    for coflow_id in range(1, 3000):
        coflow = await cluster.create_coflow(LEAD, coflow_id, [[0, LEAD, SENDER]], timeout=0.1)
        coflow.start_call(LEAD, "open")
        coflow.start_send(SENDER, 0, LEAD, 100_000)
        if coflow.is_shed:
            break
        await asyncio.sleep(0.002)
    support.require(coflow.is_shed, "no coflow was shed")
    end = await coflow.start_call(
        LEAD, "read", options={"allow_unknown_status": not options.control}
    )
    print(f"Read of coflow {coflow.id}: {support.describe_result(end)}")
    if "error" in end or end["result"]["missing"] == [0]:
        return []
    return ["the Read succeeds, and neither returns flow 0 nor names it as missing"]


support.run_scenario(run_scenario, support.create_parser(__doc__))
