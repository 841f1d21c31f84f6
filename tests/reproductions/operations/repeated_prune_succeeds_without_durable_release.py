#!/usr/bin/python3
"""O19 (K2125): a repeated `coflow prune` exits with 0, although its release is still not durable.

Another process fills the file system of host 0, which has the flow of a complete coflow. `coflow
prune` exits with 5, because only the witnesses have the release, and the operator repeats it. The
daemon is then killed, is in removed_host_ids for longer than copy_retention, and returns with its
intact disk. Read may return the flow only if no `coflow prune` has succeeded.

--control does not fill the file system.
"""

import contextlib
import signal
import subprocess
import time

from support import SetupError, run_scenario

HOSTS = range(6)
RECEIVER, SENDER, OTHER_HOST = range(3)
COPY_RETENTION_S = 8
SETTINGS = f'copy_retention = "{COPY_RETENTION_S}s"'


def fill_file_system(cluster, path) -> None:
    """Also opens coflows, until they have used the space that the log has allocated."""
    import coflow

    with contextlib.suppress(OSError), path.open("wb", buffering=0) as file:
        while True:
            file.write(bytes(1 << 16))
    client = cluster.get_client(RECEIVER)
    flows = [coflow.ExpectedFlow(0, OTHER_HOST, OTHER_HOST)]
    for coflow_id in range(2, 2000):
        try:
            client.open(client.create_spec(coflow_id, flows, timeout=1.5), flows)
        except coflow.CoflowError:
            return
    raise SetupError("no Open has failed")


def check_prune(cluster, options):
    directory = cluster.get_path(RECEIVER, "data")
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "tmpfs", directory], check=True)
    cluster.start_hosts(HOSTS)
    cluster.require_repair()
    flow = cluster.store_coflow(1, SENDER, SENDER, RECEIVER, size=1000)
    time.sleep(4)
    if not options.control:
        fill_file_system(cluster, directory / "filler")
    time.sleep(3)
    statuses = [
        cluster.run_command(RECEIVER, "prune", "--older-than", "1s").returncode for _ in range(2)
    ]
    print(f"coflow prune exits with {statuses}")

    cluster.stop_host(RECEIVER, signal.SIGKILL)
    for host in HOSTS[1:]:
        cluster.write_cluster_file(host, HOSTS[1:], f"{SETTINGS}\nremoved_host_ids = [{RECEIVER}]")
        cluster.reload_host(host)
    time.sleep(COPY_RETENTION_S + 10)
    (directory / "filler").unlink(missing_ok=True)
    for host in HOSTS[1:]:
        cluster.reload_host(host, HOSTS)
    cluster.start_host(RECEIVER)
    cluster.wait_for_repair(15)
    error = cluster.check_flow(RECEIVER, *flow)
    print(f"Read: {error or 'delivered'}")
    if 0 in statuses and error is None:
        return "coflow prune has exited with 0, and Read returns the flow"
    return None


run_scenario(check_prune, __doc__, SETTINGS)
