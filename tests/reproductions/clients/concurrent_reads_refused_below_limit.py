#!/usr/bin/python3
"""A26: a Read gets resource_exhausted only if its flows exceed the available memory.

A job with an RLIMIT_DATA of 700 MiB reads two flows of 256 MiB from two threads, the second 10 ms
after the first. Both fit. In the control, the second starts after the first has ended.

Another job forks during its first Read. The child connects after that Read has ended,
raises its limit to 400 MiB above its usage, and reads one flow.
"""

import sys

import support

FLOW_BYTES = 256 << 20
ROUND_COUNT = 5
JOB_SOURCE = """
import concurrent.futures, os, re, resource, sys, time
import coflow

socket_path, mode, is_control, *specs = sys.argv[1:]
client = coflow.Client(socket_path)

def limit_memory(size):
    resource.setrlimit(resource.RLIMIT_DATA, (size, resource.RLIM_INFINITY))

def read_flow(client, spec):
    try:
        return client.read(coflow.Spec(spec))
    except coflow.CoflowError as error:
        print(repr(error), flush=True)

limit_memory(700 << 20)
first_read = concurrent.futures.ThreadPoolExecutor().submit(read_flow, client, specs[0])
time.sleep(0.01)
if is_control == "True":
    first_read.result()
if mode == "thread":
    read_flow(client, specs[1])
elif os.fork() == 0:
    time.sleep(2)
    used_size = int(re.search(r"VmData:\\s*(\\d+)", open("/proc/self/status").read())[1]) << 10
    limit_memory(used_size + (400 << 20))
    read_flow(coflow.Client(socket_path), specs[1])
    os._exit(0)
else:
    os.wait()
first_read.result()
"""


def run_scenario(cluster, is_control):
    client, sender = cluster.connect_client(0), cluster.connect_client(1)
    specs = [client.create_spec(coflow_id, [0], timeout=100) for coflow_id in (1, 2)]
    for spec in specs:
        client.open(spec, [0])
        sender.send(spec, 0, bytes(FLOW_BYTES)).wait(100)
    violations = []
    for mode in ("thread", "fork"):
        command = [sys.executable, "-c", JOB_SOURCE, cluster.get_socket_path(0), mode, is_control]
        for _ in range(ROUND_COUNT):
            job = cluster.start_process([*command, *specs], stdout=-1, stderr=-1, text=True)
            result = support.finish_process(job)
            support.require(result.returncode == 0, support.describe_result(result))
            if "ResourceExhaustedError" in result.stdout:
                violations.append(f"{mode}: {result.stdout.strip()}")
                break
    return violations


if __name__ == "__main__":
    support.run_reproduction(run_scenario, __doc__)
