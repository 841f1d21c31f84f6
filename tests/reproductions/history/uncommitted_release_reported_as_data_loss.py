#!/usr/bin/python3
"""Promises O4, O22 and S6: the loss of one host causes no `data_loss`, and no alert for lost flows.

A job reads a flow and releases it without waiting, as the example of docs/stored-coflows.md does. Its host is lost 50 ms
later, and returns with an empty disk. The flow must then be either readable or released. With --control, the
host is lost 3 s after the release.
"""

import asyncio

import support

LEAD, SENDER, RECEIVER = 0, 1, 2


async def run_scenario(cluster, options):
    await cluster.start_cluster(6)
    coflow = await cluster.create_coflow(LEAD, 1, [[0, RECEIVER, SENDER]], timeout=1)
    support.require("error" not in await coflow.start_call(LEAD, "open"), "open failed")
    support.require("error" not in await coflow.start_send(SENDER, 0, RECEIVER), "send failed")
    support.require("error" not in await coflow.start_call(RECEIVER, "read"), "read failed")
    await asyncio.sleep(2)
    await coflow.start_call(RECEIVER, "release_lazily")
    await asyncio.sleep(3 if options.control else 0.05)
    await cluster.stop_node(RECEIVER)
    await cluster.jobs[RECEIVER, 0].kill_process()
    cluster.replace_disk(RECEIVER)
    await cluster.start_host(RECEIVER)
    read = await support.wait_for_call(coflow.start_call(RECEIVER, "read"), 30)
    await asyncio.sleep(1)
    lost_count = (await cluster.get_metrics(RECEIVER))["flows_lost"]
    print(f"read: {support.describe_result(read)}; flows_lost: {lost_count}")
    if read.get("error") == "DataLossError" or lost_count:
        return ["after the loss of one host, a flow is reported as lost"]
    return []


support.run_scenario(run_scenario, support.create_parser(__doc__))
