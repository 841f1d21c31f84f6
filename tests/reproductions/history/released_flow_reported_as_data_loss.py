#!/usr/bin/python3
"""Promises S8, S6 and O15: a Read of a released flow gives not_found, or outcome_unknown without a record.

Receiver 2 restarts and releases its flow of a complete coflow with a timeout of 10 min. It returns
to an older disk 68 s later. Nothing is lost, so a Read must not report data_loss. --control omits
the restart before the release.
"""


import asyncio

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(5)
    coflow = await cluster.create_coflow(0, 1, [[0, 2, 1]], timeout=600)
    ends = [await coflow.start_call(0, "open"), await coflow.start_send(1, 0, 2)]
    await asyncio.sleep(2)
    snapshot = await cluster.save_snapshot(2)
    if not options.control:
        await cluster.restart_node(2)
    ends += [await coflow.start_call(2, operation) for operation in ("read", "release")]
    support.require(all("error" not in end for end in ends), f"a call failed: {ends}")
    await asyncio.sleep(68)
    await cluster.stop_node(2)
    cluster.replace_disk(2, snapshot)
    await cluster.start_node(2)
    support.require(
        await cluster.wait_for_repair(20) == {}, "the cluster is not repaired after 20 s"
    )
    read = await support.wait_for_call(coflow.start_call(2, "read"), 15)
    print("read:", support.describe_result(read))
    if read.get("error") in ("NotFoundError", "OutcomeUnknownError"):
        return []
    return [f"expected NotFoundError or OutcomeUnknownError, got {read.get('error')}"]


support.run_scenario(run_scenario, support.create_parser(__doc__))
