#!/usr/bin/python3
"""K1904 (S6, Z3): a receiver delivers an acknowledged flow if its lost lead's witnesses have the success.

Nine hosts are in three zones. A receiver in zone 0 has synced its flow. The lead's zone, 2, loses its link
to zone 0. The last flow, to a receiver in zone 1, completes the coflow, and its `Send` succeeds. Zone 2
then loses its link to zone 1 too. The first receiver reads for 60 s. With --control, only the path from
the lead to that receiver fails at first, so all three witnesses get the success.
"""

import argparse
import asyncio
import time

from fleet import Fleet, SetupError, StoredHistory, coflow, log_step, run_scenario

FIRST_RECEIVER, LAST_RECEIVER, SENDER, LEAD = 0, 3, 4, 6
TIMEOUT_S = 6
READ_TIMEOUT_S = 60
PAYLOAD = b"acknowledged"


def create_fleet(_: argparse.Namespace) -> Fleet:
    return Fleet(range(9), lambda host: host, lambda host: host // 3)


def cut_zones(fleet: Fleet, *pairs: tuple[int, int]) -> None:
    fleet.set_drop_matches(
        f"ip src 127.{10 + source}.0.0/16 match ip dst 127.{10 + target}.0.0/16"
        for pair in pairs
        for source, target in (pair, pair[::-1])
    )


async def check_read(
    fleet: Fleet, history: StoredHistory, arguments: argparse.Namespace
) -> list[str]:
    await fleet.start_hosts(fleet.hosts)
    if await fleet.wait_for_repair(30) or await history.probe_hosts(fleet.hosts, "before"):
        raise SetupError("the cluster did not start")
    lead, sender = await fleet.get_client(LEAD), await fleet.get_client(SENDER)
    flows = [coflow.ExpectedFlow(0, FIRST_RECEIVER), coflow.ExpectedFlow(1, LAST_RECEIVER)]
    spec = lead.create_spec(100, flows, timeout=TIMEOUT_S)
    await lead.open(spec, flows)
    first_send = asyncio.ensure_future(sender.send(spec, 0, PAYLOAD, FIRST_RECEIVER))
    await asyncio.sleep(1)
    if arguments.control:
        source, target = fleet.get_address(LEAD), fleet.get_address(FIRST_RECEIVER)
        fleet.set_drop_matches([f"ip src {source}/32 match ip dst {target}/32"])
    else:
        cut_zones(fleet, (2, 0))
    await sender.send(spec, 1, PAYLOAD, LAST_RECEIVER)
    log_step("the Send of the last flow has succeeded")
    await asyncio.sleep(2)
    cut_zones(fleet, (2, 1), (2, 0))

    receiver = await fleet.get_client(FIRST_RECEIVER)
    end_time = time.monotonic() + READ_TIMEOUT_S
    problems = []
    while time.monotonic() < end_time:
        try:
            result = await receiver.read(spec)
        except coflow.CoflowError as error:
            problems = [f"Read after {READ_TIMEOUT_S} s: {type(error).__name__}: {error}"]
            await asyncio.sleep(2)
        else:
            log_step(f"Read has returned the status {result.status}")
            problems = [] if result.flows.get(0) == PAYLOAD else [f"Read returned {result}"]
            break
    log_step(f"repair gauges: {await fleet.get_repair_gauges()}")
    (send_result,) = await asyncio.gather(first_send, return_exceptions=True)
    log_step(f"the first Send has ended with {send_result!r}")
    return problems


run_scenario(create_fleet, check_read, __doc__)
