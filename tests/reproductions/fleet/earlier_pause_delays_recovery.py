#!/usr/bin/python3
"""B14, S17: one late Pong delays the recovery from a later, short outage by 1.6 s (K1972).

Trigger: the daemon of host 0 is paused for 0.4 s, while 11 hosts send to it. That coflow completes.
0.1 s later host 0 is cut off for 0.15 s, and meanwhile the same hosts each send it 4 KB, as one
stored coflow with a timeout of 0.5 s. All of 12 such coflows must complete.

--control has the outage without the pause.
"""

import argparse
import asyncio
import signal

from fleet import Fleet, SetupError, StoredHistory, get_elapsed_s, log_step, run_scenario
from traffic_meter import list_machine_matches, use_tmpfs

RECEIVER = 0
TRIAL_COUNT = 12


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--hosts", type=int, default=12)
    parser.add_argument("--pause-s", type=float, default=0.4)
    parser.add_argument("--gap-s", type=float, default=0.1, help="from the pause to the outage")
    parser.add_argument("--outage-s", type=float, default=0.15)


def create_fleet(arguments: argparse.Namespace) -> Fleet:
    use_tmpfs()
    return Fleet(range(arguments.hosts))


async def check_recovery(
    fleet: Fleet, history: StoredHistory, arguments: argparse.Namespace
) -> list[str]:
    await fleet.start_hosts(fleet.hosts)
    pairs = [(sender, RECEIVER) for sender in fleet.hosts if sender != RECEIVER]
    if await fleet.wait_for_repair(60) or await history.run_coflow(1, pairs, 10) != "complete":
        raise SetupError("the cluster is not healthy before the fault")
    failed_count = 0
    for _ in range(TRIAL_COUNT):
        await asyncio.sleep(1)
        if not arguments.control:
            fleet.signal_hosts([RECEIVER], signal.SIGSTOP)
        task = asyncio.create_task(history.run_coflow(1, pairs, 10))
        await asyncio.sleep(arguments.pause_s)
        fleet.signal_hosts([RECEIVER], signal.SIGCONT)
        if await task != "complete":
            raise SetupError("the coflow during the pause did not complete")
        await asyncio.sleep(arguments.gap_s)

        fleet.set_drop_matches(list_machine_matches([fleet.get_address(RECEIVER)]))
        task = asyncio.create_task(history.run_coflow(RECEIVER, pairs, 0.5))
        await asyncio.sleep(arguments.outage_s)
        fleet.set_drop_matches([])
        heal_s = get_elapsed_s()
        outcome = await task
        log_step(f"{outcome}; its calls ended {history.records[-1].end_s - heal_s:.2f} s later")
        failed_count += outcome != "complete"
    if failed_count == 0:
        return []
    return [f"{failed_count} of {TRIAL_COUNT} coflows of 0.5 s missed after a short outage"]


run_scenario(create_fleet, check_recovery, __doc__, add_arguments)
