#!/usr/bin/python3
"""Promise S7: a restarted host that cannot catch up fails its requests with unavailable.

In a cluster of three, a coflow with a timeout of 1 h completes. Host 2 dies, and receiver 1
restarts. Read and Release there wait for the whole timeout again, although lead 0 runs. K526 fixed
this only for a receiver that is also the lead. --control uses a timeout of 2 s.
"""

import asyncio

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(3)
    coflows = []
    for coflow_id in (1, 2):
        coflow = await cluster.create_coflow(
            0, coflow_id, [[0, 1, 2]], timeout=2 if options.control else 3600
        )
        ends = await asyncio.gather(coflow.start_call(0, "open"), coflow.start_send(2, 0, 1))
        support.require(all("error" not in end for end in ends), f"the coflow failed: {ends}")
        coflows.append(coflow)
    await asyncio.sleep(3)
    await cluster.stop_node(2)
    await cluster.restart_node(1)
    calls = {name: coflow.start_call(1, name) for name, coflow in zip(("read", "release"), coflows)}
    await asyncio.wait(calls.values(), timeout=45)
    violations = []
    for name, call in calls.items():
        if call.done():
            print(f"{name}: {support.describe_result(call.result())}")
        else:
            violations.append(f"{name} of a complete coflow has no result after 45 s")
    return violations


support.run_scenario(run_scenario, support.create_parser(__doc__))
