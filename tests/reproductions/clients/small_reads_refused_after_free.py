#!/usr/bin/python3
"""A26, A2: a job that has freed its memory still gets resource_exhausted for a Read of 10 KB.

A job under RLIMIT_DATA fills a cache until MemoryError, and evicts all but the newest entries. malloc
keeps the freed heap, which VmData still counts. The job then reads 10 KB at a time and keeps no
result. In the control the cache stops at half of the limit.
"""

import subprocess
import sys

from support import describe_result, require, run_reproduction

READ_COUNT = 1000
JOB_SOURCE = """
import resource, sys, coflow

client, spec = coflow.Client(sys.argv[1]), coflow.Spec(sys.argv[2])
client.read(spec)
status = dict(line.split(":") for line in open("/proc/self/status"))
limit = (int(status["VmData"].split()[0]) << 10) + (256 << 20)
resource.setrlimit(resource.RLIMIT_DATA, (limit, limit))
cache = [None] * int(sys.argv[3])
try:
    for index in range(len(cache)):
        cache[index] = bytearray(16 << 10)
except MemoryError:
    pass
for index in range(index - 100):
    cache[index] = None
errors = []
for _ in range(int(sys.argv[4])):
    try:
        client.read(spec)
    except coflow.ResourceExhaustedError as error:
        errors.append(str(error))
bytearray(100 << 20)  # The memory is available.
print(len(errors), *errors[-1:])
"""


def run_scenario(cluster, is_control):
    client = cluster.connect_client(0)
    spec = client.create_spec(1, [0], timeout=30)
    client.open(spec, [0])
    sender = cluster.connect_client(1)
    sender.send(spec, 0, bytes(10_000)).wait(30)
    entry_count = 8192 if is_control else 32768
    arguments = [cluster.get_socket_path(0), spec, entry_count, READ_COUNT]
    command = [sys.executable, "-c", JOB_SOURCE, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    require(result.returncode == 0, describe_result(result))
    error_count, _, message = result.stdout.strip().partition(" ")
    return [f"{error_count} of {READ_COUNT} Reads failed: {message}"] * (error_count != "0")


run_reproduction(run_scenario, __doc__)
