#!/usr/bin/python3
"""Promises B3 and A2: a `Read` returns each flow once.

A receiver has all three flows of a `finish_late` coflow, whose lead is paused past the deadline. The job releases
flow 2, and the receiver then loses its disk. `coflow recv --partial` waits for flow 1, whose copy is on the lead.
The lead resumes, and the coflow finishes. With --control, `recv` starts after that.
"""

import asyncio
import json
import signal

import support

LEAD, RECEIVER, OTHER_RECEIVER, SENDER = 0, 1, 2, 3


async def run_scenario(cluster, options):
    await cluster.start_cluster(5)
    senders = [SENDER, LEAD, SENDER]
    flows = [[flow_id, RECEIVER, sender] for flow_id, sender in enumerate(senders)]
    coflow = await cluster.create_coflow(
        LEAD, 1, flows + [[3, OTHER_RECEIVER, SENDER]], timeout=2, finish_late=True
    )
    support.require("error" not in await coflow.start_call(LEAD, "open"), "open failed")
    for flow_id, sender in enumerate(senders):
        coflow.start_send(sender, flow_id, RECEIVER)
        await asyncio.sleep(0.3)
    cluster.signal_node(LEAD, signal.SIGSTOP)
    release = await coflow.start_call(RECEIVER, "release", flow_ids=[2])
    support.require("error" not in release, f"release failed: {release}")
    await cluster.stop_node(RECEIVER)
    cluster.replace_disk(RECEIVER)
    await cluster.start_node(RECEIVER)

    async def run_recv(delay):
        await asyncio.sleep(delay)
        arguments = ["--partial", "--json", "--output", cluster.directory / "received"]
        return await cluster.run_command("recv", coflow.spec, *arguments, host=RECEIVER)

    task = asyncio.create_task(run_recv(14 if options.control else 1))
    await asyncio.sleep(11)
    cluster.signal_node(LEAD, signal.SIGCONT)
    await asyncio.sleep(1)
    coflow.start_send(LEAD, 1, RECEIVER)
    coflow.start_send(SENDER, 3, OTHER_RECEIVER)
    _, output = await task
    result = json.loads(next(line for line in output.splitlines() if '"flows"' in line))
    flow_ids = [flow["id"] for flow in result["flows"]]
    print(f"status {result['status']}, flows {flow_ids}, missing {result['missing_flows']}")
    return [] if flow_ids == [0, 1] else [f"the Read returned the flows {flow_ids}"]


support.run_scenario(run_scenario, support.create_parser(__doc__))
