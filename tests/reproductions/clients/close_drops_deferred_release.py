#!/usr/bin/python3
"""A job written for 0.5.0 leaks flows: close drops a lazy release that follows an abandoned read.

The job's task is cancelled during a read, and its cleanup calls release_lazily and close. The flows
then hold their quota until an operator prunes them. The control awaits the read.
"""

import asyncio
import contextlib

from support import run_reproduction

ROUND_COUNT = 20


async def count_unreleased_coflows(cluster, is_control):
    import coflow

    unreleased_count = 0
    for coflow_id in range(ROUND_COUNT):
        async with await coflow.AsyncClient.connect(cluster.get_socket_path(0)) as client:
            spec = client.create_spec(coflow_id, [0], timeout=30)
            await client.open(spec, [0])
            await client.send(spec, 0, bytes(20 << 20))
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(client.read(spec), 30 if is_control else 0.001)
            client.release_lazily(spec)
        await asyncio.sleep(0.2)
        with cluster.connect_client(0) as observer, contextlib.suppress(coflow.NotFoundError):
            unreleased_count += len(observer.read(spec).flows)
            observer.release(spec)
    return unreleased_count


def run_scenario(cluster, is_control):
    count = asyncio.run(count_unreleased_coflows(cluster, is_control))
    return [f"{count} of {ROUND_COUNT} coflows were not released"] if count else []


run_reproduction(run_scenario, __doc__)
