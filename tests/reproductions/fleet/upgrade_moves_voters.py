#!/usr/bin/python3
"""24 hosts are upgraded from 0.6.0 one at a time, and two lose their disks on the way.

Every flow must stay readable. A set must stay on the next ids while one of those runs 0.6.0, and all
must have left them after the upgrade. --control loses no disk.
"""

import argparse
import json
import signal
from pathlib import Path

from fleet import Fleet, SetupError, StoredHistory, run_scenario

HOST_COUNT = 24
ERASED_HOSTS = {12: 1, 20: 16}  # By the host after whose upgrade they lose their disks.


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--latest-build-directory", type=Path, required=True, help="of 0.6.0")


async def has_next_ids(fleet: Fleet, host: int) -> bool:
    history = json.loads((await fleet.run_cli(host, "metrics", "--json")).stdout)["history"]
    next_ids = [(host + offset) % HOST_COUNT for offset in range(1, 8)]
    return history["witnesses"] + history["spares"] == next_ids


async def check_upgrade(
    fleet: Fleet, history: StoredHistory, arguments: argparse.Namespace
) -> list[str]:
    await fleet.start_hosts(fleet.hosts, arguments.latest_build_directory.resolve())
    await fleet.wait_for_repair(60)
    if await history.probe_hosts(fleet.hosts, "on 0.6.0", is_held=True, timeout_s=10):
        raise SetupError("a coflow failed before the upgrade")
    problems = []
    for host in fleet.hosts:
        await fleet.stop_hosts([host], signal.SIGTERM)
        await fleet.start_hosts([host])
        await fleet.wait_for_repair(60)
        if host + 1 < HOST_COUNT and not await has_next_ids(fleet, host):
            problems.append(f"the set of host {host} has left hosts of 0.6.0")
        if host in ERASED_HOSTS and not arguments.control:
            await fleet.stop_hosts([ERASED_HOSTS[host]])
            fleet.erase_disks([ERASED_HOSTS[host]])
            await fleet.start_hosts([ERASED_HOSTS[host]])
            await fleet.wait_for_repair(60)
        if failed_hosts := await history.probe_hosts(fleet.hosts, f"host {host}", timeout_s=10):
            problems.append(f"hosts {failed_hosts} failed after the upgrade of host {host}")
    await fleet.wait_for_repair(60)
    if hosts := [host for host in fleet.hosts if await has_next_ids(fleet, host)]:
        problems.append(f"the sets of hosts {hosts} have not moved")
    if unreadable := await history.verify_history():
        problems.append(f"{len(unreadable)} acknowledged holdings are unreadable")
    return problems


run_scenario(lambda _: Fleet(range(HOST_COUNT)), check_upgrade, __doc__, add_arguments)
