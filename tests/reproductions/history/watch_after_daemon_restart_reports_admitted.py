#!/usr/bin/python3
"""Promises B5 and O27 (K70): a watch starts at the status that the coflow has reached.

A job's Send succeeds. Its daemon is killed, the job starts a watch, and the daemon starts
in a new time namespace, as a restarted container can. The watch reports admitted, then complete.
--control keeps the daemon's clock.
"""

import asyncio

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(4)
    coflow = await cluster.create_coflow(0, 1, [[1, 2, 1]], timeout=60)
    await coflow.start_call(0, "open")
    send = await support.wait_for_call(coflow.start_send(1, 1, 2), 20)
    support.require("error" not in send, f"Send gave {send}")
    await cluster.stop_node(1)
    await asyncio.sleep(1)
    watch = coflow.start_call(1, "watch")
    await asyncio.sleep(2)
    if not options.control:
        cluster.reset_clock(1, 10**7)
    await cluster.start_node(1)
    await support.wait_for_call(watch, 20)
    statuses = [update["status"] for update in watch.updates if not update["at_risk"]]
    return [] if statuses == ["complete"] else [f"after its Send, a watch gave {statuses}"]


support.run_scenario(run_scenario, support.create_parser(__doc__))
