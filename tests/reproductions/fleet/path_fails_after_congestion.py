#!/usr/bin/python3
"""S25, R3: a path that fails after congestion is not replaced for a long time (K1974).

Trigger: host 0 of 8 receives 10 coflows a second from hosts 1 to 4, with a timeout of 1 s. For 6 s
the datagrams of host 1 have a delay of 100 ms and 10% loss. Then that ends, and the path from its
own source port to host 0 fails; its other source ports work. The coflows that start 5 to 15 s
after that must complete.

--control has the failure without the congestion.
"""

import argparse
import asyncio
import json
import socket
import struct

from fleet import Fleet, SetupError, StoredHistory, get_elapsed_s, log_step, run_scenario
from traffic_meter import use_tmpfs

HELLO_FRAME, ADMIN_REQUEST_FRAME, ADMIN_REPLY_FRAME = 1, 4, 5
PROTOCOL_VERSION = 3
SET_IMPAIRMENTS = 5
SENDER, RECEIVER = 1, 0


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--delay-ms", type=int, default=100)
    parser.add_argument("--congestion-s", type=float, default=6)
    parser.add_argument(
        "--duration-s", type=float, default=15, help="of the load after the failure"
    )


def create_fleet(arguments: argparse.Namespace) -> Fleet:
    use_tmpfs()
    fleet = Fleet(range(8))
    path = fleet.directory / "cluster.toml"
    path.write_text(path.read_text() + "[shaping]\nenabled = true\n")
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


async def check_failover(
    fleet: Fleet, history: StoredHistory, arguments: argparse.Namespace
) -> list[str]:
    pairs = [(sender, RECEIVER) for sender in range(1, 5)]
    tasks = []

    async def offer_load(duration_s: float) -> None:
        for _ in range(int(10 * duration_s)):
            tasks.append(asyncio.create_task(history.run_coflow(RECEIVER, pairs, 1)))
            await asyncio.sleep(0.1)

    await fleet.start_hosts(fleet.hosts)
    if await fleet.wait_for_repair(30) or await history.probe_hosts(fleet.hosts, "before"):
        raise SetupError("the cluster is not healthy before the fault")
    if not arguments.control:
        set_impairments(fleet, SENDER, delay_us=arguments.delay_ms * 1000, loss=0.1)
    await offer_load(arguments.congestion_s)
    source, destination = fleet.get_address(SENDER), fleet.get_address(RECEIVER)
    fleet.set_drop_matches(
        [f"ip src {source} match ip dst {destination} match ip sport 18000 0xffff"]
    )
    set_impairments(fleet, SENDER)
    failure_s = get_elapsed_s()
    log_step("the path has failed")
    await offer_load(arguments.duration_s)
    await asyncio.gather(*tasks)
    history.print_timeline(5)
    outcomes = [record.outcome for record in history.records if record.start_s > failure_s + 5]
    missed_count = len(outcomes) - outcomes.count("complete")
    if missed_count == 0:
        return []
    return [f"{missed_count} of {len(outcomes)} coflows missed, over 5 s after the path's failure"]


run_scenario(create_fleet, check_failover, __doc__, add_arguments)
