#!/usr/bin/python3
"""On a healthy cluster, a Read must not wait for as long as another client releases flows.

K2202. Round trips take 10 ms. One client releases the flows of a complete coflow one by one, about
900 a second. Another client reads the remaining flows, which must take at most 1 s. The control
releases the flows of another coflow.
"""

import asyncio
import time

from support import run_reproduction

FLOW_IDS = list(range(6000))
RELEASE_INTERVAL = 0.001
MAX_READ_TIME = 1


async def store_coflow(client, coflow_id):
    spec = client.create_spec(coflow_id, FLOW_IDS, timeout=60)
    await client.open(spec, FLOW_IDS)
    await asyncio.gather(*(client.send(spec, flow_id, b"row") for flow_id in FLOW_IDS))
    return spec


async def release_flows(client, spec):
    for flow_id in FLOW_IDS[1:-1]:
        client.release_lazily(spec, [flow_id])
        await asyncio.sleep(RELEASE_INTERVAL)


async def measure_read_time(cluster, is_control):
    import coflow

    releasing_client, reading_client = [
        await coflow.AsyncClient.connect(cluster.get_socket_path(0)) for _ in range(2)
    ]
    specs = [await store_coflow(releasing_client, coflow_id) for coflow_id in range(2)]
    await releasing_client.release(specs[0], FLOW_IDS[:1])
    task = asyncio.create_task(release_flows(releasing_client, specs[is_control]))
    await asyncio.sleep(0.5)
    start_time = time.monotonic()
    result = await reading_client.read(specs[0])
    read_time = time.monotonic() - start_time
    print(f"Read returned {len(result.flows)} flows after {read_time:.2f} s")
    task.cancel()
    for client in (releasing_client, reading_client):
        await client.aclose()
    return read_time


def run_scenario(cluster, is_control):
    read_time = asyncio.run(measure_read_time(cluster, is_control))
    return [f"Read took {read_time:.1f} s"] if read_time > MAX_READ_TIME else []


run_reproduction(run_scenario, __doc__, settings=["[shaping]", "enabled = true", 'delay = "5ms"'])
