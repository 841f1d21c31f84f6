#!/usr/bin/python3
"""Promise S7: the requests of a restarted host without a quorum fail with `unavailable`.

Host 0 of three leads and receives a complete coflow with a timeout of 1 h. It restarts while host 2
is down. Read and Release must end within 45 s. --control uses a timeout of 2 s.
"""

import asyncio

import support

LEAD, SENDER, WITNESS = 0, 1, 2


async def run_scenario(cluster, options):
    await cluster.start_cluster(3)
    timeout, coflows = 2 if options.control else 3600, {}
    for coflow_id, operation in enumerate(["read", "release"], start=1):
        coflow = await cluster.create_coflow(LEAD, coflow_id, [[0, LEAD, SENDER]], timeout=timeout)
        ends = await asyncio.gather(
            coflow.start_call(LEAD, "open"), coflow.start_send(SENDER, 0, LEAD)
        )
        support.require(all("error" not in end for end in ends), f"the coflow failed: {ends}")
        coflows[operation] = coflow
    await asyncio.sleep(3)
    await cluster.stop_node(WITNESS)
    await cluster.restart_node(LEAD)
    calls = {operation: coflows[operation].start_call(LEAD, operation) for operation in coflows}
    await asyncio.wait(calls.values(), timeout=45)
    for operation, call in calls.items():
        if call.done():
            print(f"{operation}: {support.describe_result(call.result())}")
    return [f"{name} has no result after 45 s" for name, call in calls.items() if not call.done()]


support.run_scenario(run_scenario, support.create_parser(__doc__))
