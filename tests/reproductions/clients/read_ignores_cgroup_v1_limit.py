#!/usr/bin/python3
"""A26: a Read above the memory limit of the job's cgroup must fail with resource_exhausted.

The job runs in a new child of the script's memory cgroup, with a limit of 128 MiB, and reads a flow
of 256 MiB. The memory controller must be in a cgroup v1 hierarchy. The control sets the same limit
as RLIMIT_DATA instead.
"""

import os
import pathlib
import sys

import support

LIMIT_BYTES = 128 << 20
FLOW_BYTES = 256 << 20
JOB_SOURCE = """
import os, pathlib, resource, sys
import coflow

socket_path, spec, cgroup, limit = sys.argv[1:]
client = coflow.Client(socket_path)
if cgroup:
    pathlib.Path(cgroup, "cgroup.procs").write_text(str(os.getpid()))
else:
    resource.setrlimit(resource.RLIMIT_DATA, (int(limit), int(limit)))
try:
    print("read", len(client.read(coflow.Spec(spec)).flows[0]), "bytes")
except coflow.CoflowError as error:
    print(repr(error))
"""


def find_own_memory_cgroup():
    for line in pathlib.Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        if "memory" in controllers.split(","):
            return pathlib.Path("/sys/fs/cgroup/memory" + path)
    raise support.SetupError("the memory controller is not in a cgroup v1 hierarchy")


def run_job(cluster, spec, cgroup):
    command = [sys.executable, "-c", JOB_SOURCE, cluster.get_socket_path(0), spec, cgroup]
    job = cluster.start_process([*command, LIMIT_BYTES], stdout=-1, stderr=-1, text=True)
    return support.finish_process(job)


def run_scenario(cluster, is_control):
    client = cluster.connect_client(0)
    spec = client.create_spec(1, [0], timeout=100)
    client.open(spec, [0])
    cluster.connect_client(1).send(spec, 0, bytes(FLOW_BYTES)).wait(100)
    if is_control:
        result = run_job(cluster, spec, "")
    else:
        cgroup = find_own_memory_cgroup() / f"coflow-reproduction-{os.getpid()}"
        cgroup.mkdir()
        try:
            (cgroup / "memory.limit_in_bytes").write_text(str(LIMIT_BYTES))
            result = run_job(cluster, spec, cgroup)
            print((cgroup / "memory.oom_control").read_text())
        finally:
            cgroup.rmdir()
    print(support.describe_result(result))
    if result.returncode < 0:
        return [f"the job was killed by signal {-result.returncode} during the Read"]
    support.require("ResourceExhaustedError" in result.stdout, "the limit had no effect")
    return []


if __name__ == "__main__":
    support.run_reproduction(run_scenario, __doc__)
