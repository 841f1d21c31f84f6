#!/usr/bin/python3
"""One rack loses its disks at once. Every acknowledged flow must still be readable.

With --labels=late, the cluster gets its labels by a reload after the flows are stored, while further
coflows run, of which none may fail. With --labels=none, only --senders=remote can hold.
"""

import argparse
import asyncio
import json
import random

from fleet import REPAIR_GAUGES, Fleet, SetupError, StoredHistory, log_step, run_scenario

HOST_COUNT = 64
RACK_COUNT = 8
FAILED_RACK = 2


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--layout", choices=["interleaved", "consecutive"], default="interleaved")
    parser.add_argument("--senders", choices=["local", "remote"], default="local")
    parser.add_argument("--labels", choices=["early", "late", "none"], default="early")


def create_fleet(arguments: argparse.Namespace) -> Fleet:
    def get_rack(host: int) -> int:
        is_interleaved = arguments.layout == "interleaved"
        return host % RACK_COUNT if is_interleaved else host * RACK_COUNT // HOST_COUNT

    return Fleet(range(HOST_COUNT), get_rack, has_labels=arguments.labels == "early")


async def add_labels(fleet: Fleet, history: StoredHistory) -> list[str]:
    first_index = len(history.records)
    load = asyncio.create_task(history.run_load(50, 20, lambda: fleet.hosts))
    await asyncio.sleep(2)
    fleet.has_labels = True
    fleet.reload_hosts()
    log_step("reloaded the cluster file with labels")
    await asyncio.sleep(0.5)
    gauges = await fleet.wait_for_repair(40, (*REPAIR_GAUGES, "rack_exposed_flows"))
    await load
    failure_count = sum(record.outcome != "complete" for record in history.records[first_index:])
    log_step(f"{failure_count} of {len(history.records) - first_index} coflows failed meanwhile")
    problems = [f"{failure_count} coflows failed during the move"] if failure_count else []
    return problems + ([f"the data has not moved: {gauges}"] if gauges else [])


async def check_doctor(fleet: Fleet) -> list[str]:
    findings = json.loads((await fleet.run_cli(0, "doctor", "--json")).stdout)["findings"]
    racks = [finding for finding in findings if finding["check"] == "racks"]
    log_step(f"coflow doctor: {racks}")
    return [] if [finding["severity"] for finding in racks] == ["ok"] else [f"doctor: {racks}"]


async def check_rack_disks(
    fleet: Fleet, history: StoredHistory, arguments: argparse.Namespace
) -> list[str]:
    rack = fleet.list_rack_hosts(FAILED_RACK)
    others = [host for host in fleet.hosts if host not in rack]
    await fleet.start_hosts(fleet.hosts)
    await asyncio.sleep(3)
    await history.probe_hosts(fleet.hosts, "warm-up", timeout_s=10)
    candidates = rack if arguments.senders == "local" else others
    for receiver in rack:
        senders = random.sample([host for host in candidates if host != receiver], 4)
        pairs = [(sender, receiver) for sender in senders]
        if await history.run_coflow(random.choice(others), pairs, 10, is_held=True) != "complete":
            raise SetupError("a coflow failed before the fault")
    await asyncio.sleep(5)
    problems = await add_labels(fleet, history) if arguments.labels == "late" else []
    problems += await check_doctor(fleet)

    if not arguments.control:
        await fleet.stop_hosts(rack)
        fleet.erase_disks(rack)
        log_step(f"killed {rack} and erased their disks")
        await asyncio.sleep(20)
        await fleet.start_hosts(rack)
    await fleet.wait_for_repair(40)
    await history.verify_history()
    await asyncio.sleep(20)
    if unreadable := await history.verify_history():
        problems.append(f"{len(unreadable)} acknowledged holdings are unreadable")
    await history.probe_hosts(fleet.hosts, "after the rack's return", timeout_s=10)
    return problems


run_scenario(create_fleet, check_rack_disks, __doc__, add_arguments)
