#!/usr/bin/python3
"""B14, S17: after a short partition, a sender with many receivers stays idle for seconds (K1970).

Trigger: host 1 of 60 is cut off for 1.5 s. Meanwhile it starts to send 300 KB to each other host, as
one stored coflow with a timeout of 3 s. That leaves 1.5 s after the heal, for work of about 0.3 s. All of
five such coflows must complete within 1.3 s of the heal: that work, and the documented 1 s.

--control has no partition.
"""

import argparse
import asyncio

from fleet import Fleet, SetupError, StoredHistory, get_elapsed_s, log_step, run_scenario
from traffic_meter import list_machine_matches, use_tmpfs

SENDER = 1
TRIAL_COUNT = 5
MAX_DELAY_S = 1.3


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--hosts", type=int, default=60)
    parser.add_argument("--partition-s", type=float, default=1.5)
    parser.add_argument("--timeout-s", type=float, default=3)


def create_fleet(arguments: argparse.Namespace) -> Fleet:
    use_tmpfs()
    return Fleet(range(arguments.hosts))


async def check_resumption(
    fleet: Fleet, history: StoredHistory, arguments: argparse.Namespace
) -> list[str]:
    await fleet.start_hosts(fleet.hosts)
    pairs = [(SENDER, receiver) for receiver in fleet.hosts if receiver != SENDER]
    if await fleet.wait_for_repair(60) or await history.run_coflow(0, pairs, 10) != "complete":
        raise SetupError("the cluster is not healthy before the fault")
    failed_count = 0
    for _ in range(TRIAL_COUNT):
        await asyncio.sleep(3)
        if not arguments.control:
            fleet.set_drop_matches(list_machine_matches([fleet.get_address(SENDER)]))
        task = asyncio.create_task(history.run_coflow(0, pairs, arguments.timeout_s, size=300_000))
        if not arguments.control:
            await asyncio.sleep(arguments.partition_s)
            fleet.set_drop_matches([])
        heal_s = get_elapsed_s()
        outcome = await task
        delay_s = history.records[-1].end_s - heal_s
        log_step(f"{outcome}; its calls ended {delay_s:.2f} s later")
        failed_count += outcome != "complete" or delay_s > MAX_DELAY_S
    if failed_count == 0:
        return []
    return [f"{failed_count} of {TRIAL_COUNT} coflows missed or took over {MAX_DELAY_S} s more"]


run_scenario(create_fleet, check_resumption, __doc__, add_arguments)
