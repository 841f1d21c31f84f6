#!/usr/bin/python3
"""A Send without a result must fail within 10 s of its deadline, as the changelog says.

The lead of a coflow with a timeout of 20 s is killed, and stays down. The receiver's daemon is
restarted 1 s before the deadline. The script measures when the Send and the Read end.

--control leaves the restart out.
"""

import asyncio
import time

import support

LEAD, RECEIVER, SENDER, ABSENT_SENDER = 0, 1, 2, 3
TIMEOUT = 20
MAX_DELAY = 10 + 0.1 * TIMEOUT  # With the tolerance for the rates of clocks.


async def check_send(cluster, options):
    await cluster.start_cluster(8)
    flows = [[0, RECEIVER, SENDER], [1, RECEIVER, ABSENT_SENDER]]
    coflow = await cluster.create_coflow(LEAD, 1, flows, timeout=TIMEOUT)
    deadline = time.monotonic() + TIMEOUT
    await coflow.start_call(LEAD, "open")
    calls = {
        "Send": coflow.start_send(SENDER, 0, RECEIVER),
        "Read": coflow.start_call(RECEIVER, "read"),
    }
    await asyncio.sleep(1)
    await cluster.stop_node(LEAD)
    await asyncio.sleep(deadline - 1 - time.monotonic())
    if not options.control:
        await cluster.restart_node(RECEIVER)

    delays = {}
    for name, call in calls.items():
        end = await support.wait_for_call(call, 60)
        delays[name] = end.get("time", time.monotonic()) - deadline
        print(f"{name}, {delays[name]:.1f} s after the deadline: {support.describe_result(end)}")
    if delays["Send"] > MAX_DELAY:
        return [f"Send ended {delays['Send']:.1f} s after its deadline"]
    return []


support.run_scenario(check_send, support.create_parser(__doc__))
