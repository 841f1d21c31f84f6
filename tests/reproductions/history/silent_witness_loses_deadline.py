#!/usr/bin/python3
"""Promises S13 and S14: a bulk coflow resumes if its lead or a witness has not rebooted.

Lead 0 of a coflow with a timeout of 1 h reboots together with witnesses 1 and 2. Witness 3, whose
clock still gives the deadline, is paused during the first 3 s of their start. The coflow misses at
once, with the reason deadline. --control omits the pause.
"""

import asyncio
import signal

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(6)
    coflow = await cluster.create_coflow(0, 1, [[0, 4, 5]], timeout=3600)
    support.require("error" not in await coflow.start_call(0, "open"), "open failed")
    await asyncio.sleep(3)
    for host in (0, 1, 2):
        await cluster.stop_node(host)
        cluster.reset_clock(host, 10 + 10 * host)
    if not options.control:
        cluster.signal_node(3, signal.SIGSTOP)
    for host in (0, 1, 2):
        await cluster.start_node(host)
    await asyncio.sleep(3)
    cluster.signal_node(3, signal.SIGCONT)
    end = await support.wait_for_call(coflow.start_send(5, 0, 4), 30)
    print(f"send: {support.describe_result(end)}")
    return ["the coflow did not resume, with 59 min left"] if "error" in end else []


support.run_scenario(run_scenario, support.create_parser(__doc__))
