#!/usr/bin/python3
"""One of three racks is lost for good, four other hosts restart, and the rack is declared removed.

An unrelated host is down meanwhile. Within 40 s of the declaration, every running host must complete
coflows and serve its acknowledged flows. The operator runs `coflow recover --assume-current` wherever
an error asks for it. --control keeps the unrelated host running, and then no host may need that if
the racks have labels.
"""

import argparse
import asyncio
import signal
import time

from fleet import Fleet, SetupError, StoredHistory, log_step, run_scenario

HOST_COUNT = 48
LOST_RACK = 1


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--layout", choices=["consecutive", "interleaved"], default="consecutive")
    parser.add_argument("--no-labels", action="store_true")


def create_fleet(arguments: argparse.Namespace) -> Fleet:
    def get_rack(host: int) -> int:
        return host // 16 if arguments.layout == "consecutive" else host % 3

    return Fleet(range(HOST_COUNT), get_rack, has_labels=not arguments.no_labels)


async def check_rack_removed(
    fleet: Fleet, history: StoredHistory, arguments: argparse.Namespace
) -> list[str]:
    rack = fleet.list_rack_hosts(LOST_RACK)
    restarted_hosts = fleet.list_rack_hosts(0)[-4:]
    unrelated_hosts = [] if arguments.control else [fleet.list_rack_hosts(2)[10]]
    await fleet.start_hosts(fleet.hosts)
    await fleet.wait_for_repair(60)
    if await history.probe_hosts(fleet.hosts, "before the outage", is_held=True, timeout_s=10):
        raise SetupError("a coflow failed before the fault")
    await fleet.stop_hosts(rack + unrelated_hosts)
    log_step(f"killed {rack + unrelated_hosts}")
    await asyncio.sleep(15)
    await fleet.stop_hosts(restarted_hosts, signal.SIGTERM)
    await fleet.start_hosts(restarted_hosts)
    await asyncio.sleep(3)
    fleet.hosts, fleet.removed_hosts = [host for host in fleet.hosts if host not in rack], rack
    fleet.reload_hosts()
    log_step(f"restarted {restarted_hosts}, then declared the rack removed")

    end_time, recovered_hosts = time.monotonic() + 40, []
    while True:
        recovered_hosts += await fleet.recover_hosts("--assume-current")
        failed_hosts = await history.probe_hosts(list(fleet.daemons), "declared", timeout_s=10)
        if not failed_hosts or time.monotonic() > end_time:
            break
    problems = [f"hosts {failed_hosts} complete no coflow"] if failed_hosts else []
    if recovered_hosts and arguments.control and fleet.has_labels:
        problems.append(f"hosts {recovered_hosts} needed `coflow recover`")
    if unreadable := await history.verify_history():
        problems.append(f"{len(unreadable)} acknowledged holdings are unreadable")
    await fleet.start_hosts(unrelated_hosts)
    await history.probe_hosts(fleet.hosts, f"after the return of {unrelated_hosts}", timeout_s=10)
    await history.verify_history()
    return problems


run_scenario(create_fleet, check_rack_removed, __doc__, add_arguments)
