#!/usr/bin/python3
"""Promises O1 and S7: a draining witness is replaced, and its drain ends.

Host 0 of six runs short coflows. The datagrams of its witness, host 1, do not reach it for 0.5 s,
during which that host starts to drain. The drain is then repeated with a timeout of 60 s.
--control drops no datagram.
"""

import asyncio
import itertools

import support

OWNER, WITNESS, SENDER = 0, 1, 5


async def run_coflows(cluster):
    for coflow_id in itertools.count(1):
        coflow = await cluster.create_coflow(OWNER, coflow_id, [[0, OWNER, SENDER]], timeout=1)
        await asyncio.gather(coflow.start_call(OWNER, "open"), coflow.start_send(SENDER, 0, OWNER))
        await coflow.start_call(OWNER, "release")
        await asyncio.sleep(0.1)


async def run_scenario(cluster, options):
    await cluster.start_cluster(6)
    load = asyncio.create_task(run_coflows(cluster))
    await asyncio.sleep(4)
    cluster.set_link_faults("dropped", [] if options.control else [(WITNESS, OWNER)])
    await cluster.run_command("drain", "--timeout", "500ms", host=WITNESS)
    cluster.set_link_faults("dropped", [])
    exit_status, output = await cluster.run_command(
        "drain", "--timeout", "60s", host=WITNESS, timeout=70
    )
    load.cancel()
    print(output.strip())
    return [f"the drain exits with {exit_status} after 60 s"] if exit_status else []


support.run_scenario(run_scenario, support.create_parser(__doc__))
