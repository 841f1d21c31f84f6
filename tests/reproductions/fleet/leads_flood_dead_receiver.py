#!/usr/bin/python3
"""B11: the lead of a cancelled or late coflow pings a dead receiver 33 times a second (K1973).

Trigger: host 1 of 40 is killed. Each other host opens one coflow to it with a timeout of an hour,
and cancels it. 15 s later, host 1 must be offered at most 500 packets a second.

--finish-late instead lets coflows with `finish_late` and a timeout of 0.5 s miss.
--control neither cancels the coflows nor lets them miss.
"""

import argparse
import asyncio

from fleet import Fleet, SetupError, StoredHistory, coflow, log_step, run_scenario
from traffic_meter import PacketRateLimit, use_tmpfs

RECEIVER = 1
MAX_PACKETS_PER_S = 500


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--hosts", type=int, default=40)
    parser.add_argument("--finish-late", action="store_true")


def create_fleet(arguments: argparse.Namespace) -> Fleet:
    use_tmpfs()
    return Fleet(range(arguments.hosts))


async def check_packet_rate(
    fleet: Fleet, history: StoredHistory, arguments: argparse.Namespace
) -> list[str]:
    link = PacketRateLimit([f"ip dst {fleet.get_address(RECEIVER)}"])
    await fleet.start_hosts(fleet.hosts)
    if await fleet.wait_for_repair(60) or await history.probe_hosts(fleet.hosts, "before"):
        raise SetupError("the cluster is not healthy before the fault")
    await fleet.stop_hosts([RECEIVER])
    timeout_s = 0.5 if arguments.finish_late and not arguments.control else 3600
    sends = []
    for lead in fleet.daemons:
        client = await fleet.get_client(lead)
        flows = [coflow.ExpectedFlow(0, RECEIVER, lead)]
        spec = client.create_spec(
            1000 + lead, flows, timeout=timeout_s, finish_late=arguments.finish_late
        )
        await client.open(spec, flows)
        sends.append(client.send(spec, 0, bytes(1000), RECEIVER))
        if not arguments.finish_late and not arguments.control:
            await client.cancel(spec)
    await asyncio.sleep(15)
    initial_count = link.get_counters()[0]
    await asyncio.sleep(5)
    packet_rate = (link.get_counters()[0] - initial_count) / 5
    text = f"the dead receiver is offered {packet_rate:.0f} packets/s"
    log_step(text)
    return [text] if packet_rate > MAX_PACKETS_PER_S else []


run_scenario(create_fleet, check_packet_rate, __doc__, add_arguments)
