#!/usr/bin/python3
"""A15: with TMPDIR on tmpfs, the Send of a FUSE file above the job's memory limit gets the job killed.

`coflow send` runs in a new child of the script's memory cgroup (v1) with a limit of 200 MiB, and sends
a file of 300 MiB from a FUSE mount. With --control, it sends the same file from the backing directory.
"""

import os
import subprocess
import sys
from pathlib import Path

from support import MIB, Cluster, SetupError, run_command, run_scenario, wait_until


def create_memory_cgroup(context, limit_bytes):
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        if "memory" in controllers.split(","):
            cgroup = Path("/sys/fs/cgroup/memory" + path) / f"coflow-reproduction-{os.getpid()}"
            cgroup.mkdir()
            context.cleanups.callback(cgroup.rmdir)
            (cgroup / "memory.limit_in_bytes").write_text(str(limit_bytes))
            return cgroup
    raise SetupError("the memory controller is not in a cgroup v1 hierarchy")


def check_send(context):
    cluster = Cluster(context, 3)
    cluster.start_hosts()
    directories = [context.directory / name for name in ("backing", "mount", "temporary")]
    backing_directory, mount_point, temporary_directory = directories
    for directory in directories:
        directory.mkdir()
    context.mount_points += [mount_point, temporary_directory]
    run_command("mount", "-t", "tmpfs", "-o", "size=2G", "tmpfs", temporary_directory)
    run_command("truncate", "-s", 300 * MIB, backing_directory / "source")
    command = [sys.executable, "tests/python/faulty_file_system.py", backing_directory]
    server = subprocess.Popen([*command, mount_point, context.directory])
    context.cleanups.callback(server.kill)
    if not wait_until(lambda: os.path.ismount(mount_point), 10):
        raise SetupError("cannot mount FUSE")
    lead = cluster.connect_client(0)
    spec = lead.create_spec(1, [0], timeout=100)
    lead.open(spec, [0])
    source_path = (backing_directory if context.arguments.control else mount_point) / "source"
    script = 'echo $$ > "$0/cgroup.procs" && exec "$@"'
    job = subprocess.run(
        ["sh", "-c", script, create_memory_cgroup(context, 200 * MIB), cluster.cli_path]
        + ["send", str(spec), "0", source_path, "-s", cluster.get_socket_path(1)],
        env={**os.environ, "TMPDIR": str(temporary_directory)},
        timeout=120,
    )
    if job.returncode > 0:
        raise SetupError(f"send exited with {job.returncode}")
    return [f"the job was killed by signal {-job.returncode}"] if job.returncode else []


run_scenario(check_send, __doc__)
