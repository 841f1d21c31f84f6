#!/usr/bin/python3
"""Promise A12: a receiver that is silent for `outcome_timeout` causes `at_risk` with `unreachable_host`.

Two receivers of a bulk coflow are killed 4 s apart, and the job moves neither. With --control, the first one is
not killed.
"""

import asyncio

import support

LEAD, FIRST_RECEIVER, SECOND_RECEIVER = 0, 5, 6


async def run_scenario(cluster, options):
    await cluster.start_cluster(7)
    flows = [[0, FIRST_RECEIVER, LEAD], [1, SECOND_RECEIVER, LEAD]]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=20)
    support.require("error" not in await coflow.start_call(LEAD, "open"), "open failed")
    future = coflow.start_call(LEAD, "watch")
    if not options.control:
        await cluster.stop_node(FIRST_RECEIVER)
    await asyncio.sleep(4)
    await cluster.stop_node(SECOND_RECEIVER)
    updates = (await support.wait_for_call(future, 25))["updates"]
    hosts = {update["unreachable_host"] for update in updates} - {None}
    if SECOND_RECEIVER not in hosts:
        return [f"host {SECOND_RECEIVER} was silent for 16 s, but the updates name only {hosts}"]
    return []


support.run_scenario(run_scenario, support.create_parser(__doc__))
