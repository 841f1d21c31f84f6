#!/usr/bin/python3
"""Promises S6 and S8: the `Read` of a released flow fails with `not_found` or `outcome_unknown`, never `data_loss`.

A dead receiver's flow is moved, and the coflow completes. The new receiver is backed up, and its job reads and
releases the flow. After `retry_period`, that one backup is restored. With --control, the host only restarts.
"""

import asyncio

import support

LEAD, SENDER, OLD_RECEIVER, RECEIVER = 0, 1, 5, 2


async def run_scenario(cluster, options):
    await cluster.start_cluster(6, retry_period="3s")
    coflow = await cluster.create_coflow(LEAD, 1, [[0, OLD_RECEIVER, SENDER]], timeout=3)
    support.require("error" not in await coflow.start_call(LEAD, "open"), "open failed")
    await cluster.stop_node(OLD_RECEIVER)
    move = await coflow.start_call(LEAD, "move_receiver", from_host=OLD_RECEIVER, to_host=RECEIVER)
    support.require("error" not in move, f"the move failed: {move}")
    support.require("error" not in await coflow.start_send(SENDER, 0, RECEIVER), "send failed")
    snapshot = await cluster.save_snapshot(RECEIVER)
    for operation in ("read", "release"):
        end = await coflow.start_call(RECEIVER, operation)
        support.require("error" not in end, f"{operation} failed: {end}")
    await asyncio.sleep(12)
    await cluster.stop_node(RECEIVER)
    if not options.control:
        cluster.replace_disk(RECEIVER, snapshot)
    await cluster.start_node(RECEIVER)
    await asyncio.sleep(2)
    read = await support.wait_for_call(coflow.start_call(RECEIVER, "read"), 30)
    print("read:", support.describe_result(read))
    if read.get("error") not in ("NotFoundError", "OutcomeUnknownError"):
        return [f"the Read of a released flow gives {support.describe_result(read)}"]
    return []


support.run_scenario(run_scenario, support.create_parser(__doc__))
