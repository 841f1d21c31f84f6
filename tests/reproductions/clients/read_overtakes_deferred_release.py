#!/usr/bin/python3
"""A17: one client's requests arrive in order, but a Read overtakes an earlier, deferred Release.

The job issues read, release and read without a wait between them. The second read must fail with
not_found, and returns the flow again. The control omits the first read.
"""

import asyncio

from support import run_reproduction

ROUND_COUNT = 20


async def count_late_deliveries(cluster, is_control):
    import coflow

    client = await coflow.AsyncClient.connect(cluster.get_socket_path(0))
    delivery_count = 0
    for coflow_id in range(ROUND_COUNT):
        spec = client.create_spec(coflow_id, [0], timeout=30)
        await client.open(spec, [0])
        await client.send(spec, 0, b"row")
        requests = [] if is_control else [client.read(spec)]
        requests += [client.release(spec), client.read(spec)]
        results = await asyncio.gather(*requests, return_exceptions=True)
        delivery_count += isinstance(results[-1], coflow.ReadResult)
    await client.aclose()
    return delivery_count


def run_scenario(cluster, is_control):
    count = asyncio.run(count_late_deliveries(cluster, is_control))
    return [f"{count} of {ROUND_COUNT} reads after a release returned the flow"] if count else []


run_reproduction(run_scenario, __doc__)
