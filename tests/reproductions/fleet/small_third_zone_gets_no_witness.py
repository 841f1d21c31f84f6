#!/usr/bin/python3
"""K1903 (Z3, Z4): while one of three zones is down, the hosts of the other two complete coflows.

Zones 0 and 1 have 191 hosts each, and zone 2 has two, as a tie-breaker. All hosts of zone 1 are killed.
35 s later, hosts of zone 0 lead and receive coflows from their own zone, and read earlier flows.
With --control, zone 2 has 20 hosts.
"""

import argparse
import asyncio
import json

from fleet import Fleet, SetupError, StoredHistory, log_step, run_scenario

HOST_COUNT = 384
PROBED_HOST_COUNT = 8
OUTAGE_S = 35
LOST_ZONE = 1


def create_fleet(arguments: argparse.Namespace) -> Fleet:
    third_zone_size = 20 if arguments.control else 2
    return Fleet(range(HOST_COUNT), None, lambda host: 2 if host < third_zone_size else host % 2)


async def count_witnesses_in_lost_zone(fleet: Fleet, host: int) -> int:
    history = json.loads((await fleet.run_cli(host, "metrics", "--json")).stdout)["history"]
    return sum(fleet.get_zone(witness) == LOST_ZONE for witness in history["witnesses"])


async def check_zone_loss(
    fleet: Fleet, history: StoredHistory, arguments: argparse.Namespace
) -> list[str]:
    await fleet.start_hosts(fleet.hosts)
    if await fleet.wait_for_repair(240):
        raise SetupError("the cluster did not start")
    hosts = [host for host in fleet.hosts if fleet.get_zone(host) == 0]
    counts = {host: await count_witnesses_in_lost_zone(fleet, host) for host in hosts}
    exposed_count = sum(count > 1 for count in counts.values())
    log_step(f"{exposed_count} of {len(hosts)} hosts of zone 0 have two witnesses in zone 1")
    probed_hosts = sorted(hosts, key=counts.get, reverse=True)[:PROBED_HOST_COUNT]
    if await history.probe_hosts(probed_hosts, "before", timeout_s=20, is_held=True):
        raise SetupError("a coflow did not complete before the outage")
    await fleet.stop_hosts(host for host in fleet.hosts if fleet.get_zone(host) == LOST_ZONE)
    await asyncio.sleep(OUTAGE_S)
    unreadable = await history.verify_history()
    failed_hosts = await history.probe_hosts(probed_hosts, "during the outage", timeout_s=5)
    problems = [f"hosts {failed_hosts} complete no coflow"] if failed_hosts else []
    return problems + [f"Read on host {item.receiver}: {error}" for item, error in unreadable[:1]]


run_scenario(create_fleet, check_zone_loss, __doc__)
