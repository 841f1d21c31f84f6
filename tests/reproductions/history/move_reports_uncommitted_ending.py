#!/usr/bin/python3
"""Promises S11, B5 and A13: conflict from MoveReceiver means that the coflow had already ended.

Lead 0 is cut off from its witnesses, so it cannot commit its decision. Receiver 4 dies, and
MoveReceiver fails with "coflow 1 is already complete". The lead then returns with an empty disk,
and the coflow runs again and misses, since the job has not moved the flow.
--control omits the partition, so the coflow is complete.
"""

import asyncio

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(6)
    coflow = await cluster.create_coflow(0, 1, [[0, 4, 5]], timeout=12)
    support.require("error" not in await coflow.start_call(0, "open"), "open failed")
    await asyncio.sleep(0.5)
    if not options.control:
        cluster.set_link_faults("dropped", [(0, witness) for witness in (1, 2, 3)])
    coflow.start_send(5, 0, 4)
    await asyncio.sleep(1)
    await cluster.stop_node(4)
    move = await coflow.start_call(0, "move_receiver", from_host=4, to_host=3)
    print(f"move_receiver: {support.describe_result(move)}")
    await cluster.stop_node(0)
    cluster.replace_disk(0)
    cluster.set_link_faults("dropped", [])
    await cluster.start_node(0)
    await asyncio.sleep(2)
    updates = (await support.wait_for_call(coflow.start_call(0, "watch"), 30))["updates"]
    statuses = [update["status"] for update in updates if not update["at_risk"]]
    print(f"statuses after the restart: {statuses}")
    if move.get("error") == "ConflictError" and statuses != ["complete"]:
        return [f"MoveReceiver said {move['message']!r}, and a later watch saw {statuses}"]
    return []


support.run_scenario(run_scenario, support.create_parser(__doc__))
