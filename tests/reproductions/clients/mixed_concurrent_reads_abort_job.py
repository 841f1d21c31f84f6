#!/usr/bin/python3
"""A26: concurrent Reads of small and large flows can abort a job at its RLIMIT_DATA (K811).

It is a race, so the script runs jobs with many limits. In the control, each job reads sequentially.
"""

import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from support import describe_result, run_reproduction

JOB_SOURCE = """
import asyncio, collections, os, random, resource, sys, coflow

async def read_until_refused(client, specs, results):
    refusal_count = 0
    while refusal_count < 25:
        try:
            results.append(await client.read(random.choice(specs)))
        except coflow.ResourceExhaustedError:
            refusal_count += 1

async def main():
    client = await coflow.AsyncClient.connect(sys.argv[1])
    headroom, task_count = map(int, sys.argv[2:4])
    specs, results = [coflow.Spec(text) for text in sys.argv[4:]], collections.deque()
    status = dict(line.split(":") for line in open("/proc/self/status"))
    limit = (int(status["VmData"].split()[0]) << 10) + headroom
    resource.setrlimit(resource.RLIMIT_DATA, (limit, limit))
    await asyncio.gather(*(read_until_refused(client, specs, results) for _ in range(task_count)))
    os._exit(0)

asyncio.run(main())
"""


def run_scenario(cluster, is_control):
    client, sender = cluster.connect_client(0), cluster.connect_client(1)
    specs, failures = [], []
    for flow_count, size in (300, 100), (1, 3 << 20):
        specs.append(spec := client.create_spec(1, [0] * flow_count, timeout=30))
        client.open(spec, range(flow_count))
        for handle in [sender.send(spec, flow_id, bytes(size)) for flow_id in range(flow_count)]:
            handle.wait(30)
    deadline = time.monotonic() + (20 if is_control else 120)

    def run_jobs(seed):
        generator = random.Random(seed)
        while not failures and time.monotonic() < deadline:
            headroom = generator.randint(16 << 20, 30 << 20)
            arguments = [cluster.get_socket_path(0), headroom, 1 if is_control else 4, *specs]
            command = [sys.executable, "-c", JOB_SOURCE, *map(str, arguments)]
            result = subprocess.run(command, capture_output=True, text=True, timeout=60)
            if result.returncode != 0:
                failures.append(f"with {headroom} bytes, it ended with {describe_result(result)}")

    with ThreadPoolExecutor(6) as executor:
        list(executor.map(run_jobs, range(6)))
    return failures


run_reproduction(run_scenario, __doc__)
