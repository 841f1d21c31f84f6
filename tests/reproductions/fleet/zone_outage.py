#!/usr/bin/python3
"""200 hosts are in 3 zones and 15 racks, and one zone is cut off for a minute under load.

Every host of the other two must complete coflows again within 15 s, and go on doing so. After the
heal, every acknowledged flow must be readable.
"""

import argparse
import asyncio
import random

from fleet import Fleet, SetupError, StoredHistory, get_elapsed_s, log_step, run_scenario

RACK_COUNT = 15
RACKS_PER_ZONE = 5
OUTAGE_S = 60
RECOVERY_TIMEOUT_S = 15


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--hosts", type=int, default=200)
    parser.add_argument("--layout", choices=["interleaved", "consecutive"], default="consecutive")


def create_fleet(arguments: argparse.Namespace) -> Fleet:
    def get_rack(host: int) -> int:
        is_interleaved = arguments.layout == "interleaved"
        return host % RACK_COUNT if is_interleaved else host * RACK_COUNT // arguments.hosts

    return Fleet(range(arguments.hosts), get_rack, lambda host: get_rack(host) // RACKS_PER_ZONE)


async def probe_host(
    fleet: Fleet, history: StoredHistory, host: int, senders: list[int], end_s: float
) -> list[tuple[float, bool]]:
    """Returns the end time and the success of each coflow. One of its senders shares the rack."""
    neighbors = [other for other in fleet.list_rack_hosts(fleet.get_rack(host)) if other != host]
    results = []
    await asyncio.sleep(random.uniform(0, 2))
    while get_elapsed_s() < end_s:
        pairs = [(random.choice(neighbors), host), (random.choice(senders), host)]
        is_held = random.random() < 0.2
        is_complete = await history.run_coflow(host, pairs, is_held=is_held) == "complete"
        results.append((get_elapsed_s(), is_complete))
        await asyncio.sleep(random.uniform(2, 6) if is_complete else 0)
    return results


async def check_zone_outage(
    fleet: Fleet, history: StoredHistory, arguments: argparse.Namespace
) -> list[str]:
    others = [host for host in fleet.hosts if fleet.get_zone(host) != 1]
    await fleet.start_hosts(fleet.hosts)
    if await fleet.wait_for_repair(60) or await history.probe_hosts(
        fleet.hosts, "before", timeout_s=20, is_held=True
    ):
        raise SetupError("the cluster did not start")
    load = asyncio.create_task(history.run_load(40, 10, lambda: fleet.hosts, hold_share=0.5))
    await asyncio.sleep(8)
    if not arguments.control:
        fleet.set_drop_matches(
            f"ip src 127.{source}.0.0/16 match ip dst 127.{destination}.0.0/16"
            for source, destination in [(10, 11), (12, 11), (11, 10), (11, 12)]
        )
    fault_s = get_elapsed_s()
    log_step("cut off zone1")
    results = await asyncio.gather(
        *(probe_host(fleet, history, host, others, fault_s + OUTAGE_S) for host in others)
    )
    if not arguments.control:
        fleet.set_drop_matches([])
    log_step("healed")
    await load

    # A host has recovered at the end of the first coflow after its last failure.
    recovery_times = {}
    for host, coflows in zip(others, results):
        index = max(
            (index + 1 for index, (_, is_complete) in enumerate(coflows) if not is_complete),
            default=0,
        )
        recovery_times[host] = (
            coflows[index][0] if index < len(coflows) else float("inf")
        ) - fault_s
    failed_count = sum(not all(is_complete for _, is_complete in coflows) for coflows in results)
    log_step(
        f"{failed_count} of {len(others)} hosts had a failure; the last completed coflows again after "
        f"{max(recovery_times.values()):.1f} s"
    )
    history.print_timeline(5)
    late_hosts = [host for host, time_s in recovery_times.items() if time_s > RECOVERY_TIMEOUT_S]
    problems = [f"hosts {late_hosts} failed after {RECOVERY_TIMEOUT_S} s"] if late_hosts else []
    if failed_hosts := await history.probe_hosts(fleet.hosts, "after the heal", timeout_s=20):
        problems.append(f"hosts {failed_hosts} failed after the heal")
    if unreadable := await history.verify_history():
        problems.append(f"{len(unreadable)} acknowledged holdings are unreadable")
    if gauges := await fleet.wait_for_repair(90):
        problems.append(f"the hosts are not repaired: {gauges}")
    return problems


run_scenario(create_fleet, check_zone_outage, __doc__, add_arguments)
