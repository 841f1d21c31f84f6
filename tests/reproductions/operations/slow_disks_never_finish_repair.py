#!/usr/bin/python3
"""S3, S4, B4: on slow but working disks, the rebuild of a large flow never ends.

Each host has an ext4 file system on a loop device, and a new child of the script's blkio cgroup (v1).
After a flow of 160 MB is complete, writes are limited to 3 MB/s, so a rebuild needs 53 s. The sender
is lost, and 100 s later the receiver loses its disk. With --control, the limit is 20 MB/s.
--daemon-build-directory runs the daemons of another build, such as 0.5.0.
"""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

from support import SetupError, require_condition, run_scenario

HOSTS = range(6)
LEAD, SENDER, RECEIVER = 0, 1, 2
FLOW_BYTES = 160_000_000


def add_options(parser):
    parser.add_argument("--daemon-build-directory", type=Path)
    parser.add_argument("--bytes-per-second", type=int, default=3_000_000)


def find_own_blkio_cgroup():
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        if "blkio" in controllers.split(","):
            return Path("/sys/fs/cgroup/blkio" + path)
    raise SetupError("the blkio controller is not in a cgroup v1 hierarchy")


def check_repair(cluster, options, cgroup):
    def set_write_limit(bytes_per_second):
        for host in HOSTS:
            device = cluster.get_path(host, "").stat().st_dev
            (cgroup / "blkio.throttle.write_bps_device").write_text(
                f"{os.major(device)}:{os.minor(device)} {bytes_per_second}"
            )

    for host in HOSTS:
        cluster.write_cluster_file(host, HOSTS)
        script = 'echo $$ > "$0/cgroup.procs" && exec "$@"'
        cluster.start_host(host, command_prefix=["sh", "-c", script, cgroup])
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    spec, payload = cluster.store_coflow(1, LEAD, SENDER, RECEIVER, FLOW_BYTES, timeout=30)
    set_write_limit(20_000_000 if options.control else options.bytes_per_second)
    cluster.stop_host(SENDER, signal.SIGKILL)
    print("the repair has ended:", cluster.wait_for_repair(100))
    sent_bytes = cluster.get_metrics(RECEIVER)["payload_bytes_sent"]
    print("bytes that the receiver sent:", sent_bytes)
    print("copies:", sum(cluster.get_metrics(host)["held_copies"] for host in cluster.processes))
    cluster.stop_host(RECEIVER, signal.SIGKILL)
    set_write_limit(0)
    cluster.erase_data_directory(RECEIVER)
    cluster.erase_data_directory(SENDER)
    cluster.start_host(RECEIVER)
    cluster.start_host(SENDER)
    if error := cluster.check_flow(RECEIVER, spec, payload):
        return f"an acknowledged flow is lost: {error}"
    return f"the rebuild took {sent_bytes} bytes" if sent_bytes > 3 * FLOW_BYTES else None


def check_repair_on_disks(cluster, options):
    cluster.build_directory = (options.daemon_build_directory or cluster.build_directory).resolve()
    with contextlib.ExitStack() as stack:
        cgroup = find_own_blkio_cgroup() / f"coflow-reproduction-{os.getpid()}"
        cgroup.mkdir()
        stack.callback(cgroup.rmdir)
        for host in HOSTS:
            paths = [cluster.directory / f"{host}.image", cluster.get_path(host, "")]
            script = 'truncate -s 1G "$0"; mkfs.ext4 -q "$0"; mount -o loop,noinit_itable "$0" "$1"'
            subprocess.run(["sh", "-ec", script, *paths], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", paths[1]])
        stack.callback(cluster.close)
        return check_repair(cluster, options, cgroup)


run_scenario(check_repair_on_disks, __doc__, add_options=add_options)
