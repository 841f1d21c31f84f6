#!/usr/bin/python3
"""Promises A2 and A21, docs/api.md#daemon-restarts: a Read waits for the outcome across restarts.

A Read waits for a coflow with a timeout of 10 min, of which one flow has arrived. Both daemons of a
cluster of two get SIGTERM, and the lead's starts 13 s after the receiver's. The Read fails with
unavailable after 10 s, although the coflow completes in time. 43173b6 passes. --control keeps the
receiver's daemon down for those 13 s too, which the Read survives.
"""

import asyncio
import signal

import support

LEAD, RECEIVER = 0, 1


async def run_scenario(cluster, options):
    await cluster.start_cluster(2)
    flows = [[0, RECEIVER, LEAD], [1, RECEIVER, LEAD]]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=600)
    support.require("error" not in await coflow.start_call(LEAD, "open"), "open failed")
    read = coflow.start_call(RECEIVER, "read")
    coflow.start_send(LEAD, 0, RECEIVER)
    await asyncio.sleep(2)
    for host in cluster.hosts:
        await cluster.stop_node(host, signal.SIGTERM)
    await asyncio.sleep(13 if options.control else 0)
    await cluster.start_node(RECEIVER)
    await asyncio.sleep(0 if options.control else 13)
    await cluster.start_node(LEAD)
    end = await support.wait_for_call(coflow.start_send(LEAD, 1, RECEIVER), 20)
    support.require("error" not in end, f"the coflow did not complete: {end}")
    end = await support.wait_for_call(read, 20)
    return [f"read: {support.describe_result(end)}"] if "error" in end else []


support.run_scenario(run_scenario, support.create_parser(__doc__))
