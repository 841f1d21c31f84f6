#!/usr/bin/python3
"""S18, O10: a planned restart of a sender late in a large flow makes the receiver send all of it again.

The link carries the flow in 38 s, and the sender's disk writes it in 13 s: that is an ext4 file system
on a loop device, limited by a new child of the script's blkio cgroup (v1). The sender's daemon restarts
at 95% of the flow, and the timeout is 60 s. With --control, it does not restart.
--daemon-build-directory runs the daemons of another build, such as 0.5.0.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from support import SetupError, require_condition, run_scenario, wait_until

HOSTS = range(5)
LEAD, SENDER, RECEIVER = 0, 1, 2
FLOW_BYTES = 750_000_000
DISK_BYTES_PER_SECOND = 55_000_000
TIMEOUT = 60


def add_options(parser):
    parser.add_argument("--daemon-build-directory", type=Path)


def find_own_blkio_cgroup():
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        if "blkio" in controllers.split(","):
            return Path("/sys/fs/cgroup/blkio" + path)
    raise SetupError("the blkio controller is not in a cgroup v1 hierarchy")


def send_flow(cluster, options, cgroup):
    import coflow

    def restart_sender():
        cluster.processes[SENDER].terminate()  # The job stays, and reconnects.
        cluster.processes[SENDER].wait(60)
        script = 'echo $$ > "$0/cgroup.procs" && exec "$@"'
        cluster.start_host(SENDER, command_prefix=["sh", "-c", script, cgroup])

    def get_received_bytes():
        return sum(path.stat().st_size for path in cluster.get_path(RECEIVER, "data").glob("blob*"))

    cluster.start_hosts(HOSTS)
    restart_sender()
    require_condition(cluster.wait_for_repair(), "the cluster did not become ready")
    source_path = cluster.directory / "source"
    with source_path.open("wb") as source:
        source.truncate(FLOW_BYTES)
    flows = [coflow.ExpectedFlow(0, RECEIVER, SENDER)]
    start_time = time.monotonic()
    spec = cluster.get_client(LEAD).create_spec(1, flows, timeout=TIMEOUT)
    cluster.get_client(LEAD).open(spec, flows)
    cluster.get_client(SENDER).send_file(spec, 0, str(source_path), RECEIVER)
    require_condition(
        wait_until(lambda: get_received_bytes() > 0.95 * FLOW_BYTES, 42), "the transfer is too slow"
    )
    print(f"95% had arrived after {time.monotonic() - start_time:.1f} s")
    if not options.control:
        restart_sender()
    has_copy = wait_until(lambda: cluster.get_metrics(SENDER)["held_copies"], 20, 0.5)
    require_condition(has_copy, "the sender's disk is too slow")
    print(f"the sender had its second copy after {time.monotonic() - start_time:.1f} s")
    status = cluster.get_client(LEAD).wait(spec).status
    print(f"the coflow was {status} after {time.monotonic() - start_time:.1f} s")
    resent_bytes = cluster.get_metrics(RECEIVER)["payload_bytes_sent"]
    if resent_bytes > FLOW_BYTES / 4:
        return f"the receiver sent {resent_bytes} of {FLOW_BYTES} bytes again; status {status}"
    return None


def check_restart(cluster, options):
    cluster.build_directory = (options.daemon_build_directory or cluster.build_directory).resolve()
    image_path, mount_point = cluster.directory / "image", cluster.get_path(SENDER, "")
    script = 'truncate -s 3G "$0"; mkfs.ext4 -q "$0"; mount -o loop,noinit_itable "$0" "$1"'
    subprocess.run(["sh", "-ec", script, image_path, mount_point], check=True)
    device = mount_point.stat().st_dev
    cgroup = find_own_blkio_cgroup() / f"coflow-reproduction-{os.getpid()}"
    cgroup.mkdir()
    try:
        (cgroup / "blkio.throttle.write_bps_device").write_text(
            f"{os.major(device)}:{os.minor(device)} {DISK_BYTES_PER_SECOND}"
        )
        return send_flow(cluster, options, cgroup)
    finally:
        if SENDER in cluster.processes:
            cluster.stop_host(SENDER, signal.SIGKILL)
        subprocess.run(["umount", "--lazy", mount_point])
        cgroup.rmdir()


run_scenario(check_restart, __doc__, settings="link_mbps = 200", add_options=add_options)
