#!/usr/bin/python3
"""`coflow drain --rack` ends under load, and the rack is removed. Then a second rack loses its disks.

No coflow among the other hosts may fail during the drain, and every acknowledged flow must be readable.
"""

import argparse
import asyncio
import signal

from fleet import Fleet, SetupError, StoredHistory, get_elapsed_s, log_step, run_scenario

HOST_COUNT = 48
RACK_SIZE = 8


async def check_rack_drain(
    fleet: Fleet, history: StoredHistory, arguments: argparse.Namespace
) -> list[str]:
    rack = fleet.list_rack_hosts(2)
    others = [host for host in fleet.hosts if host not in rack]
    await fleet.start_hosts(fleet.hosts)
    await fleet.wait_for_repair(60)
    for _ in range(5):
        if await history.probe_hosts(others, "before", senders=rack, timeout_s=20, is_held=True):
            raise SetupError("a coflow failed before the drain")
    load = asyncio.create_task(history.run_load(50, 15, lambda: others))
    await asyncio.sleep(2)
    start_s = get_elapsed_s()
    drain = await fleet.run_cli(0, "drain", "--rack", "rack2", "--timeout", "100s")
    log_step(f"the drain took {get_elapsed_s() - start_s:.1f} s:\n{drain.stdout}{drain.stderr}")
    if drain.returncode != 0:
        return [f"coflow drain exited with {drain.returncode}"]
    await fleet.stop_hosts(rack, signal.SIGTERM)
    fleet.erase_disks(rack)
    fleet.hosts, fleet.removed_hosts = others, rack
    fleet.reload_hosts()
    await load
    failure_count = sum(record.outcome != "complete" for record in history.records)
    problems = [f"{failure_count} coflows failed"] if failure_count else []

    if not arguments.control:
        lost_rack = fleet.list_rack_hosts(3)
        await fleet.stop_hosts(lost_rack)
        fleet.erase_disks(lost_rack)
        await fleet.start_hosts(lost_rack)
    if unreadable := await history.verify_history():
        problems.append(f"{len(unreadable)} acknowledged holdings are unreadable")
    return problems


run_scenario(
    lambda arguments: Fleet(range(HOST_COUNT), lambda host: host // RACK_SIZE),
    check_rack_drain,
    __doc__,
)
