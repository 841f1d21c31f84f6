"""Reads near the memory limit of a job succeed or fail with an error, and never end the job."""

import subprocess
import sys

import pytest
from host_support import open_coflow

JOB_SOURCE = r"""
import asyncio, re, resource, sys
import coflow

async def read_flows(client):
    try:
        await client.read(coflow.Spec(sys.argv[2]))
        return True
    except coflow.ResourceExhaustedError:
        return False

async def main():
    client = await coflow.AsyncClient.connect(sys.argv[1])
    read_count, first_size, last_size = map(int, sys.argv[3:])
    used_size = int(re.search(r"VmData:\s*(\d+)", open("/proc/self/status").read())[1]) << 10
    results = set()
    for size in range(first_size, last_size + 1, 256 << 10):
        resource.setrlimit(resource.RLIMIT_DATA, (used_size + size, resource.RLIM_INFINITY))
        results.update(await asyncio.gather(*(read_flows(client) for _ in range(read_count))))
        if True in results:
            break
    print(sorted(results))

asyncio.run(main())
"""


@pytest.mark.parametrize(
    "flow_sizes, job_arguments, expected_results",
    [
        ([1 << 20] * 200, (8, 200 << 20, 200 << 20), [False]),
        ([20 << 20], (1, 20 << 20, 120 << 20), [False, True]),
    ],
    ids=["concurrent_reads", "rising_limit"],
)
def test_read_near_the_limit(cluster, lead, senders, flow_sizes, job_arguments, expected_results):
    spec = open_coflow(lead, len(flow_sizes), timeout=300)
    for send in [
        senders[0].send(spec, index, bytes(size)) for index, size in enumerate(flow_sizes)
    ]:
        send.wait(300)
    arguments = map(str, (cluster.get_socket_path(0), spec, *job_arguments))
    output = subprocess.check_output([sys.executable, "-c", JOB_SOURCE, *arguments], timeout=300)
    assert output.decode().strip() == str(expected_results)


def test_read_needs_no_memory_for_a_thread_stack(cluster, lead, senders):
    spec = open_coflow(lead, 1, timeout=300)
    senders[0].send(spec, 0, bytes(3 << 20)).wait(300)
    stack_size = 8 << 20
    for size in range(stack_size - (128 << 10), stack_size + (256 << 10), 16 << 10):
        arguments = map(str, (cluster.get_socket_path(0), spec, 1, size, size))
        command = ["prlimit", f"--stack={stack_size}:", sys.executable, "-c", JOB_SOURCE]
        output = subprocess.check_output([*command, *arguments], timeout=300)
        assert output == b"[True]\n"


SMALL_READS_SOURCE = r"""
import re, resource, sys
import coflow

client, spec = coflow.Client(sys.argv[1]), coflow.Spec(sys.argv[2])
used_size = int(re.search(r"VmData:\s*(\d+)", open("/proc/self/status").read())[1]) << 10
resource.setrlimit(resource.RLIMIT_DATA, (used_size + (20 << 20), resource.RLIM_INFINITY))
results = []
try:
    while True:
        results.append(client.read(spec))
except coflow.ResourceExhaustedError:
    resource.setrlimit(resource.RLIMIT_DATA, (resource.RLIM_INFINITY,) * 2)
print(len(results) > 100, len(client.read(spec).flows[0]))
"""


def test_retained_results_of_small_reads_reach_the_limit(cluster, lead, senders):
    spec = open_coflow(lead, 1, timeout=300)
    senders[0].send(spec, 0, bytes(100_000)).wait(300)
    command = [sys.executable, "-c", SMALL_READS_SOURCE, cluster.get_socket_path(0), str(spec)]
    assert subprocess.check_output(command, timeout=300) == b"True 100000\n"


FREED_HEAP_SOURCE = r"""
import re, resource, sys
import coflow

client, spec = coflow.Client(sys.argv[1]), coflow.Spec(sys.argv[2])
client.read(spec)
blocks = [bytes(60_000) for _ in range(1000)]
del blocks[:-1]  # The last one keeps malloc from returning the others to the kernel.
used_size = int(re.search(r"VmData:\s*(\d+)", open("/proc/self/status").read())[1]) << 10
resource.setrlimit(resource.RLIMIT_DATA, (used_size, resource.RLIM_INFINITY))
print(sum(len(client.read(spec).flows) for _ in range(100)))
"""


def test_small_reads_use_memory_that_the_job_has_freed(cluster, lead, senders):
    spec = open_coflow(lead, 1, timeout=300)
    senders[0].send(spec, 0, bytes(10_000)).wait(300)
    command = [sys.executable, "-c", FREED_HEAP_SOURCE, cluster.get_socket_path(0), str(spec)]
    assert subprocess.check_output(command, timeout=300) == b"100\n"


# It keeps every result, and goes on reading after a refusal.
REPEATED_READS_SOURCE = r"""
import collections, itertools, re, resource, sys
import coflow

client, limit_mib, use_readers = coflow.Client(sys.argv[1]), int(sys.argv[2]), sys.argv[3] == "True"
specs = [coflow.Spec(text) for text in sys.argv[4:]]
used_size = int(re.search(r"VmData:\s*(\d+)", open("/proc/self/status").read())[1]) << 10
resource.setrlimit(resource.RLIMIT_DATA, (used_size + (limit_mib << 20), resource.RLIM_INFINITY))
results, refusal_count = collections.deque(), 0  # A list would need one large block to grow.
for spec in itertools.cycle(specs):
    try:
        results.append(client.read(spec, use_readers=use_readers))
    except coflow.ResourceExhaustedError:
        refusal_count += 1
        if refusal_count == 60:
            break
resource.setrlimit(resource.RLIMIT_DATA, (resource.RLIM_INFINITY,) * 2)
print(len(results) > 0, [len(client.read(spec).flows) for spec in specs])
"""


def check_repeated_reads(cluster, specs, expected_flow_counts, use_readers=False):
    for limit_mib in range(20, 24):
        arguments = map(str, (cluster.get_socket_path(0), limit_mib, use_readers, *specs))
        command = [sys.executable, "-c", REPEATED_READS_SOURCE, *arguments]
        output = subprocess.check_output(command, text=True, timeout=300)
        assert output == f"True {expected_flow_counts}\n"


@pytest.mark.parametrize("use_readers", [False, True])
@pytest.mark.parametrize(
    "coflows",
    [[[8] * 10_000], [[0]], [[900_000], [100_000]]],
    ids=["many_small_flows", "one_empty_flow", "frame_above_the_remaining_memory"],
)
def test_reads_continue_after_a_refusal(cluster, lead, senders, coflows, use_readers):
    specs = [open_coflow(lead, len(flow_sizes), timeout=300) for flow_sizes in coflows]
    for spec, sizes in zip(specs, coflows):
        for send in [senders[0].send(spec, index, bytes(size)) for index, size in enumerate(sizes)]:
            send.wait(300)
    check_repeated_reads(cluster, specs, [len(sizes) for sizes in coflows], use_readers)


def test_retained_lists_of_missing_flows_reach_the_limit(cluster, lead):
    spec = open_coflow(lead, 50_000, timeout=300)
    lead.cancel(spec)
    check_repeated_reads(cluster, [spec], [0])
