#!/usr/bin/python3
"""Promise S9: a flow whose `Release` has returned is never delivered.

The lead of a `finish_late` coflow is paused past the deadline. The job releases one of the two flows,
which has not arrived. The lead resumes, both flows are sent, and the coflow finishes. With --control,
that flow arrives before the pause.
"""


import asyncio
import signal

import support

LEAD, RECEIVER, SENDER = 0, 1, 2


async def run_scenario(cluster, options):
    await cluster.start_cluster(5)
    flows = [[flow_id, RECEIVER, SENDER] for flow_id in range(2)]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=2, finish_late=True)
    support.require("error" not in await coflow.start_call(LEAD, "open"), "open failed")
    if options.control:
        coflow.start_send(SENDER, 0, RECEIVER)
    await asyncio.sleep(1)
    cluster.signal_node(LEAD, signal.SIGSTOP)
    release = await support.wait_for_call(coflow.start_call(RECEIVER, "release", flow_ids=[0]), 20)
    print("release:", support.describe_result(release))
    cluster.signal_node(LEAD, signal.SIGCONT)
    await asyncio.sleep(2)
    sends = [coflow.start_send(SENDER, flow_id, RECEIVER) for flow_id in range(2)]
    await asyncio.wait(sends, timeout=15)
    read = await support.wait_for_call(coflow.start_call(RECEIVER, "read"), 15)
    print("read:", support.describe_result(read))
    support.require("error" not in read, "the coflow did not finish")
    if "error" not in release and 0 in dict(read["result"]["flows"]):
        return ["flow 0 is delivered after its Release has succeeded"]
    return []


support.run_scenario(run_scenario, support.create_parser(__doc__))
