#!/usr/bin/python3
"""Promises A21, S13 and S17: an Open that succeeds has registered the flows of its bulk coflow.

The lead's daemon gets a planned restart between create_spec and open. Either open must fail, or the
coflow must run. --control restarts the daemon after open instead.
"""


import asyncio
import signal

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(5)
    coflow = await cluster.create_coflow(0, 1, [[0, 2, 1]], timeout=600, finish_late=True)
    if not options.control:
        await cluster.restart_node(0, signal.SIGTERM)
        await asyncio.sleep(2)
    for attempt_index in range(3):
        opened = await support.wait_for_call(coflow.start_call(0, "open"), 10)
        if options.control:
            await cluster.restart_node(0, signal.SIGTERM)
        sent = await support.wait_for_call(coflow.start_send(1, 0, 2), 10)
        print(
            f"attempt {attempt_index}: open: {support.describe_result(opened)}; "
            f"send: {support.describe_result(sent)}"
        )
        if opened.get("error") not in (None, "StillRunning") or "error" not in sent:
            return []
        await asyncio.sleep(2)
    return ["open succeeds each time, but the coflow never runs"]


support.run_scenario(run_scenario, support.create_parser(__doc__))
