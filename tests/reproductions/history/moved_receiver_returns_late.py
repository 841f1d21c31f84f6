#!/usr/bin/python3
"""Promises S21, A13 and R3: a Read on a moved receiver fails with not_found, also after completion.

Receiver 2 stores its flow and dies. The job moves the flow to host 3, where it is read and
released. Host 2 returns with its disk intact after the lead's retry_period, as after an ordinary
repair. --control lets it return at once.
"""


import asyncio

import support


async def run_scenario(cluster, options):
    await cluster.start_cluster(6)
    coflow = await cluster.create_coflow(0, 1, [[0, 2, 1], [1, 3, 1]], timeout=6)
    support.require("error" not in await coflow.start_call(0, "open"), "open failed")
    coflow.start_send(1, 0, 2)
    await asyncio.sleep(1.5)
    await cluster.stop_node(2)
    ends = [await coflow.start_call(0, "move_receiver", from_host=2, to_host=3)]
    ends += await asyncio.gather(*[coflow.start_send(1, flow_id, 3) for flow_id in (0, 1)])
    ends += [await coflow.start_call(3, operation) for operation in ("read", "release")]
    support.require(all("error" not in end for end in ends), f"the coflow did not complete: {ends}")
    await asyncio.sleep(1 if options.control else 75)
    await cluster.start_node(2)
    await asyncio.sleep(6)

    violations = []
    for allow_unknown_status in (False, True):
        read = coflow.start_call(2, "read", options={"allow_unknown_status": allow_unknown_status})
        end = await support.wait_for_call(read, 15)
        print(
            f"read on host 2, allow_unknown_status {allow_unknown_status}: {support.describe_result(end)}"
        )
        if "error" not in end and end["result"]["flows"]:
            violations.append(
                "the moved receiver delivers flow 0, which host 3 has delivered and released"
            )
    if stored_bytes := (await cluster.get_metrics(2))["stored_bytes"]:
        violations.append(f"the moved receiver keeps {stored_bytes} bytes")
    return violations


support.run_scenario(run_scenario, support.create_parser(__doc__))
