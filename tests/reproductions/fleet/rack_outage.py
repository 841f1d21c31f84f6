#!/usr/bin/python3
"""A quarter of 64 hosts lose power. All others must complete coflows within host_loss_timeout.

  consecutive   One rack of 16 consecutive ids fails.
  interleaved   Consecutive ids are in different racks, and one zone of 4 of the 16 racks fails.

With --no-labels, the voters are as good as random ones, of which about 5% lose their majority. Those
hosts must name the remedy, and hold after `coflow recover`. --control stops no host.
"""

import argparse
import asyncio
import time

from fleet import Fleet, SetupError, StoredHistory, log_step, run_scenario

HOST_COUNT = 64
MAX_UNLABELLED_RECOVERY_COUNT = 7  # Random voters need more in 1% of all draws.


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--layout", choices=["consecutive", "interleaved"], default="consecutive")
    parser.add_argument("--no-labels", action="store_true")


def get_failure_domain(layout: str, host: int) -> int:
    return host // 16 if layout == "consecutive" else host % 16 // 4


def create_fleet(arguments: argparse.Namespace) -> Fleet:
    def get_domain(host: int) -> int:
        return get_failure_domain(arguments.layout, host)

    has_labels = not arguments.no_labels
    if arguments.layout == "consecutive":
        return Fleet(range(HOST_COUNT), get_domain, has_labels=has_labels)
    return Fleet(range(HOST_COUNT), lambda host: host % 16, get_domain, has_labels)


async def check_rack_outage(
    fleet: Fleet, history: StoredHistory, arguments: argparse.Namespace
) -> list[str]:
    down_hosts = [host for host in fleet.hosts if get_failure_domain(arguments.layout, host) == 1]
    survivors = [host for host in fleet.hosts if host not in down_hosts]
    await fleet.start_hosts(fleet.hosts)
    await fleet.wait_for_repair(60)
    if await history.probe_hosts(fleet.hosts, "before the outage", is_held=True, timeout_s=10):
        raise SetupError("a coflow failed before the fault")
    down_hosts = [] if arguments.control else down_hosts
    await fleet.stop_hosts(down_hosts)
    log_step(f"killed {down_hosts}")
    end_time = time.monotonic() + 30
    while time.monotonic() < end_time:
        await history.probe_hosts(survivors, "outage")
        await asyncio.sleep(3)

    problems = []
    if arguments.no_labels:
        recovered_hosts = await fleet.recover_hosts("--assume-current")
        if len(recovered_hosts) > MAX_UNLABELLED_RECOVERY_COUNT:
            problems.append(f"hosts {recovered_hosts} needed `coflow recover`")
    if failed_hosts := await history.probe_hosts(survivors, "after host_loss_timeout", timeout_s=5):
        problems.append(f"hosts {failed_hosts} complete no coflow")
    pairs = [(survivors[0], receiver) for receiver in survivors]
    if (outcome := await history.run_coflow(survivors[0], pairs, timeout_s=15)) != "complete":
        problems.append(f"a shuffle to all survivors is {outcome}")
    if unreadable := await history.verify_history():
        problems.append(f"{len(unreadable)} holdings are unreadable during the outage")

    await fleet.start_hosts(down_hosts)
    await fleet.wait_for_repair(40)
    if failed_hosts := await history.probe_hosts(fleet.hosts, "after the outage", timeout_s=10):
        problems.append(f"hosts {failed_hosts} complete no coflow after the outage")
    if unreadable := await history.verify_history():
        problems.append(f"{len(unreadable)} holdings are unreadable after the outage")
    return problems


run_scenario(create_fleet, check_rack_outage, __doc__, add_arguments)
