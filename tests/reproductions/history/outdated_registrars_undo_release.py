#!/usr/bin/python3
"""K1230: a release survives a `recover` that has found only an outdated list of registrars.

Four of nine hosts stop, and host 0 removes them from its witness set. Host 0 loses its disk, and only
those four respond to `coflow recover`. Its job releases a flow. Host 0 loses its disk again, and only
the other four respond. The Read must fail. No host is in removed_host_ids, and the cluster file changes
only as the error of `recover` requests. --control keeps the first four running at the end.
"""

import argparse
import asyncio
import time

import support
from recovery_support import check_released_flow, recover_host, store_flow


async def switch_hosts(
    cluster: support.Cluster, stopped_hosts: list[int], started_hosts: list[int]
) -> None:
    """Also stops host 0, and empties its disk."""
    for host in [0, *stopped_hosts]:
        await cluster.stop_node(host)
    cluster.replace_disk(0)
    for host in started_hosts:
        await cluster.start_node(host)


async def run_scenario(cluster: support.Cluster, options: argparse.Namespace) -> list[str]:
    await cluster.start_cluster(9, host_loss_timeout="10s")
    # Two witnesses and two spares are a quorum. The third witness lets `recover` find the flow.
    voters = await cluster.get_voters(0)
    current_hosts = voters[:2] + voters[3:5]
    former_hosts = [host for host in cluster.hosts[1:] if host not in current_hosts]
    coflow = await store_flow(cluster, current_hosts[0])
    for host in former_hosts:
        await cluster.stop_node(host)
    end_time = time.monotonic() + 60
    while set(voters := await cluster.get_voters(0)) != set(current_hosts):
        support.require(time.monotonic() < end_time, f"the voters of host 0 are still {voters}")
        await asyncio.sleep(0.3)
    await asyncio.sleep(10)  # No gauge shows the registrars, which change within host_loss_timeout.

    await switch_hosts(cluster, current_hosts, former_hosts)
    await recover_host(cluster)
    support.require("error" not in await coflow.start_call(0, "release"), "release failed")

    await switch_hosts(cluster, [] if options.control else former_hosts, [*current_hosts, 0])
    return await check_released_flow(cluster, coflow, "second disk loss")


support.run_scenario(run_scenario, support.create_parser(__doc__))
