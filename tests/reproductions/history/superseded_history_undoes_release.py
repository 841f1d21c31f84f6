#!/usr/bin/python3
"""A release that has returned survives old and empty disks.

Most voters of host 0 are down or partitioned. The operator recovers host 0, whose job then releases
a flow. Host 0 loses its disk, and the old voters return without knowing of the recovery. The Read
must fail with a remedy, and must not deliver the flow after that remedy either. The hosts that know
of the recovery are by then:

  down      of five hosts. `recover` must refuse while the old voters are only missing from the
            cluster file. If they are stopped, the operator then lists them in removed_host_ids
  removed   of nine hosts, from the cluster file
  emptied   of nine hosts

By default, all six cases run. --control keeps those hosts running with their disks.
"""

import argparse
import asyncio
import itertools
import time

import support

ORDERS = ("down", "removed", "emptied")
FAULTS = ("stopped", "partitioned")


async def wait_for_startup(cluster: support.Cluster, host: int) -> None:
    end_time = time.monotonic() + 60
    while await cluster.get_history_state(host) in ("down", "starting"):
        support.require(time.monotonic() < end_time, f"host {host} is still starting")
        await asyncio.sleep(0.2)


async def recover_host(cluster: support.Cluster, **settings: list[int]) -> tuple[int, str]:
    cluster.write_cluster_file(**settings)
    await cluster.restart_node(0)
    await wait_for_startup(cluster, 0)
    return await cluster.run_command("recover", host=0)


async def run_case(
    cluster: support.Cluster, order: str, fault: str, is_control: bool, coflow_id: int
) -> list[str]:
    host_count, old_voter_count = (5, 3) if order == "down" else (9, 4)
    cluster.set_link_faults("dropped", [])
    await cluster.start_cluster(host_count)
    old_voters = (await cluster.get_voters(0))[:old_voter_count]
    others = [host for host in cluster.hosts[1:] if host not in old_voters]
    coflow = await cluster.create_coflow(0, coflow_id, [[0, 0, old_voters[0]]], timeout=5)
    await coflow.start_call(0, "open")
    support.require("error" not in await coflow.start_send(old_voters[0], 0, 0), "send failed")
    await cluster.wait_for_repair(30)
    links = list(itertools.product(old_voters, [0, *others]))
    cluster.set_link_faults("dropped", links + [(b, a) for a, b in links])
    for host in old_voters if fault == "stopped" else []:
        await cluster.stop_node(host)
    settings = {}
    if order == "down":
        exit_status, output = await recover_host(cluster, omitted_hosts=old_voters)
        if exit_status == 0 or "removed_host_ids" not in output:
            return [f"{order}, {fault}: recover without most registrars: {output}"]
        if fault == "partitioned":
            return []
        settings = {"omitted_hosts": old_voters, "removed_host_ids": old_voters}
    exit_status, output = await recover_host(cluster, **settings)
    support.require(exit_status == 0 and "new history" in output, f"recover: {output}")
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
    cluster.set_link_faults("dropped", [])
    for host in (old_voters if fault == "stopped" else []) + [0]:
        await cluster.start_node(host)
    await wait_for_startup(cluster, 0)

    read = await support.wait_for_call(coflow.start_call(0, "read"), 30)
    print(f"{order}, {fault}: {support.describe_result(read)}")
    if read.get("error") == "UnavailableError" and "coflow recover" in support.describe_result(
        read
    ):
        await cluster.recover_hosts(hosts=[0])
        read = await support.wait_for_call(coflow.start_call(0, "read"), 30)
    if read.get("error") in ("NotFoundError", "OutcomeUnknownError"):
        return []
    return [f"{order}, {fault}: Read of a released flow: {support.describe_result(read)}"]


async def run_scenario(cluster: support.Cluster, options: argparse.Namespace) -> list[str]:
    violations = []
    for index, (order, fault) in enumerate(itertools.product(options.orders, options.faults)):
        directory = cluster.directory / f"case{index}"
        directory.mkdir()
        case_cluster = support.Cluster(options, directory)
        try:
            violations += await run_case(case_cluster, order, fault, options.control, 1 + index)
        finally:
            await case_cluster.stop_processes()
    return violations


parser = support.create_parser(__doc__)
parser.add_argument("--orders", nargs="+", choices=ORDERS, default=ORDERS)
parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
support.run_scenario(run_scenario, parser)
