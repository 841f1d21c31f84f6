#!/usr/bin/python3
"""S3, S4, O4: a receiver with a new, slow disk restarts the recovery of a large flow again and again.

The receiver's disk is an ext4 file system on a loop device, limited by a new child of the script's blkio
cgroup (v1). It is replaced after a flow of 70 MB is complete, and then writes 2 MB/s, so the flow needs
35 s. After 100 s, the sender loses its disk. With --control, the limit is 5 MB/s.
"""

import os
import shutil
from pathlib import Path

from support import MIB, Cluster, SetupError, generate_payload, log_step, run_scenario

RECEIVER, SENDER = 0, 1


def create_blkio_cgroup(context):
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        if "blkio" in controllers.split(","):
            cgroup = Path("/sys/fs/cgroup/blkio" + path) / f"coflow-reproduction-{os.getpid()}"
            cgroup.mkdir()
            context.cleanups.callback(cgroup.rmdir)
            return cgroup
    raise SetupError("the blkio controller is not in a cgroup v1 hierarchy")


def check_recovery(context):
    cgroup = create_blkio_cgroup(context)
    cluster = Cluster(context, 4)
    device = cluster.create_disk(RECEIVER, "ext4", 512 * MIB).path.stat().st_dev

    def set_write_limit(bytes_per_second):
        (cgroup / "blkio.throttle.write_bps_device").write_text(
            f"{os.major(device)}:{os.minor(device)} {bytes_per_second}"
        )

    cluster.start_hosts()
    payloads = [generate_payload(0, 70_000_000)]
    spec = cluster.store_flows(SENDER, RECEIVER, payloads)
    cluster.kill_host(RECEIVER)
    shutil.rmtree(cluster.get_data_directory(RECEIVER))
    set_write_limit(5_000_000 if context.arguments.control else 2_000_000)
    cluster.start_host(RECEIVER, ["sh", "-c", 'echo $$ > "$0/cgroup.procs" && exec "$@"', cgroup])
    log_step(f"the gauges became 0: {cluster.wait_for_health(100)}")
    sent_bytes = cluster.get_metrics(SENDER)["payload_bytes_sent"]
    is_recovered = cluster.get_metrics(RECEIVER)["flows_recovered"] > 0
    log_step(f"the sender has sent {sent_bytes} bytes")
    cluster.replace_disk(SENDER)
    set_write_limit(0)
    if error := cluster.check_read(RECEIVER, spec, payloads):
        return [f"an acknowledged flow is lost: {error}"]
    if not is_recovered:
        return ["the flow was not recovered within 100 s"]
    return [f"the flow took {sent_bytes} bytes"] if sent_bytes > 4 * len(payloads[0]) else []


run_scenario(check_recovery, __doc__)
