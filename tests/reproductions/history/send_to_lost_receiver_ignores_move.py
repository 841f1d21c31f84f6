#!/usr/bin/python3
"""Promises S21, A13 and A5: after MoveReceiver, the earlier Send to the lost host fails with conflict.

Hosts 1 and 5 have a Send to receiver 2 when that host dies. The job moves the flow of coflow 1 to
host 3, and a backup task on host 4 sends it there, which completes the coflow. It cancels coflow 2,
whose Send must then fail with missed. The timeout is 1 h. --control leaves host 2 running.
"""


import asyncio

import support

WAIT_SECONDS = 65


async def run_scenario(cluster, options):
    await cluster.start_cluster(7)
    coflows, sends = [], []
    for coflow_id, sender in [(1, 1), (2, 5)]:
        coflow = await cluster.create_coflow(
            0, coflow_id, [[0, 2, None], [1, 3, None]], timeout=3600
        )
        support.require("error" not in await coflow.start_call(0, "open"), "open failed")
        coflows.append(coflow)
        sends.append(coflow.start_send(sender, 0, 2))
    await asyncio.sleep(1)
    if not options.control:
        await cluster.stop_node(2)
    await asyncio.sleep(3)

    moved, cancelled = coflows
    end = await moved.start_call(0, "move_receiver", from_host=2, to_host=3)
    support.require("error" not in end, f"move_receiver failed: {end}")
    ends = await asyncio.gather(
        *[support.wait_for_call(moved.start_send(4, flow_id, 3), 15) for flow_id in (0, 1)]
    )
    support.require(all("error" not in end for end in ends), f"coflow 1 did not complete: {ends}")
    support.require("error" not in await cancelled.start_call(0, "cancel"), "cancel failed")
    print("coflow 1 is moved and complete, and coflow 2 is cancelled")

    ends = await asyncio.gather(*[support.wait_for_call(send, WAIT_SECONDS) for send in sends])
    violations = []
    for coflow, end, expected in zip(coflows, ends, ["ConflictError", "MissedError"]):
        print(f"send of coflow {coflow.id} to host 2: {support.describe_result(end)}")
        if end.get("error") != expected:
            violations.append(
                f"send of coflow {coflow.id}: expected {expected}, got {end.get('error')}"
            )
    print("drain of host 1:", await cluster.run_command("drain", "--timeout", "25s", host=1))
    return violations


support.run_scenario(run_scenario, support.create_parser(__doc__))
