#!/usr/bin/python3
"""K2074: after one lost Receipt, the Send of a complete short coflow ends 0.5 to 1 s past the deadline.

The lead sends two flows. The first is acknowledged, and its receiver's datagrams to the lead are then
lost for 0.1 s, during which the coflow completes. Release 0.7.0 polls about 0.15 s after the deadline.
--control loses nothing.
"""

import asyncio
import time

import support

LEAD, FIRST_RECEIVER, SECOND_RECEIVER = range(3)
TIMEOUT_S = 0.6
MAX_DELAY_S = 0.4
TRIAL_COUNT = 5


async def measure_delay(cluster, options, coflow_id):
    """Returns the time from the deadline until the first Send ends."""
    flows = [[0, FIRST_RECEIVER, LEAD], [1, SECOND_RECEIVER, LEAD]]
    deadline = time.monotonic() + TIMEOUT_S
    coflow = await cluster.create_coflow(LEAD, coflow_id, flows, timeout=TIMEOUT_S)
    await coflow.start_call(LEAD, "open")
    send = coflow.start_send(LEAD, 0, FIRST_RECEIVER)
    await asyncio.sleep(0.2)
    if not options.control:
        cluster.set_link_faults("dropped", [(FIRST_RECEIVER, LEAD)])
    coflow.start_send(LEAD, 1, SECOND_RECEIVER)
    await asyncio.sleep(0.1)
    cluster.set_link_faults("dropped", [])
    result = await support.wait_for_call(send, 10)
    support.require("error" not in result, support.describe_result(result))
    return round(time.monotonic() - deadline, 2)


async def check_delay(cluster, options):
    await cluster.start_cluster(6)
    delays = [await measure_delay(cluster, options, index + 1) for index in range(TRIAL_COUNT)]
    print(f"seconds from the deadline until Send ends: {delays}")
    median_delay = sorted(delays)[TRIAL_COUNT // 2]
    return [f"Send ends {median_delay} s after the deadline"] if median_delay > MAX_DELAY_S else []


support.run_scenario(check_delay, support.create_parser(__doc__))
