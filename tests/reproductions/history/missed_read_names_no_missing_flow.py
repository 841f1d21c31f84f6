#!/usr/bin/python3
"""Promises A2 and S19: a Read of a missed coflow names the missing flows, or fails with missed.

Receiver 2 is down while a coflow misses. allow_unknown_status is documented to matter only if the
status cannot be established. Here the status is known. --control reads without that option.
"""


import asyncio

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(5)
    await cluster.stop_node(2)
    coflow = await cluster.create_coflow(0, 1, [[0, 2, 1], [1, 2, 1]], timeout=2, finish_late=True)
    support.require("error" not in await coflow.start_call(0, "open"), "open failed")
    await asyncio.sleep(3)
    support.require("error" not in await coflow.start_call(0, "cancel"), "cancel failed")
    await cluster.start_node(2)
    read_options = {"allow_unknown_status": not options.control}
    read = await support.wait_for_call(coflow.start_call(2, "read", options=read_options), 15)
    print("read:", support.describe_result(read))
    if read.get("error") == "MissedError" or (
        "error" not in read and read["result"]["missing"] == [0, 1]
    ):
        return []
    support.require("error" not in read, f"unexpected error: {read}")
    return [
        "flows 0 and 1 never arrived, but the result has no missing flow, like that of finished_late"
    ]


support.run_scenario(run_scenario, support.create_parser(__doc__))
