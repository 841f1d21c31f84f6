#!/usr/bin/python3
"""Promise S8: Read fails with outcome_unknown only without a record or status.

There is no fault. Every host of a job calls Read before the coflow completes, also host 1, which
sends a flow and receives none. Its Read must return no flows, as it does after the completion.
--control makes that call on host 2, which sends nothing.
"""


import asyncio
import collections

import support

LEAD, SENDER, IDLE_HOST = 0, 1, 2


async def run_scenario(cluster, options):
    await cluster.start_cluster(4)
    errors = collections.Counter()
    for coflow_id in range(1, 41):
        coflow = await cluster.create_coflow(LEAD, coflow_id, [[0, LEAD, SENDER]], timeout=0.5)
        read = coflow.start_call(IDLE_HOST if options.control else SENDER, "read")
        await asyncio.sleep(0.01)
        ends = await asyncio.gather(
            coflow.start_call(LEAD, "open"), coflow.start_send(SENDER, 0, LEAD)
        )
        end = await read
        if all("error" not in other for other in ends) and "error" in end:
            errors[end["error"]] += 1
            print(support.describe_result(end))
    return [f"{count} of 40 reads failed with {error}" for error, count in errors.items()]


support.run_scenario(run_scenario, support.create_parser(__doc__))
