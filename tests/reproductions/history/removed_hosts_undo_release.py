#!/usr/bin/python3
"""K1003: a release that has returned survives the return of hosts from removed_host_ids.

Four of six hosts are stopped or partitioned. The operator lists them in removed_host_ids and
recovers host 0, with the recovery_id that the command requests. Its job then releases a flow. Host 0
loses its disk, and the only other host that knows of the recovery stops. The four are listed again,
and return with their directories. The Read must fail. --control keeps that other host running.
"""

import argparse

import support
from recovery_support import (
    check_released_flow,
    create_case_cluster,
    partition_hosts,
    recover_host,
    store_flow,
)

FAULTS = ("stopped", "partitioned")


async def run_case(cluster: support.Cluster, fault: str, is_control: bool) -> list[str]:
    await cluster.start_cluster(6)
    *removed_hosts, informed_host = await cluster.get_voters(0)
    coflow = await store_flow(cluster, removed_hosts[0])
    stopped_hosts = removed_hosts if fault == "stopped" else []
    partition_hosts(cluster, removed_hosts)
    for host in stopped_hosts:
        await cluster.stop_node(host)
    await recover_host(cluster, omitted_hosts=removed_hosts, removed_host_ids=removed_hosts)
    support.require("error" not in await coflow.start_call(0, "release"), "release failed")

    await cluster.stop_node(0)
    cluster.replace_disk(0)
    if not is_control:
        await cluster.stop_node(informed_host)
    cluster.write_cluster_file()
    partition_hosts(cluster, [])
    for host in stopped_hosts + [0]:
        await cluster.start_node(host)
    return await check_released_flow(cluster, coflow, fault)


async def run_scenario(cluster: support.Cluster, options: argparse.Namespace) -> list[str]:
    violations = []
    for fault in options.faults:
        async with create_case_cluster(cluster, options, fault) as case_cluster:
            violations += await run_case(case_cluster, fault, options.control)
    return violations


parser = support.create_parser(__doc__)
parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
support.run_scenario(run_scenario, parser)
