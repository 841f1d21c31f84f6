#!/usr/bin/python3
"""Promises S13 and S15: the lead remembers a success until retry_period after the deadline.

A coflow with a timeout of 1 h completes, and only its lead reboots. After retry_period (3 s here),
long before the deadline, GetStatus on the lead fails with outcome_unknown.
--control restarts only the daemon.
"""

import asyncio
import signal

import support


async def run_scenario(cluster, options):
    cluster.reset_clock(0, 1000)  # The lead must not share a clock with its witnesses.
    await cluster.start_cluster(5, retry_period="3s")
    coflow = await cluster.create_coflow(0, 1, [[0, 2, 1]], timeout=3600)
    ends = await asyncio.gather(coflow.start_call(0, "open"), coflow.start_send(1, 0, 2))
    support.require(all("error" not in end for end in ends), f"the coflow failed: {ends}")
    await cluster.stop_node(0, signal.SIGTERM)
    if not options.control:
        cluster.reset_clock(0, 10)
    await cluster.start_node(0)
    await asyncio.sleep(9)
    end = await coflow.start_call(0, "get_status")
    print(f"get_status: {support.describe_result(end)}")
    return ["the lead forgot a success 59 min before its deadline"] if "error" in end else []


support.run_scenario(run_scenario, support.create_parser(__doc__))
