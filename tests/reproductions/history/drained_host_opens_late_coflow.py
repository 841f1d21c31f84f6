#!/usr/bin/python3
"""Promises O1 and O2: a host whose drain has finished refuses `Open`.

A sender starts a `finish_late` coflow before its `Open`, and the lead is drained. The job calls `Open` after the
deadline. With --control, it does so before the deadline.
"""

import asyncio

import support

LEAD, RECEIVER, SENDER = 0, 1, 2


async def run_scenario(cluster, options):
    await cluster.start_cluster(5)
    coflow = await cluster.create_coflow(
        LEAD, 1, [[0, RECEIVER, SENDER], [1, RECEIVER, SENDER]], timeout=4, finish_late=True
    )
    coflow.start_send(SENDER, 0, RECEIVER)
    exit_status, output = await cluster.run_command("drain", "--timeout", "3s", host=LEAD)
    support.require(exit_status == 0, f"the drain failed: {output}")
    await asyncio.sleep(0 if options.control else 5)
    opened = await coflow.start_call(LEAD, "open")
    print("open:", support.describe_result(opened))
    running_count = (await cluster.get_metrics(LEAD))["running_lead_coflows"]
    if running_count:
        return [f"Open succeeded on a drained host, whose running_lead_coflows is {running_count}"]
    return []


support.run_scenario(run_scenario, support.create_parser(__doc__))
