#!/usr/bin/python3
"""Promises S8, S19 and A2: without a record Read fails, and it lists only absent flows as missing.

No fault. Flow 2 of a coflow is never sent, so the coflow misses. Host 1 reads its only flow, 1, and
releases it. After retry_period it has erased that record, while the lead still reports the miss,
with late_flows [2]. Read(flow_ids=[1]) on host 1 must then fail with outcome_unknown (K790).
--control repeats the Read before retry_period has passed.
"""

import asyncio

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(3, retry_period="5s")
    coflow = await cluster.create_coflow(0, 1, [[1, 1, 2], [2, 0, 2]], timeout=2, retention=3600)
    await coflow.start_call(0, "open")
    coflow.start_send(2, 1, 1)
    read = await support.wait_for_call(coflow.start_call(1, "read"), 20)
    support.require("error" not in read and read["result"]["flows"], f"the first Read gave {read}")
    release = await coflow.start_call(1, "release")
    support.require("error" not in release, f"Release gave {release}")
    await asyncio.sleep(1 if options.control else 9)
    status = await coflow.start_call(0, "get_status")
    print("GetStatus:", support.describe_result(status))
    read = await support.wait_for_call(coflow.start_call(1, "read", flow_ids=[1]), 20)
    if read.get("error") != ("NotFoundError" if options.control else "OutcomeUnknownError"):
        return [f"Read of the delivered and released flow: {support.describe_result(read)}"]
    return []


support.run_scenario(run_scenario, support.create_parser(__doc__))
