#!/usr/bin/python3
"""S3, B4: one slow read at a receiver and one lost disk must not lose a flow (caused by K938).

A receiver has a flow of 120 MiB, and 100 MiB of free space. One read of that blob takes about 12 s
(delayed by strace) and succeeds. Meanwhile a repair in place has started. With --fault loss, the
holder then loses its disk, and Read reports `data_loss` for the intact blob until a restart. With
--fault flip, the copy has one flipped bit, which destroys the blob. The promise holds if each Read
returns the flow. --control leaves 300 MiB free, so that the repair uses a second file.
"""

import os
import shutil
import subprocess
import time

import support
from support import MIB, log_step

RECEIVER, HOLDER = 0, 1


def run_scenario(context):
    cluster = support.Cluster(context, 5, ["link_mbps = 100"])
    disk = cluster.create_disk(RECEIVER, "ext4", 600 * MIB, "-m", "0")
    cluster.start_hosts()
    payloads = [support.generate_payload(1, 120 * MIB)]
    spec = cluster.store_flows(HOLDER, RECEIVER, payloads)
    free_bytes = (300 if context.arguments.control else 100) * MIB
    with open(disk.path / "filler", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk.path).free - free_bytes)
    cluster.require_health()
    (blob_path,) = cluster.get_data_directory(RECEIVER).glob("blob-*")
    (copy_path,) = cluster.get_data_directory(HOLDER).glob("blob-*")

    command = ["strace", "-f", "-qq", "-o", "/dev/null", "-P", blob_path, "-e", "trace=pread64"]
    command += ["-e", "inject=pread64:delay_enter=60s", "-p", str(cluster.daemons[RECEIVER].pid)]
    tracer = subprocess.Popen(command)
    context.cleanups.callback(tracer.kill)
    if not support.wait_until(lambda: "or damaged" in cluster.read_log(RECEIVER), 60):
        raise support.SetupError("the receiver did not notice the slow read within 60 s")
    if context.arguments.fault == "flip":
        support.flip_bit(copy_path, 119 * MIB)
    time.sleep(1)
    tracer.kill()
    time.sleep(3)
    if context.arguments.fault == "loss":
        cluster.replace_disk(HOLDER)
    time.sleep(10)
    cluster.wait_for_health(40)
    is_intact = blob_path.exists() and blob_path.read_bytes() == payloads[0]
    log_step(f"the receiver's blob is still intact: {is_intact}")
    failures = {"before": cluster.check_read(RECEIVER, spec, payloads)}
    cluster.restart_host(RECEIVER)
    time.sleep(5)
    failures["after"] = cluster.check_read(RECEIVER, spec, payloads)
    return [f"{stage} a restart: {failure}" for stage, failure in failures.items() if failure]


def add_arguments(parser):
    parser.add_argument("--fault", choices=("loss", "flip"), default="loss")


support.run_scenario(run_scenario, __doc__, add_arguments)
