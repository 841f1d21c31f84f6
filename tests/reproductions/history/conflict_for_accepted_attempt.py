#!/usr/bin/python3
"""Promises S2 and A4: an attempt that is identical to the accepted one succeeds.

`conflict` means that an attempt with other bytes was accepted. Host 1 sends attempt A of flow 0,
which the receiver stores. Host 2 sends attempt B, which waits as a standby, and then attempt A.
The coflow completes with A. There is no fault. --control omits attempt B.
"""


import asyncio

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(4)
    coflow = await cluster.create_coflow(0, 1, [[0, 0, None], [1, 0, None]], timeout=20)
    support.require("error" not in await coflow.start_call(0, "open"), "open failed")
    coflow.start_send(1, 0, 0, seed="A")
    await asyncio.sleep(0.5)
    if not options.control:
        coflow.start_send(2, 0, 0, seed="B")
        await asyncio.sleep(0.5)
    duplicate = coflow.start_send(2, 0, 0, seed="A")
    await asyncio.sleep(0.5)
    coflow.start_send(3, 1, 0)
    read = await support.wait_for_call(coflow.start_call(0, "read", flow_ids=[0]), 30)
    end = await support.wait_for_call(duplicate, 30)
    print(f"read: {support.describe_result(read)}")
    print(f"send of {end.get('digest')} on host 2: {support.describe_result(end)}")
    support.require(
        "error" not in read
        and read["result"]["status"] == "complete"
        and read["result"]["flows"] == [[0, end.get("digest")]],
        "attempt A was not accepted",
    )
    if end.get("error") == "ConflictError":
        return ["the Send of exactly the accepted bytes failed with conflict"]
    return []


support.run_scenario(run_scenario, support.create_parser(__doc__))
