#!/usr/bin/python3
"""R2, O10: after any number of rolling reboots, each flow has exactly two copies.

12 hosts of 0.7.0 in 4 racks each keep unreleased flows of 30% of `storage_quota_bytes`. Each rack
in turn is stopped for 10 s, and starts with the build under test. That is repeated --rounds times.
Within 60 s of the last start each flow must have one second copy, and new coflows must complete.
Every flow must then survive the loss of one rack's disks.

--control starts each rack again at once.
"""

import argparse
import asyncio
import signal
import time
from pathlib import Path

from fleet import Fleet, SetupError, StoredHistory, log_step, run_scenario
from traffic_meter import use_tmpfs

HOST_COUNT = 12
RACK_COUNT = 4
QUOTA_BYTES = 10_000_000
FLOWS_PER_HOST = 4 * (HOST_COUNT - 1)
CONVERGENCE_TIMEOUT_S = 60


class FleetWithQuota(Fleet):
    def write_cluster_file(self) -> None:
        super().write_cluster_file()
        path = self.directory / "cluster.toml"
        path.write_text(f"storage_quota_bytes = {QUOTA_BYTES}\n{path.read_text()}")


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--rounds", type=int, default=2, help="reboots of each rack")
    parser.add_argument(
        "--released-build-directory", type=Path, default="build-release-0.7.0/build"
    )


def create_fleet(_: argparse.Namespace) -> Fleet:
    use_tmpfs()
    return FleetWithQuota(range(HOST_COUNT), lambda host: host % RACK_COUNT)


async def count_surplus_copies(fleet: Fleet) -> int:
    all_metrics = (await fleet.get_all_metrics()).values()
    return sum(metrics["held_copies"] for metrics in all_metrics) - HOST_COUNT * FLOWS_PER_HOST


async def check_reboots(
    fleet: Fleet, history: StoredHistory, arguments: argparse.Namespace
) -> list[str]:
    await fleet.start_hosts(fleet.hosts, arguments.released_build_directory.resolve())
    for host in fleet.hosts:
        pairs = [(sender, host) for sender in fleet.hosts if sender != host] * 4
        size = QUOTA_BYTES * 30 // 100 // FLOWS_PER_HOST
        if await history.run_coflow(host, pairs, 60, size, is_held=True) != "complete":
            raise SetupError(f"the coflow of host {host} failed before the reboots")

    for index in range(arguments.rounds * RACK_COUNT):
        await asyncio.sleep(3)
        log_step(f"before reboot {index + 1}: {await count_surplus_copies(fleet)} surplus copies")
        hosts = fleet.list_rack_hosts(index % RACK_COUNT)
        await fleet.stop_hosts(hosts, signal.SIGTERM)
        await asyncio.sleep(0 if arguments.control else 10)
        await fleet.start_hosts(hosts)
    start_time = time.monotonic()
    while (gauges := await fleet.get_repair_gauges()) or await count_surplus_copies(fleet) != 0:
        if time.monotonic() > start_time + CONVERGENCE_TIMEOUT_S:
            return [f"{await count_surplus_copies(fleet)} surplus copies remain; gauges: {gauges}"]
        await asyncio.sleep(0.5)
    log_step(f"two copies of each flow {time.monotonic() - start_time:.1f} s after the last start")

    problems = []
    size = QUOTA_BYTES * 2 // 100
    if failed_hosts := await history.probe_hosts(fleet.hosts, "after", timeout_s=5, size=size):
        problems.append(f"{len(failed_hosts)} of {HOST_COUNT} new coflows fail")
    hosts = fleet.list_rack_hosts(0)
    await fleet.stop_hosts(hosts)
    fleet.erase_disks(hosts)
    await fleet.start_hosts(hosts)
    await fleet.wait_for_repair(30)
    if unreadable := await history.verify_history():
        problems.append(f"{len(unreadable)} acknowledged holdings are unreadable")
    return problems


run_scenario(create_fleet, check_reboots, __doc__, add_options)
