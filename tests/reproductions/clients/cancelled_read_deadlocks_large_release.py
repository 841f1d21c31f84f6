#!/usr/bin/python3
"""S29 (K2240): after two cancelled Reads, a large Release and every later Read of a coflow hang.

While a coflow of 20,001 flows still runs, an asyncio job starts a Read, a Release and another Read,
and cancels both Reads. It then releases 20,000 flows, and sends the last one. That Release must
return, and another client must be able to read the last flow.

--control does not cancel the Reads.
"""

import asyncio

from support import run_reproduction

KEPT_FLOW = 20_000
TIMEOUT = 15  # Above the 10 s after which a request that waits for storage fails.


async def start_task(awaitable):
    task = asyncio.ensure_future(awaitable)
    await asyncio.sleep(0.02)
    return task


async def list_violations(cluster, is_control):
    import coflow

    client = await coflow.AsyncClient.connect(cluster.get_socket_path(0))
    other_client = await coflow.AsyncClient.connect(cluster.get_socket_path(0))
    released_ids = list(range(KEPT_FLOW))
    for coflow_id in range(3):
        spec = client.create_spec(coflow_id, [*released_ids, KEPT_FLOW], timeout=60)
        await client.open(spec, [*released_ids, KEPT_FLOW])
        sends = asyncio.gather(*(client.send(spec, flow_id, b"row") for flow_id in released_ids))
        await asyncio.sleep(2)
        first_read = await start_task(client.read(spec, [0]))
        small_release = await start_task(client.release(spec, [0]))
        second_read = await start_task(client.read(spec, [1]))
        if not is_control:
            first_read.cancel()
            second_read.cancel()
            await asyncio.sleep(0.02)
        large_release = await start_task(client.release(spec, released_ids))
        await asyncio.gather(sends, client.send(spec, KEPT_FLOW, b"row"), small_release)
        await asyncio.wait([large_release], timeout=TIMEOUT)
        other_read = await start_task(other_client.read(spec, [KEPT_FLOW]))
        await asyncio.wait([other_read], timeout=TIMEOUT)
        tasks = {"the Release": large_release, "another client's Read": other_read}
        if names := [name for name, task in tasks.items() if not task.done()]:
            return [f"{name} has not returned within {TIMEOUT} s" for name in names]
        await asyncio.gather(*tasks.values())
    return []


def run_scenario(cluster, is_control):
    return asyncio.run(list_violations(cluster, is_control))


run_reproduction(run_scenario, __doc__)
