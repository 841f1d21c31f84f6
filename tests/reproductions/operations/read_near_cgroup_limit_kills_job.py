#!/usr/bin/python3
"""A26: a Read that nearly fits in the job's cgroup must succeed or fail with resource_exhausted.

Jobs read one flow of 500 MiB, each in a new child of the script's memory cgroup (v1), with limits in
steps of 1 MiB. With --control, the limits are 64 MiB below and above the flow's size.
"""

import os
import subprocess
import sys
from pathlib import Path

from support import SetupError, require_condition, run_scenario

FLOW_MEBIBYTES = 500
JOB_SOURCE = "import sys, coflow; coflow.Client(sys.argv[1]).read(coflow.Spec(sys.argv[2]))"


def find_own_memory_cgroup():
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        if "memory" in controllers.split(","):
            return Path("/sys/fs/cgroup/memory" + path)
    raise SetupError("the memory controller is not in a cgroup v1 hierarchy")


def run_job(cluster, spec, limit_bytes):
    cgroup = find_own_memory_cgroup() / f"coflow-reproduction-{os.getpid()}"
    cgroup.mkdir()
    try:
        (cgroup / "memory.limit_in_bytes").write_text(str(limit_bytes))
        return subprocess.run(
            ["sh", "-c", 'echo $$ > "$0/cgroup.procs" && exec "$@"', cgroup]
            + [sys.executable, "-c", JOB_SOURCE, cluster.get_path(0, "socket"), str(spec)],
            env={**os.environ, "PYTHONPATH": str(cluster.build_directory / "python")},
            capture_output=True,
            text=True,
            timeout=60,
        )
    finally:
        cgroup.rmdir()


def check_reads(cluster, options):
    cluster.start_hosts(range(2))
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    spec = cluster.get_client(0).create_spec(1, [0], timeout=100)
    cluster.get_client(0).open(spec, [0])
    cluster.get_client(1).send(spec, 0, bytes(FLOW_MEBIBYTES << 20)).wait(100)
    fatal_limits = []
    for margin in [-64, 64] if options.control else range(128):
        job = run_job(cluster, spec, (FLOW_MEBIBYTES + margin) << 20)
        if job.returncode == 0:
            break
        if job.returncode < 0:
            fatal_limits.append(FLOW_MEBIBYTES + margin)
        else:
            require_condition("ResourceExhaustedError" in job.stderr, job.stderr)
    return f"the job was killed under limits of {fatal_limits} MiB" if fatal_limits else None


run_scenario(check_reads, __doc__)
