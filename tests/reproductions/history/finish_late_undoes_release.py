#!/usr/bin/python3
"""Promises B3 and S9: a flow is not delivered again after its Release has returned.

A coflow with finish_late has delivered flow 0 to host 2 and waits for flow 1. Datagrams from the
lead to host 2 are lost for about 6 s. The job on host 2 reads flow 0 with allow_unknown_status and
releases the coflow. The senders repeat each Send that ends in outcome_unknown, as documented. No
process restarts and no disk fails. --control omits the loss of datagrams.
"""


import asyncio

import support

WAIT_SECONDS = 85


async def repeat_send(coflow, flow_id, delay):
    await asyncio.sleep(delay)
    for _ in range(WAIT_SECONDS // 2):
        end = await coflow.start_send(1, flow_id, 2)
        if end.get("error") != "OutcomeUnknownError":
            break
        await asyncio.sleep(2)
    print(f"send of flow {flow_id}: {support.describe_result(end)}")


async def run_scenario(cluster, options):
    await cluster.start_cluster(6)
    coflow = await cluster.create_coflow(0, 1, [[0, 2, 1], [1, 2, 1]], timeout=2, finish_late=True)
    support.require("error" not in await coflow.start_call(0, "open"), "open failed")
    senders = [
        asyncio.create_task(repeat_send(coflow, flow_id, delay))
        for flow_id, delay in [(0, 0), (1, 12)]
    ]
    await asyncio.sleep(3)
    if not options.control:
        cluster.set_link_faults("dropped", [(0, 2)])
    first_read = coflow.start_call(2, "read", options={"allow_unknown_status": True})
    print("first read:", support.describe_result(await support.wait_for_call(first_read, 15)))
    release = await support.wait_for_call(coflow.start_call(2, "release"), 2)
    print("release:", support.describe_result(release))
    cluster.set_link_faults("dropped", [])
    if "error" in release:
        return []

    await asyncio.wait(senders, timeout=WAIT_SECONDS)
    read = await support.wait_for_call(coflow.start_call(2, "read"), 5)
    print("second read:", support.describe_result(read))
    if "error" not in read and read["result"]["flows"]:
        return [
            f"flow 0 is delivered again {read['time'] - release['time']:.0f} s after its release"
        ]
    return []


support.run_scenario(run_scenario, support.create_parser(__doc__))
