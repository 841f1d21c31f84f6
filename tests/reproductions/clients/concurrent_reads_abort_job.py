#!/usr/bin/python3
"""A26: a Read above the job's memory fails with resource_exhausted, and does not abort the job.

A job with 200 MiB left under RLIMIT_DATA starts eight Reads at once, each of 256 flows of 1 MiB. So
each Read alone exceeds the limit. In the control, each starts after the previous one has ended.
"""

import sys

import support

FLOW_COUNT = 256
JOB_SOURCE = r"""
import asyncio, re, resource, sys
import coflow

async def read_flows(client):
    try:
        await client.read(coflow.Spec(sys.argv[2]))
    except coflow.ResourceExhaustedError:
        print("resource_exhausted")

async def main():
    client = await coflow.AsyncClient.connect(sys.argv[1])
    used_size = int(re.search(r"VmData:\s*(\d+)", open("/proc/self/status").read())[1]) << 10
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    resource.setrlimit(resource.RLIMIT_DATA, (used_size + (200 << 20), resource.RLIM_INFINITY))
    reads = [read_flows(client) for _ in range(8)]
    for read in reads if sys.argv[3] == "True" else [asyncio.gather(*reads)]:
        await read

asyncio.run(main())
"""


def run_scenario(cluster, is_control):
    client, sender = cluster.connect_client(0), cluster.connect_client(1)
    spec = client.create_spec(1, range(FLOW_COUNT), timeout=100)
    client.open(spec, range(FLOW_COUNT))
    for send in [sender.send(spec, flow_id, bytes(1 << 20)) for flow_id in range(FLOW_COUNT)]:
        send.wait(100)
    command = [sys.executable, "-c", JOB_SOURCE, cluster.get_socket_path(0), spec, is_control]
    result = support.finish_process(cluster.start_process(command, stdout=-1, stderr=-1, text=True))
    support.require(result.returncode <= 0, support.describe_result(result))
    return [support.describe_result(result)] if result.returncode else []


if __name__ == "__main__":
    support.run_reproduction(run_scenario, __doc__)
