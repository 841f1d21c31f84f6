#!/usr/bin/python3
"""A release that has returned survives old and empty disks.

Most voters of host 0 are down or partitioned. The operator recovers host 0, whose job then releases
a flow. Host 0 loses its disk, and the old voters return without knowing of the recovery. The Read
must fail with a remedy, and must not deliver the flow after that remedy either. The hosts that know
of the recovery are by then:

  down      of five hosts. The old voters are missing from the cluster file, and `recover` must
            refuse until that has a recovery_id. With nine hosts it must need none
  removed   of nine hosts, from the cluster file
  emptied   of nine hosts

By default, all six cases run. --control keeps those hosts running with their disks.
"""

import argparse
import itertools

import support
from recovery_support import (
    check_released_flow,
    create_case_cluster,
    partition_hosts,
    recover_host,
    store_flow,
)

ORDERS = ("down", "removed", "emptied")
FAULTS = ("stopped", "partitioned")


async def run_case(cluster: support.Cluster, order: str, fault: str, is_control: bool) -> list[str]:
    host_count, old_voter_count = (5, 3) if order == "down" else (9, 4)
    await cluster.start_cluster(host_count)
    old_voters = (await cluster.get_voters(0))[:old_voter_count]
    others = [host for host in cluster.hosts[1:] if host not in old_voters]
    coflow = await store_flow(cluster, old_voters[0])
    partition_hosts(cluster, old_voters)
    for host in old_voters if fault == "stopped" else []:
        await cluster.stop_node(host)
    needs_recovery_id = await recover_host(
        cluster, omitted_hosts=old_voters if order == "down" else []
    )
    if needs_recovery_id != (order == "down"):
        return [f"{order}, {fault}: recover needs a recovery_id: {needs_recovery_id}"]
    support.require("error" not in await coflow.start_call(0, "release"), "release failed")

    await cluster.stop_node(0)
    cluster.replace_disk(0)
    is_removed = order == "removed" and not is_control
    cluster.write_cluster_file(
        omitted_hosts=others if is_removed else [], removed_host_ids=others if is_removed else []
    )
    for host in others:
        await cluster.stop_node(host)
    for host in others if is_control or order == "emptied" else []:
        if not is_control:
            cluster.replace_disk(host)
        await cluster.start_node(host)
    partition_hosts(cluster, [])
    for host in (old_voters if fault == "stopped" else []) + [0]:
        await cluster.start_node(host)
    return await check_released_flow(cluster, coflow, f"{order}, {fault}")


async def run_scenario(cluster: support.Cluster, options: argparse.Namespace) -> list[str]:
    violations = []
    for order, fault in itertools.product(options.orders, options.faults):
        async with create_case_cluster(cluster, options, f"{order}-{fault}") as case_cluster:
            violations += await run_case(case_cluster, order, fault, options.control)
    return violations


parser = support.create_parser(__doc__)
parser.add_argument("--orders", nargs="+", choices=ORDERS, default=ORDERS)
parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
support.run_scenario(run_scenario, parser)
