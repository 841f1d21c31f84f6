#!/usr/bin/python3
"""Four hosts are added while one is down. After `coflow init`, all must complete coflows in 10 s.

The running hosts get the new cluster file by a reload and, without --no-restart, a later restart.
--control keeps every host running, and runs no `coflow init`.
"""

import argparse
import asyncio
import signal
import time

from fleet import Fleet, SetupError, StoredHistory, log_step, run_scenario

DEAD_HOST = 10
NEW_HOSTS = [32, 33, 34, 35]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--no-restart", action="store_true")
    parser.add_argument("--no-labels", action="store_true")


def create_fleet(arguments: argparse.Namespace) -> Fleet:
    return Fleet(range(32), lambda host: host // 4, has_labels=not arguments.no_labels)


async def check_growth(
    fleet: Fleet, history: StoredHistory, arguments: argparse.Namespace
) -> list[str]:
    await fleet.start_hosts(fleet.hosts)
    await fleet.wait_for_repair(60)
    if await history.probe_hosts(fleet.hosts, "before", is_held=True, timeout_s=10):
        raise SetupError("a coflow failed before the fault")
    await fleet.stop_hosts([] if arguments.control else [DEAD_HOST])
    fleet.hosts += NEW_HOSTS
    fleet.reload_hosts()
    await asyncio.sleep(2)
    for host in [] if arguments.no_restart else list(fleet.daemons):
        await fleet.stop_hosts([host], signal.SIGTERM)
        await fleet.start_hosts([host])
    await fleet.start_hosts(NEW_HOSTS)

    start_time = time.monotonic()
    commands = [fleet.run_cli(host, "init") for host in ([] if arguments.control else NEW_HOSTS)]
    problems = [
        f"coflow init: {result.stderr}"
        for result in await asyncio.gather(*commands)
        if result.returncode != 0
    ]
    failed_hosts = await history.probe_hosts(list(fleet.daemons), "grown", timeout_s=10)
    elapsed_s = time.monotonic() - start_time
    log_step(f"the addition took {elapsed_s:.1f} s")
    if failed_hosts or elapsed_s > 10:
        problems.append(f"after {elapsed_s:.1f} s, hosts {failed_hosts} have failed")
    if unreadable := await history.verify_history():
        problems.append(f"{len(unreadable)} acknowledged holdings are unreadable")
    return problems


run_scenario(create_fleet, check_growth, __doc__, add_arguments)
