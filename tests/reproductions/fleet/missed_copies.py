#!/usr/bin/python3
"""A receiver dies during a shuffle, which misses. Its copies must be freed while it is down.

Every Send fails with `missed`, so no flow is acknowledged. By then the holders have mirrored their
copies. With --senders=local the senders are in the receiver's rack, so other hosts are the holders.
"""

import argparse
import asyncio
import collections
import random
import time

from fleet import Fleet, StoredHistory, coflow, log_step, run_scenario

HOST_COUNT = 16
RACK_COUNT = 4
DEAD_HOST = 9
OTHER_RECEIVER = 12
FLOW_BYTES = 10_000_000
EXPIRY_TIMEOUT_S = 100


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--layout", choices=["interleaved", "consecutive"], default="interleaved")
    parser.add_argument("--senders", choices=["local", "remote"], default="remote")
    parser.add_argument("--labels", choices=["early", "none"], default="early")


def create_fleet(arguments: argparse.Namespace) -> Fleet:
    def get_rack(host: int) -> int:
        is_interleaved = arguments.layout == "interleaved"
        return host % RACK_COUNT if is_interleaved else host * RACK_COUNT // HOST_COUNT

    return Fleet(range(HOST_COUNT), get_rack, has_labels=arguments.labels == "early")


async def get_held_bytes(fleet: Fleet) -> dict[int, int]:
    metrics = await fleet.get_all_metrics()
    sizes = {host: values["held_copy_bytes"] for host, values in metrics.items()}
    return {host: size for host, size in sizes.items() if size}


async def check_missed_copies(
    fleet: Fleet, history: StoredHistory, arguments: argparse.Namespace
) -> list[str]:
    await fleet.start_hosts(fleet.hosts)
    await asyncio.sleep(2)
    await history.probe_hosts(fleet.hosts, "before", timeout_s=10)
    rack = fleet.list_rack_hosts(fleet.get_rack(DEAD_HOST))
    others = [host for host in fleet.hosts[1:] if host not in rack]
    neighbors = [host for host in rack if host != DEAD_HOST]
    senders = neighbors if arguments.senders == "local" else others[:4]
    pairs = [(sender, receiver) for sender in senders for receiver in (DEAD_HOST, OTHER_RECEIVER)]
    flows = [
        coflow.ExpectedFlow(index, receiver, sender)
        for index, (sender, receiver) in enumerate(pairs)
    ]
    flows.append(coflow.ExpectedFlow(len(pairs), DEAD_HOST))  # It is never sent.
    lead = await fleet.get_client(0)
    spec = lead.create_spec(1000, flows, timeout=20, retention=5)
    await lead.open(spec, flows)
    handles = [
        (await fleet.get_client(sender)).send(spec, index, random.randbytes(FLOW_BYTES), receiver)
        for index, (sender, receiver) in enumerate(pairs)
    ]
    await asyncio.sleep(2)
    if not arguments.control:
        await fleet.stop_hosts([DEAD_HOST])
    await asyncio.sleep(15)
    log_step(f"held_copy_bytes before the deadline: {await get_held_bytes(fleet)}")
    results = await asyncio.gather(*handles, return_exceptions=True)
    result_counts = collections.Counter(type(result).__name__ for result in results)
    log_step(f"status {(await lead.wait(spec)).status}, Send results {dict(result_counts)}")

    miss_time = time.monotonic()
    while (held_bytes := await get_held_bytes(fleet)) and (
        time.monotonic() < miss_time + EXPIRY_TIMEOUT_S
    ):
        await asyncio.sleep(1)
    log_step(f"held_copy_bytes {time.monotonic() - miss_time:.1f} s after the miss: {held_bytes}")
    return [f"hosts still hold copies: {held_bytes}"] if held_bytes else []


run_scenario(create_fleet, check_missed_copies, __doc__, add_arguments)
