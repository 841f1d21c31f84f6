#!/usr/bin/python3
"""Promises A13 and A5: once MoveReceiver has succeeded, the new receiver accepts the moved flows.

Datagrams from the lead to the new receiver are lost, so MoveReceiver fails with `unavailable`. The
lead restarts, and the job repeats the call as the error asks. The coflow is running throughout.
--control omits the restart.
"""


import asyncio

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(7)
    coflow = await cluster.create_coflow(0, 1, [[0, 4, 1], [1, 5, 1]], timeout=120)
    support.require("error" not in await coflow.start_call(0, "open"), "open failed")
    coflow.start_send(1, 1, 5)
    await asyncio.sleep(1)
    cluster.set_link_faults("dropped", [(0, 5)])
    asyncio.get_running_loop().call_later(14, cluster.set_link_faults, "dropped", [])
    for attempt_index in range(10):
        moved = await support.wait_for_call(
            coflow.start_call(0, "move_receiver", from_host=4, to_host=5), 30
        )
        print("move_receiver:", support.describe_result(moved))
        if "error" not in moved:
            break
        if attempt_index == 0 and not options.control:
            await cluster.restart_node(0)
        await asyncio.sleep(2)
    support.require("error" not in moved, "move_receiver did not succeed after the heal")
    sent = await support.wait_for_call(coflow.start_send(1, 0, 5), 40)
    print("send to the new receiver:", support.describe_result(sent))
    return (
        [f"a valid Send fails with {sent['error']} after a successful move"]
        if "error" in sent
        else []
    )


support.run_scenario(run_scenario, support.create_parser(__doc__))
