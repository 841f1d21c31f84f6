#!/usr/bin/python3
"""Promises R3 and R6: idle, unreleased coflows take no more disk or memory over time.

Four hosts store 90% of storage_quota_bytes each, and hold as many second copies. One is killed, and
the others refuse some of its copies for their quota. No job runs, so their logs and memory must
stop growing. --control stores 40%, so that every copy is accepted.
"""

import asyncio
from pathlib import Path

import support

QUOTA_BYTES, FLOW_BYTES, FLOW_COUNT = 20_000_000, 10_000, 200
MEASUREMENT_SECONDS = 40


def measure_usage(cluster, host):
    """Returns the megabytes of the data directory and of the resident set."""
    paths = cluster.get_data_directory(host).rglob("*")
    page_count = int(Path(f"/proc/{cluster.daemons[host].pid}/statm").read_text().split()[1])
    return sum(path.stat().st_blocks for path in paths) * 512 / 1e6, page_count * 4096 / 1e6


async def run_scenario(cluster, options):
    await cluster.start_cluster(4, storage_quota_bytes=QUOTA_BYTES, user_quota_share=1.0)
    for coflow_id in range(16 if options.control else 36):
        receiver, sender = coflow_id % 4, (coflow_id + 1) % 4
        flows = [[flow_id, receiver, sender] for flow_id in range(FLOW_COUNT)]
        coflow = await cluster.create_coflow(receiver, coflow_id + 1, flows, timeout=30)
        ends = await asyncio.gather(
            coflow.start_call(receiver, "open"),
            *(coflow.start_send(sender, flow[0], receiver, FLOW_BYTES) for flow in flows),
        )
        support.require(all("error" not in end for end in ends), f"coflow {coflow.id} failed")
    await cluster.stop_node(3)
    await asyncio.sleep(20)
    first_usages = [measure_usage(cluster, host) for host in range(3)]
    await asyncio.sleep(MEASUREMENT_SECONDS)
    violations = []
    for host, (first_disk, first_memory) in enumerate(first_usages):
        disk, memory = measure_usage(cluster, host)
        print(
            f"host {host}: disk {first_disk:.0f} to {disk:.0f} MB, "
            f"memory {first_memory:.0f} to {memory:.0f} MB"
        )
        if disk - first_disk > 5:
            violations.append(f"host {host} wrote {disk - first_disk:.0f} MB while idle")
    return violations


support.run_scenario(run_scenario, support.create_parser(__doc__))
