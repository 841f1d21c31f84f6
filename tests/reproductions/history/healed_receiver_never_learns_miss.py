#!/usr/bin/python3
"""Promises S19 and A2: after `missed`, the flows that arrived are readable.

One of the two flows of each coflow has arrived when the receiver's link to the lead is cut, until 6 s after the
deadline. After the heal, `GetStatus` on the receiver reports each miss, and a `Read` follows. With --control,
the link heals 1 s after the deadline.
"""

import asyncio
import collections

import support

LEAD, SENDER, RECEIVER = 0, 1, 4
COFLOW_COUNT = 200


async def run_scenario(cluster, options):
    await cluster.start_cluster(6)
    flows = [[flow_id, RECEIVER, SENDER] for flow_id in range(2)]
    coflows = []
    for coflow_id in range(COFLOW_COUNT):
        coflow = await cluster.create_coflow(LEAD, coflow_id, flows, timeout=6, retention=600)
        support.require("error" not in await coflow.start_call(LEAD, "open"), "open failed")
        coflow.start_send(SENDER, 0, RECEIVER)
        coflows.append(coflow)
    await asyncio.sleep(1)
    cluster.set_link_faults("dropped", [(LEAD, RECEIVER), (RECEIVER, LEAD)])
    await asyncio.sleep(6 if options.control else 11)
    cluster.set_link_faults("dropped", [])
    await asyncio.sleep(5)
    results = collections.Counter()
    for coflow in coflows:
        status = await coflow.start_call(RECEIVER, "get_status")
        support.require(status.get("result", {}).get("status") == "missed", f"status {status}")
        read = await coflow.start_call(RECEIVER, "read")
        results[read.get("error") or f"flows {list(dict(read['result']['flows']))}"] += 1
    print("reads:", dict(results))
    failed_count = COFLOW_COUNT - results["flows [0]"]
    if failed_count:
        return [f"{failed_count} Reads fail after GetStatus on the same host has reported missed"]
    return []


support.run_scenario(run_scenario, support.create_parser(__doc__))
