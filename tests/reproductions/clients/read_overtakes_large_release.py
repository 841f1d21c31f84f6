#!/usr/bin/python3
"""A17: one client's requests arrive in order, but a Read overtakes a Release of many flow ids.

K2200. The job releases 10,000 of 10,001 flows with release_lazily, and then reads the last of them.
The Read must fail with not_found, and returns the flow. The control releases
1,000 of 1,001 flows.
"""

import asyncio
import contextlib

from support import run_reproduction

ROUND_COUNT = 5


async def list_violations(cluster, released_count):
    import coflow

    client = await coflow.AsyncClient.connect(cluster.get_socket_path(0))
    flow_ids = list(range(released_count + 1))
    violations = []
    for coflow_id in range(ROUND_COUNT):
        spec = client.create_spec(coflow_id, flow_ids, timeout=60)
        await client.open(spec, flow_ids)
        await asyncio.gather(*(client.send(spec, flow_id, b"row") for flow_id in flow_ids))
        client.release_lazily(spec, flow_ids[:released_count])
        with contextlib.suppress(coflow.NotFoundError):
            await client.read(spec, [released_count - 1])
            violations.append(f"Read returned a released flow of coflow {coflow_id}")
        await client.release(spec)
    await client.aclose()
    return violations


def run_scenario(cluster, is_control):
    return asyncio.run(list_violations(cluster, 1000 if is_control else 10_000))


run_reproduction(run_scenario, __doc__)
