#!/usr/bin/python3
"""K1902 (V8): calls go to `preferred_hosts`, and then to the caller's zone.

Twelve healthy hosts are in three zones, which shaped links put 20 ms apart each way. `initial_rtt` is
that round trip. Each zone has two replicas of every shard. After 8 s of local gathers, the leads of zone 0
prefer the hosts of zone 1. Most replies to both zones must then come from zone 1. With --control the
zones are 5 ms apart.
"""

import argparse
import asyncio
import collections
import json
import random
import socket
import struct
import time
from typing import Any

from fleet import Fleet, SetupError, StoredHistory, log_step, run_scenario

HOSTS_PER_ZONE = 4
SHARD_IDS = list(range(8))
GATHERS_PER_SECOND = 30
MIN_EXPECTED_SHARE = 0.9
HELLO_FRAME, ADMIN_REQUEST_FRAME, ADMIN_REPLY_FRAME = 1, 4, 5
PROTOCOL_VERSION = 3
SET_IMPAIRMENTS = 5


def get_delay_ms(arguments: argparse.Namespace) -> int:
    return 5 if arguments.control else 20


def create_fleet(arguments: argparse.Namespace) -> Fleet:
    fleet = Fleet(range(3 * HOSTS_PER_ZONE), lambda host: host, lambda host: host // HOSTS_PER_ZONE)
    path = fleet.directory / "cluster.toml"
    settings = f'link_mbps = 1000\ninitial_rtt = "{2 * get_delay_ms(arguments)}ms"\n'
    path.write_text(settings + path.read_text() + "[shaping]\nenabled = true\n")
    return fleet


def exchange_frame(stream: Any, frame_type: int, body: bytes) -> int:
    """Returns the type of the daemon's response."""
    stream.write(struct.pack("<IB", len(body), frame_type) + body)
    stream.flush()
    size, response_type = struct.unpack("<IB", stream.read(5))
    stream.read(size)
    return int(response_type)


def list_zone_hosts(zone: int) -> list[int]:
    return list(range(zone * HOSTS_PER_ZONE, (zone + 1) * HOSTS_PER_ZONE))


def set_zone_delay(fleet: Fleet, host: int, delay_ms: int) -> None:
    """Uses the keys of docs/test-fabric.md. The length of their text fits in one varint byte."""
    nearby_hosts = list_zone_hosts(fleet.get_zone(host))
    text = json.dumps({"delay_us": delay_ms * 1000, "nearby_destinations": nearby_hosts}).encode()
    with socket.socket(socket.AF_UNIX) as connection, connection.makefile("rwb") as stream:
        connection.connect(fleet.get_socket_path(host))
        exchange_frame(stream, HELLO_FRAME, bytes([PROTOCOL_VERSION]))
        request = bytes([1, SET_IMPAIRMENTS, len(text)]) + text
        if exchange_frame(stream, ADMIN_REQUEST_FRAME, request) != ADMIN_REPLY_FRAME:
            raise SetupError(f"host {host} has refused the impairments {text!r}")


async def handle_request(request: Any) -> bytes:
    return b"reply"


async def run_gathers(fleet: Fleet, duration_s: float, **options: Any) -> list[float]:
    """Returns, for the leads of zones 0 and 1, the share of replies from zone 1."""
    reply_counts = [collections.Counter(), collections.Counter()]

    async def run_gather(zone: int, **gather_options: Any) -> None:
        client = await fleet.get_client(random.choice(list_zone_hosts(zone)))
        gather = client.gather("search", shard_ids=SHARD_IDS, timeout=0.3, **gather_options)
        async for reply in gather:
            reply_counts[zone][fleet.get_zone(reply.host)] += 1

    tasks, end_time = [], time.monotonic() + duration_s
    while time.monotonic() < end_time:
        tasks += [asyncio.create_task(run_gather(0, **options)), asyncio.create_task(run_gather(1))]
        await asyncio.sleep(random.expovariate(GATHERS_PER_SECOND))
    await asyncio.gather(*tasks)
    log_step(f"replies by zone, for the leads of zones 0 and 1: {list(map(dict, reply_counts))}")
    return [counts[1] / counts.total() for counts in reply_counts]


async def check_preference(
    fleet: Fleet, history: StoredHistory, arguments: argparse.Namespace
) -> list[str]:
    await fleet.start_hosts(fleet.hosts)
    for host in fleet.hosts:
        set_zone_delay(fleet, host, get_delay_ms(arguments))
    clients = [await fleet.get_client(host) for host in fleet.hosts]
    await asyncio.gather(
        *(
            client.serve(
                "search", handle_request, shard_ids=SHARD_IDS[host % 2 :: 2], concurrency=64
            )
            for host, client in enumerate(clients)
        )
    )
    if (await run_gathers(fleet, 8))[1] < MIN_EXPECTED_SHARE:
        raise SetupError("the gathers of zone 1 leave it without preferred_hosts")
    await run_gathers(fleet, 3, preferred_hosts=list_zone_hosts(1))
    shares = await run_gathers(fleet, 10, preferred_hosts=list_zone_hosts(1))
    return [
        f"the leads of zone {zone} get {share:.0%} of their replies from zone 1"
        for zone, share in enumerate(shares)
        if share < MIN_EXPECTED_SHARE
    ]


run_scenario(create_fleet, check_preference, __doc__)
