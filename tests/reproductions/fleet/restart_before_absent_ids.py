#!/usr/bin/python3
"""Host 15 of 16 restarts while thousands of further ids are listed, which have never started.

Its voters are running, so it must serve its flows within 5 s, and within 10 s after it has restarted
again with an empty disk. --control lists no further id.
"""

import argparse
import asyncio
import signal
import time

from fleet import Fleet, SetupError, StoredHistory, log_step, run_scenario

HOST = 15


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--listed-host-count", type=int, default=10_000)


async def check_restart(
    fleet: Fleet, history: StoredHistory, arguments: argparse.Namespace
) -> list[str]:
    await fleet.start_hosts(fleet.hosts)
    await fleet.wait_for_repair(60)
    if await history.probe_hosts(fleet.hosts, "before", is_held=True, timeout_s=10):
        raise SetupError("a coflow failed before the fault")
    if not arguments.control:
        fleet.hosts = list(range(arguments.listed_host_count))
    fleet.reload_hosts()
    await asyncio.sleep(5)
    holding = next(holding for holding in history.held if holding.receiver == HOST)
    problems = []
    for erased_hosts, limit_s in (([], 5), ([HOST], 10)):
        await fleet.stop_hosts([HOST], signal.SIGTERM)
        fleet.erase_disks(erased_hosts)
        await fleet.start_hosts([HOST])
        start_time = time.monotonic()
        while (error := await history.read_flows(holding)) and time.monotonic() < start_time + 60:
            await asyncio.sleep(0.1)
        elapsed_s = time.monotonic() - start_time
        text = f"with erased disks {erased_hosts}, Read gave {error or 'the flows'} after {elapsed_s:.1f} s"
        log_step(text)
        problems += [text] if elapsed_s >= limit_s else []
    return problems


run_scenario(lambda _: Fleet(range(HOST + 1)), check_restart, __doc__, add_arguments)
