#!/usr/bin/python3
"""Promises S2, S17 and A4: a coflow answers retries until retry_period after its deadline.

A coflow with a timeout of 1 h completes. Its receiver has a planned restart, and then releases the
flow. After retry_period (3 s here), long before the deadline, a repeated identical Send fails with
outcome_unknown, although the lead still reports complete. --control omits the restart.
"""

import asyncio
import signal

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(5, retry_period="3s")
    coflow = await cluster.create_coflow(0, 1, [[0, 2, 1]], timeout=3600)
    ends = await asyncio.gather(coflow.start_call(0, "open"), coflow.start_send(1, 0, 2))
    await asyncio.sleep(1)
    if not options.control:
        await cluster.restart_node(2, signal.SIGTERM)
    ends.append(await coflow.start_call(2, "release"))
    support.require(all("error" not in end for end in ends), f"the coflow failed: {ends}")
    await asyncio.sleep(6)
    status = await coflow.start_call(0, "get_status")
    support.require(status["result"]["status"] == "complete", f"the lead forgot it: {status}")
    end = await support.wait_for_call(coflow.start_send(1, 0, 2), 20)
    print(f"repeated send: {support.describe_result(end)}")
    return ["a repeated Send of the accepted attempt failed"] if "error" in end else []


support.run_scenario(run_scenario, support.create_parser(__doc__))
