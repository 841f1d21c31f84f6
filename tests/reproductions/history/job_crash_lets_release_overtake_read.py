#!/usr/bin/python3
"""Promises B4 and S17: a Release waits for its client's earlier Reads, and a job can repeat its calls.

The job issues Read and then Release while the coflow still runs, and is killed. The daemon drops
the Read and keeps the Release. The coflow then completes and the Send succeeds, but the flow is
freed at once, so the restarted job never gets it. --control omits the kill.
"""

import asyncio

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(4)
    coflow = await cluster.create_coflow(0, 1, [[0, 2, 1]], timeout=60)
    support.require("error" not in await coflow.start_call(0, "open"), "open failed")
    read = coflow.start_call(2, "read")
    coflow.start_call(2, "release")
    await asyncio.sleep(0.5)
    if not options.control:
        job = cluster.jobs[2, 0]
        await job.kill_process()
        await job.start_process()
        await asyncio.wait_for(job.ready.wait(), 30)
        read = coflow.start_call(2, "read")
        await asyncio.sleep(0.5)
    support.require("error" not in await coflow.start_send(1, 0, 2), "send failed")
    end = await support.wait_for_call(read, 30)
    print(f"read: {support.describe_result(end)}")
    return ["an acknowledged flow was freed before any Read returned it"] if "error" in end else []


support.run_scenario(run_scenario, support.create_parser(__doc__))
