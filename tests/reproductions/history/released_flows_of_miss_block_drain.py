#!/usr/bin/python3
"""Promises S9, R3 and O1: storage is freed, and a drain ends, once all of the host's flows are released.

A coflow with a timeout of 1 h is cancelled after one of its two flows has arrived. The job releases both flows
by their ids. With --control, it releases them without ids.
"""

import asyncio

import support

LEAD, SENDER, RECEIVER = 0, 1, 2


async def run_scenario(cluster, options):
    await cluster.start_cluster(5)
    flows = [[flow_id, RECEIVER, SENDER] for flow_id in range(2)]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=3600)
    support.require("error" not in await coflow.start_call(LEAD, "open"), "open failed")
    coflow.start_send(SENDER, 0, RECEIVER, size=2_000_000)
    await asyncio.sleep(1)
    await coflow.start_call(LEAD, "cancel")
    print("read:", support.describe_result(await coflow.start_call(RECEIVER, "read")))
    flow_ids = None if options.control else [0, 1]
    release = await coflow.start_call(RECEIVER, "release", flow_ids=flow_ids)
    support.require("error" not in release, f"release failed: {release}")
    exit_status, output = await cluster.run_command("drain", "--timeout", "20s", host=RECEIVER)
    print(f"drain: exit status {exit_status}: {output.strip()}")
    stored_bytes = (await cluster.get_metrics(RECEIVER))["stored_bytes"]
    if exit_status or stored_bytes:
        return [f"all flows are released, but stored_bytes is {stored_bytes} and the drain fails"]
    return []


support.run_scenario(run_scenario, support.create_parser(__doc__))
