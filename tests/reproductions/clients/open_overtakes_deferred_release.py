#!/usr/bin/python3
"""A17: one client's requests arrive in order, but others overtake a Release that follows a Read.

The job issues read and release of a coflow that fills its quota, and does not wait for them. Its
next coflow must fit, and its next listing must not show the released bytes. The control awaits the
read first.
"""

import asyncio

from support import run_reproduction

ROUND_COUNT = 3
LARGE_SIZE = 190 << 20
SMALL_SIZE = 4 << 20


async def run_round(receiver, large_sender, small_sender, coflow_id, is_control):
    import coflow

    spec = receiver.create_spec(coflow_id, [0], timeout=60, recomputable=True)
    await receiver.open(spec, [0])
    await large_sender.send(spec, 0, bytes(LARGE_SIZE))
    read = asyncio.create_task(receiver.read(spec))
    await (read if is_control else asyncio.sleep(0))
    receiver.release_lazily(spec)
    next_spec = receiver.create_spec(coflow_id + 1, [0], timeout=60, recomputable=True)
    await receiver.open(next_spec, [0])
    send = small_sender.send(next_spec, 0, bytes(SMALL_SIZE))
    violations = []
    if any(report.received_bytes for report in await receiver.find_coflows(coflow_id=coflow_id)):
        violations.append("a listing showed the released bytes")
    try:
        await send
    except coflow.CoflowError as error:
        violations.append(f"the next coflow failed with {type(error).__name__}")
    if len((await read).flows[0]) != LARGE_SIZE:
        violations.append("the read lost its flow")
    await receiver.release(next_spec)
    return violations


async def run_rounds(cluster, is_control):
    import coflow

    clients = [await coflow.AsyncClient.connect(cluster.get_socket_path(host)) for host in range(3)]
    violations = []
    for index in range(ROUND_COUNT):
        violations += await run_round(*clients, 2 * index, is_control)
    return violations


def run_scenario(cluster, is_control):
    return asyncio.run(run_rounds(cluster, is_control))


run_reproduction(run_scenario, __doc__, settings=[f"storage_quota_bytes = {256 << 20}"])
