#!/usr/bin/python3
"""Promises O18 and S9: releases restore the service after a disk has filled.

Host 1 sends 480 MB of small flows to host 0. Hosts 2 and 3 have disks of 200 MiB. Host 1 is down
for 25 s, so the repair copies flows to those two, and returns with its disk. Host 0 then restarts,
and its job reads some coflows and releases all, three times. --control restarts host 1 at once.
"""

import asyncio
import os
import subprocess

import support

RECEIVER, SENDER = 0, 1


def list_free_mebibytes(cluster):
    statuses = [os.statvfs(cluster.get_data_directory(host)) for host in cluster.hosts]
    return [status.f_bavail * status.f_frsize >> 20 for status in statuses]


async def run_coflow(cluster, coflow_id, flow_count, flow_size):
    """Returns the coflow, or None if it has not succeeded within 20 s."""
    flows = [[flow_id, RECEIVER, SENDER] for flow_id in range(flow_count)]
    coflow = await cluster.create_coflow(RECEIVER, coflow_id, flows, timeout=60)
    calls = [coflow.start_call(RECEIVER, "open")]
    calls += [coflow.start_send(SENDER, flow[0], RECEIVER, flow_size) for flow in flows]
    ends = await asyncio.gather(*(support.wait_for_call(call, 20) for call in calls))
    return None if any("error" in end for end in ends) else coflow


async def list_errors(coflows, operation):
    calls = [coflow.start_call(RECEIVER, operation) for coflow in coflows]
    ends = await asyncio.gather(*(support.wait_for_call(call, 15) for call in calls))
    return [support.describe_result(end) for end in ends if "error" in end]


async def run_scenario(cluster, options):
    for host, size in enumerate(options.disk_mebibytes):
        mount_point = cluster.get_data_directory(host).parent
        mount_point.mkdir()
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={size}m", "tmpfs", mount_point], check=True
        )
    await cluster.start_cluster(len(options.disk_mebibytes))
    flow_count = 12_000_000 // options.flow_size
    coflows = [await run_coflow(cluster, i, flow_count, options.flow_size) for i in range(1, 41)]
    support.require(all(coflows), "a coflow failed before the fault")
    print("free MiB before the outage:", list_free_mebibytes(cluster))

    await cluster.stop_node(SENDER)
    await asyncio.sleep(0 if options.control else 25)
    await cluster.start_node(SENDER)
    await asyncio.sleep(10)
    print("free MiB after the outage:", list_free_mebibytes(cluster))

    violations = []
    await cluster.restart_node(RECEIVER)
    if errors := await list_errors(coflows[:4], "read"):
        violations.append(f"{len(errors)} of 4 reads fail: {errors[0]}")
    for _ in range(3):
        errors = await list_errors(coflows, "release")
        print(f"{len(errors)} releases failed; free MiB:", list_free_mebibytes(cluster))
    if errors:
        violations.append(f"{len(errors)} of {len(coflows)} releases still fail: {errors[0]}")
    await asyncio.sleep(5)
    if not await run_coflow(cluster, 100, 1, 1000):
        violations.append("a new coflow of 1,000 bytes fails")
    print("free MiB at the end:", list_free_mebibytes(cluster))
    return violations


parser = support.create_parser(__doc__)
parser.add_argument("--disk-mebibytes", type=int, nargs="+", default=[900, 900, 200, 200])
parser.add_argument("--flow-size", type=int, default=60_000)
support.run_scenario(run_scenario, parser)
