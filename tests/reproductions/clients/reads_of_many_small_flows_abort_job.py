#!/usr/bin/python3
"""A26: a job that reads many small flows is aborted at RLIMIT_DATA, without resource_exhausted (K945).

The check counts only the frames' bytes, and not the memory that each flow needs besides them. The job
keeps the results of Reads of 10,000 flows of 8 bytes. The control has one flow of the same total size.
"""

import subprocess
import sys

from support import describe_result, run_reproduction

TOTAL_SIZE = 80_000
JOB_SOURCE = """
import os, resource, sys, coflow

client, spec = coflow.Client(sys.argv[1]), coflow.Spec(sys.argv[2])
results = [client.read(spec)]
status = dict(line.split(":") for line in open("/proc/self/status"))
limit = (int(status["VmData"].split()[0]) << 10) + (int(sys.argv[3]) << 20)
resource.setrlimit(resource.RLIMIT_DATA, (limit, limit))
try:
    while True:
        results.append(client.read(spec))
except (coflow.ResourceExhaustedError, MemoryError):
    os._exit(0)
"""


def run_scenario(cluster, is_control):
    flow_count = 1 if is_control else 10_000
    client, sender = cluster.connect_client(0), cluster.connect_client(1)
    spec = client.create_spec(1, [0] * flow_count, timeout=30)
    client.open(spec, range(flow_count))
    payload = bytes(TOTAL_SIZE // flow_count)
    for handle in [sender.send(spec, flow_id, payload) for flow_id in range(flow_count)]:
        handle.wait(30)
    for headroom_mib in range(60, 70):
        arguments = [cluster.get_socket_path(0), spec, headroom_mib]
        command = [sys.executable, "-c", JOB_SOURCE, *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=60)
        if result.returncode != 0:
            return [f"with {headroom_mib} MiB, the job ended with {describe_result(result)}"]
    return []


run_reproduction(run_scenario, __doc__)
