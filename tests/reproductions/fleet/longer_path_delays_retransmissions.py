#!/usr/bin/python3
"""B14, S25: a path that has become longer counts as a standing queue for good (K1971).

Trigger: 8 hosts start with no delay. Then the round trip rises to 30 ms, as after a change of route,
and 2% of the datagrams are lost. No port has a queue. After 10 s of load, host 0 receives 10 coflows
a second for 20 s, each with 4 flows of 100 KB and a timeout of 1 s. At most 2% may miss.

--control has the same delay and loss from the daemons' start.
"""

import argparse
import asyncio
import json
import socket
import struct

from fleet import Fleet, SetupError, StoredHistory, log_step, run_scenario
from traffic_meter import use_tmpfs

HELLO_FRAME, ADMIN_REQUEST_FRAME, ADMIN_REPLY_FRAME = 1, 4, 5
PROTOCOL_VERSION = 3
SET_IMPAIRMENTS = 5
MAX_MISSED_SHARE = 0.02


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--delay-ms", type=int, default=15, help="in each direction")
    parser.add_argument("--loss", type=float, default=0.02)
    parser.add_argument("--warm-up-s", type=int, default=10)


def create_fleet(arguments: argparse.Namespace) -> Fleet:
    use_tmpfs()
    fleet = Fleet(range(8))
    path = fleet.directory / "cluster.toml"
    initial_delay = f'delay = "{arguments.delay_ms}ms"\n' if arguments.control else ""
    path.write_text(path.read_text() + "[shaping]\nenabled = true\n" + initial_delay)
    return fleet


def set_impairments(fleet: Fleet, host: int, **impairments: float) -> None:
    """Uses the keys of docs/test-fabric.md. The length of their text fits in one varint byte."""
    text = json.dumps(impairments).encode()
    frames = [
        (HELLO_FRAME, bytes([PROTOCOL_VERSION])),
        (ADMIN_REQUEST_FRAME, bytes([1, SET_IMPAIRMENTS, len(text)]) + text),
    ]
    with socket.socket(socket.AF_UNIX) as connection, connection.makefile("rwb") as stream:
        connection.connect(fleet.get_socket_path(host))
        for frame_type, body in frames:
            stream.write(struct.pack("<IB", len(body), frame_type) + body)
            stream.flush()
            size, response_type = struct.unpack("<IB", stream.read(5))
            stream.read(size)
    if response_type != ADMIN_REPLY_FRAME:
        raise SetupError(f"host {host} has refused the impairments {text!r}")


async def count_misses(history: StoredHistory, coflow_count: int) -> int:
    pairs = [(sender, 0) for sender in range(1, 5)]
    tasks = []
    for _ in range(coflow_count):
        tasks.append(asyncio.create_task(history.run_coflow(0, pairs, 1, size=100_000)))
        await asyncio.sleep(0.1)
    missed_count = sum(outcome != "complete" for outcome in await asyncio.gather(*tasks))
    log_step(f"{missed_count} of {coflow_count} coflows missed")
    return missed_count


async def check_misses(
    fleet: Fleet, history: StoredHistory, arguments: argparse.Namespace
) -> list[str]:
    await fleet.start_hosts(fleet.hosts)
    if await fleet.wait_for_repair(30) or await history.probe_hosts(fleet.hosts, "before"):
        raise SetupError("the cluster is not healthy before the fault")
    for host in fleet.hosts:
        set_impairments(fleet, host, delay_us=arguments.delay_ms * 1000, loss=arguments.loss)
    await count_misses(history, 10 * arguments.warm_up_s)
    missed_count = await count_misses(history, 200)
    if missed_count <= 200 * MAX_MISSED_SHARE:
        return []
    return [f"{missed_count} of 200 coflows missed, although no port has a queue"]


run_scenario(create_fleet, check_misses, __doc__, add_arguments)
