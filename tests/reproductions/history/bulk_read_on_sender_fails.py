#!/usr/bin/python3
"""Promise S8: Read fails with outcome_unknown only without a record or status.

There is no fault. Host 1 sends a flow to the lead, receives none, and calls Read before the coflow
completes. The coflows are bulk or finish_late. The Read must return no flows, as it
does after the completion. --control makes that call on host 2, which sends nothing.
"""

import asyncio
import collections

import support

LEAD, SENDER, IDLE_HOST = 0, 1, 2
COFLOW_COUNT = 20
OPTIONS = {
    "bulk": {"timeout": 30},
    "finish_late": {"timeout": 1, "finish_late": True},
}


async def run_scenario(cluster, options):
    await cluster.start_cluster(4)
    error_counts = collections.Counter()
    for coflow_id, kind in enumerate(list(OPTIONS) * COFLOW_COUNT, start=1):
        coflow = await cluster.create_coflow(LEAD, coflow_id, [[0, LEAD, SENDER]], **OPTIONS[kind])
        read = coflow.start_call(IDLE_HOST if options.control else SENDER, "read")
        await asyncio.sleep(0.01)
        ends = await asyncio.gather(
            coflow.start_call(LEAD, "open"), coflow.start_send(SENDER, 0, LEAD)
        )
        end = await read
        if all("error" not in other for other in ends) and "error" in end:
            error_counts[kind, end["error"]] += 1
            if error_counts[kind, end["error"]] == 1:
                print(kind, support.describe_result(end))
    return [
        f"{count} of {COFLOW_COUNT} reads of {kind} coflows failed with {error}"
        for (kind, error), count in error_counts.items()
    ]


support.run_scenario(run_scenario, support.create_parser(__doc__))
