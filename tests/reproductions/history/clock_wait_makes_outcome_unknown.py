#!/usr/bin/python3
"""Promises S13, S20 and A2: a rebooted lead with a quorum resumes a finish_late coflow.

Lead 0 and its witnesses reboot 10 s before the deadline, and witness 3 does not return. The lead
catches up at once, but waits host_loss_timeout for that witness's clock. The other hosts take that
for its silence, so Send, Read and Watch fail with outcome_unknown, although the coflow finishes
late. On 43173b6 all three succeed within 1 s. --control also restarts host 3.
"""

import asyncio

import support

LEAD, WITNESS, RECEIVER, SENDER = 0, 3, 4, 5


async def run_scenario(cluster, options):
    for host in range(6):  # Otherwise all hosts share one clock.
        cluster.reset_clock(host, 100000 + 1000 * host)
    await cluster.start_cluster(6)
    flows = [[0, RECEIVER, SENDER]]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=30, finish_late=True)
    support.require("error" not in await coflow.start_call(LEAD, "open"), "open failed")
    calls = {
        "read": coflow.start_call(RECEIVER, "read"),
        "watch": coflow.start_call(SENDER, "watch"),
    }
    await asyncio.sleep(20)
    for host in range(WITNESS + 1):
        await cluster.stop_node(host)
        cluster.reset_clock(host, 10 + 10 * host)
    for host in range(WITNESS + options.control):
        await cluster.start_node(host)
    calls["send"] = coflow.start_send(SENDER, 0, RECEIVER)
    ends = {name: await support.wait_for_call(call, 60) for name, call in calls.items()}
    end = await support.wait_for_call(coflow.start_call(LEAD, "watch"), 60)
    support.require(end.get("result", {}).get("finished_late"), f"the lead reports {end}")
    return [
        f"{name}: {support.describe_result(end)}" for name, end in ends.items() if "error" in end
    ]


support.run_scenario(run_scenario, support.create_parser(__doc__))
