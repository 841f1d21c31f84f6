#!/usr/bin/python3
"""Promises B4, S17 and A21: a Release waits for its client's earlier Reads, also across a crash.

The job issues Read and then Release without a wait between them, as docs/stored-coflows.md#retention allows.
The daemon is killed while it writes the 200 MB reply, and restarts at once with its disk intact.
It has applied the Release as soon as it queued that reply, so the repeated Read finds no flow.
--control omits the Release. --omit-crash omits the crash instead.
"""

import asyncio

import support

FLOW_COUNT = 200
FLOW_BYTES = 1_000_000


async def run_scenario(cluster, options):
    await cluster.start_cluster(5)
    violations = []
    for coflow_id, crash_delay in enumerate([0.01, 0.02, 0.04], 1):
        flows = [[flow_id, 2, 1] for flow_id in range(FLOW_COUNT)]
        coflow = await cluster.create_coflow(0, coflow_id, flows, timeout=60)
        ends = await asyncio.gather(
            coflow.start_call(0, "open"),
            *[coflow.start_send(1, flow_id, 2, FLOW_BYTES) for flow_id in range(FLOW_COUNT)],
        )
        support.require(all("error" not in end for end in ends), "the coflow did not complete")
        read = coflow.start_call(2, "read")
        if not options.control:
            coflow.start_call(2, "release")
        await asyncio.sleep(crash_delay)
        if not options.omit_crash:
            await cluster.restart_node(2)
        end = await support.wait_for_call(read, 60)
        if "error" in end:
            violations.append(
                f"{FLOW_COUNT} acknowledged flows were never delivered; the Read that preceded "
                f"the Release got {support.describe_result(end)}"
            )
        else:
            print(f"coflow {coflow_id}: the Read returned {len(end['result']['flows'])} flows")
        await coflow.start_call(2, "release")
    return violations


parser = support.create_parser(__doc__)
parser.add_argument("--omit-crash", action="store_true")
support.run_scenario(run_scenario, parser)
