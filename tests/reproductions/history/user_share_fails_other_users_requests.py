#!/usr/bin/python3
"""Promises R2 and S8: one user's share of a lead's table does not fail another user's requests.

There is no fault. Root creates a finish_late spec. Another uid then opens coflows until one is
refused for its user_quota_share. Root's Send, Read and Watch start 1 s before its Open, and must
succeed. --control stops the other uid below its share.
"""

import asyncio

import support

LEAD, SENDER, RECEIVER, WATCHER = 0, 1, 2, 3
OTHER_UID = 1001


async def run_scenario(cluster, options):
    cluster.uids = [0, OTHER_UID]
    await cluster.start_cluster(4, max_coflow_count=20)
    flows = [[0, RECEIVER, SENDER]]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=60, finish_late=True)
    for coflow_id in range(2, 100 if options.control else 200):
        other_coflow = await cluster.create_coflow(LEAD, coflow_id, [], OTHER_UID, timeout=5)
        if is_refused := "error" in await other_coflow.start_call(LEAD, "open"):
            break
    support.require(is_refused != options.control, f"is_refused is {is_refused}")

    calls = {
        "Read": coflow.start_call(RECEIVER, "read"),
        "Watch": coflow.start_call(WATCHER, "watch"),
        "Send": coflow.start_send(SENDER, 0, RECEIVER),
    }
    await asyncio.sleep(1)
    support.require("error" not in await coflow.start_call(LEAD, "open"), "Open failed")
    ends = {name: await support.wait_for_call(call, 10) for name, call in calls.items()}
    return [
        f"{name}: {support.describe_result(end)}" for name, end in ends.items() if "error" in end
    ]


support.run_scenario(run_scenario, support.create_parser(__doc__))
