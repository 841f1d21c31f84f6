#!/usr/bin/python3
"""docs/stored-coflows.md#opening: after a successful `Open`, the coflow is open or has ended.

A sender starts a bulk `finish_late` coflow before its `Open`. The deadline passes, the lead's daemon restarts,
and the job then calls `Open`, which must either open the coflow or fail with `outcome_unknown`. With --control,
the daemon restarts before the deadline.
"""

import asyncio
import signal

import support

LEAD, RECEIVER, SENDER = 0, 1, 2


async def run_scenario(cluster, options):
    await cluster.start_cluster(5)
    flows = [[0, RECEIVER, SENDER]]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=2, finish_late=True)
    coflow.start_send(SENDER, 0, RECEIVER)
    await asyncio.sleep(0.5 if options.control else 3)
    await cluster.restart_node(LEAD, signal.SIGTERM)
    support.require(await cluster.wait_for_repair(30) == {}, "the lead has not caught up")
    opened = await coflow.start_call(LEAD, "open")
    print("open:", support.describe_result(opened))
    if opened.get("error") == "OutcomeUnknownError":
        return []
    for _ in range(3):
        send = await support.wait_for_call(coflow.start_send(SENDER, 0, RECEIVER), 10)
        if "error" not in send:
            return []
        await asyncio.sleep(2)
    print("status:", support.describe_result(await coflow.start_call(LEAD, "get_status")))
    return [f"Open succeeded, but each Send fails with {send['error']}"]


support.run_scenario(run_scenario, support.create_parser(__doc__))
