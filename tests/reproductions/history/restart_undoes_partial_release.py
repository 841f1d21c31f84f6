#!/usr/bin/python3
"""Promises S9 and B3: a partial release that has returned survives a restart.

Host 2 has flows 0 and 1 of a coflow with finish_late, which waits for a flow to host 3. Datagrams
from the lead to host 2 are lost for about 6 s. The job reads flow 0 with allow_unknown_status and
releases it. Host 2 then gets a planned restart with its disk intact, and the senders repeat their
Sends. --control omits the restart.
"""


import asyncio
import signal

import support

FLOWS = [[0, 2, 1], [1, 2, 1], [2, 3, 1]]


async def run_scenario(cluster, options):
    await cluster.start_cluster(6)
    coflow = await cluster.create_coflow(0, 1, FLOWS, timeout=2, finish_late=True)
    support.require("error" not in await coflow.start_call(0, "open"), "open failed")
    for flow_id, receiver, sender in FLOWS[:2]:
        coflow.start_send(sender, flow_id, receiver)
    await asyncio.sleep(3)
    cluster.set_link_faults("dropped", [(0, 2)])
    first_read = coflow.start_call(2, "read", flow_ids=[0], options={"allow_unknown_status": True})
    print("first read:", support.describe_result(await support.wait_for_call(first_read, 15)))
    release = await support.wait_for_call(coflow.start_call(2, "release", flow_ids=[0]), 2)
    print("release of flow 0:", support.describe_result(release))
    cluster.set_link_faults("dropped", [])
    if "error" in release:
        return []

    if not options.control:
        await cluster.restart_node(2, signal.SIGTERM)
    await asyncio.sleep(3)
    await asyncio.wait(
        [coflow.start_send(sender, flow_id, receiver) for flow_id, receiver, sender in FLOWS],
        timeout=15,
    )
    read = await support.wait_for_call(coflow.start_call(2, "read"), 5)
    print("second read:", support.describe_result(read))
    if "error" not in read and 0 in dict(read["result"]["flows"]):
        return ["flow 0 is delivered again after its release"]
    return []


support.run_scenario(run_scenario, support.create_parser(__doc__))
