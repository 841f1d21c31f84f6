#!/usr/bin/python3
"""200 hosts are in 3 zones and 15 racks, and one rack loses its disks under load.

No acknowledged flow may be lost or unreadable, and each must have two copies again within
host_loss_timeout while the rack is still down. Half of the coflows are sent within one rack.
"""

import argparse
import asyncio
import random

from fleet import Fleet, SetupError, StoredHistory, get_elapsed_s, log_step, run_scenario

RACK_COUNT = 15
RACKS_PER_ZONE = 5
FAILED_RACK = 7
HOST_LOSS_TIMEOUT_S = 30


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--hosts", type=int, default=200)
    parser.add_argument("--layout", choices=["interleaved", "consecutive"], default="consecutive")


def create_fleet(arguments: argparse.Namespace) -> Fleet:
    def get_rack(host: int) -> int:
        is_interleaved = arguments.layout == "interleaved"
        return host % RACK_COUNT if is_interleaved else host * RACK_COUNT // arguments.hosts

    return Fleet(range(arguments.hosts), get_rack, lambda host: get_rack(host) // RACKS_PER_ZONE)


async def run_rack_load(fleet: Fleet, history: StoredHistory, duration_s: float) -> None:
    """Every other coflow is in the rack that fails, while that runs."""
    tasks = []
    end_s = get_elapsed_s() + duration_s
    while get_elapsed_s() < end_s:
        await asyncio.sleep(random.expovariate(25))
        rack = random.choice([FAILED_RACK, random.randrange(RACK_COUNT)])
        hosts = [host for host in fleet.list_rack_hosts(rack) if host in fleet.daemons]
        if len(hosts) < 4:
            continue
        receiver, *senders = random.sample(hosts, 4)
        lead = random.choice([receiver, random.choice(list(fleet.daemons))])
        pairs = [(sender, receiver) for sender in senders]
        size = random.choice([4000, 4000, 400_000])
        tasks.append(asyncio.create_task(history.run_coflow(lead, pairs, size=size, is_held=True)))
    await asyncio.gather(*tasks)


async def check_rack_disks(
    fleet: Fleet, history: StoredHistory, arguments: argparse.Namespace
) -> list[str]:
    rack = fleet.list_rack_hosts(FAILED_RACK)
    await fleet.start_hosts(fleet.hosts)
    if await fleet.wait_for_repair(60) or await history.probe_hosts(
        fleet.hosts, "before", timeout_s=20
    ):
        raise SetupError("the cluster did not start")
    loads = asyncio.gather(
        history.run_load(25, 45, lambda: fleet.daemons, hold_share=0.5),
        run_rack_load(fleet, history, 45),
    )
    await asyncio.sleep(15)
    problems = []
    if not arguments.control:
        fault_s = get_elapsed_s()
        await fleet.stop_hosts(rack)
        await asyncio.to_thread(fleet.erase_disks, rack)
        log_step(f"killed {rack} and erased their disks")
        gauges = await fleet.wait_for_repair(90, ["unrepaired_flows", "rack_exposed_flows"])
        repair_s = get_elapsed_s() - fault_s
        log_step(f"two copies in two racks {repair_s:.1f} s after the fault")
        if gauges or repair_s > HOST_LOSS_TIMEOUT_S:
            problems.append(f"the repair took {repair_s:.1f} s: {gauges}")
    await loads
    history.print_timeline(5)
    unreadable = await history.verify_history()
    if not arguments.control:
        await fleet.start_hosts(rack)
        unreadable += await history.verify_history()
    if unreadable:
        problems.append(f"{len(unreadable)} reads of acknowledged holdings failed")
    if gauges := await fleet.wait_for_repair(60):
        problems.append(f"the hosts are not repaired after the rack's return: {gauges}")
    metrics = (await fleet.get_all_metrics()).values()
    names = ("flows_recovered", "copies_rebuilt", "flows_lost", "orphaned_flows")
    totals = {name: sum(values[name] for values in metrics) for name in names}
    log_step(f"totals: {totals}")
    return problems + (["flows_lost is not 0"] if totals["flows_lost"] else [])


run_scenario(create_fleet, check_rack_disks, __doc__, add_arguments)
