#!/usr/bin/python3
"""K1900 (Z1): copies that had no other rack must move once one responds.

Twelve hosts are in four racks. Host 0 has acknowledged flows whose second copies are on host 3. The
rack of host 3 is cut off for 15 s, and host 0 fails with its disk at the start of that. 45 s after the
heal, that rack loses its disks. Host 0 then returns, and reads its flows. --control omits the partition.
"""

import argparse
import asyncio

from fleet import REPAIR_GAUGES, Fleet, SetupError, StoredHistory, log_step, run_scenario

HOST_COUNT = 12
HOSTS_PER_RACK = 3
RECEIVER, HOLDER = 0, 3
PARTITION_S = 15
REPAIR_TIMEOUT_S = 45


def create_fleet(_: argparse.Namespace) -> Fleet:
    return Fleet(range(HOST_COUNT), lambda host: host // HOSTS_PER_RACK)


async def check_mirror(
    fleet: Fleet, history: StoredHistory, arguments: argparse.Namespace
) -> list[str]:
    await fleet.start_hosts(fleet.hosts)
    if await fleet.wait_for_repair(30):
        raise SetupError("the cluster did not start")
    for _ in range(5):
        if await history.run_coflow(RECEIVER, [(HOLDER, RECEIVER)], is_held=True) != "complete":
            raise SetupError("a coflow did not complete")
    await asyncio.sleep(3)
    rack_hosts = fleet.list_rack_hosts(fleet.get_rack(HOLDER))
    if not arguments.control:
        fleet.set_drop_matches(
            f"ip src {fleet.get_address(source)}/32 match ip dst {fleet.get_address(target)}/32"
            for source in fleet.hosts
            for target in fleet.hosts
            if (source in rack_hosts) != (target in rack_hosts)
        )
    await fleet.stop_hosts([RECEIVER])
    fleet.erase_disks([RECEIVER])
    await asyncio.sleep(PARTITION_S)
    if not arguments.control:
        fleet.set_drop_matches([])
    await asyncio.sleep(REPAIR_TIMEOUT_S)
    gauges = await fleet.get_repair_gauges([*REPAIR_GAUGES, "rack_exposed_flows", "held_copies"])
    log_step(f"{REPAIR_TIMEOUT_S} s after the heal: {gauges}")

    await fleet.stop_hosts(rack_hosts)
    fleet.erase_disks(rack_hosts)
    await fleet.start_hosts(rack_hosts)
    await fleet.wait_for_repair(30)
    await fleet.start_hosts([RECEIVER])
    await fleet.wait_for_repair(30)
    failures = await history.verify_history()
    return [f"{len(failures)} of 5 coflows are unreadable: {failures[0][1]}"] if failures else []


run_scenario(create_fleet, check_mirror, __doc__)
