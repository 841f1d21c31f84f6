#!/usr/bin/python3
"""S3: one transient read error at a receiver and one failed disk must not lose a flow.

One read of the receiver's blob fails with EIO (injected by strace); its bytes are intact. Without
a second read, the receiver fetches the holder's copy into the same file, which it truncates first.
With --fault flip, that copy has one flipped bit. With --fault loss, the holder loses its disk
during the transfer. The promise holds if a Read returns the flow. --control injects no error.
"""

import subprocess
import time

import support
from support import MIB, log_step

RECEIVER, HOLDER = 0, 1


def run_scenario(context):
    is_loss = context.arguments.fault == "loss"
    cluster = support.Cluster(context, 5, ["link_mbps = 100"] if is_loss else [])
    cluster.start_hosts()
    payloads = [support.generate_payload(1, (60 if is_loss else 2) * MIB)]
    spec = cluster.store_flows(HOLDER, RECEIVER, payloads)
    cluster.require_health()
    (blob_path,) = cluster.get_data_directory(RECEIVER).glob("blob-*")
    (copy_path,) = cluster.get_data_directory(HOLDER).glob("blob-*")
    if not is_loss:
        support.flip_bit(copy_path, 1000)

    trace_path = context.directory / "trace"
    trace_path.touch()
    command = ["strace", "-f", "-qq", "-o", trace_path, "-P", blob_path, "-e", "trace=pread64"]
    if not context.arguments.control:
        command += ["-e", "inject=pread64:error=EIO:when=1"]
    with subprocess.Popen([*command, "-p", str(cluster.daemons[RECEIVER].pid)]) as tracer:
        try:
            if not support.wait_until(lambda: " = " in trace_path.read_text(), 10, 0.01):
                raise support.SetupError("strace saw no read of the receiver's blob")
        finally:
            tracer.terminate()
    error_count = trace_path.read_text().count("INJECTED")
    time.sleep(1)
    if is_loss:
        cluster.replace_disk(HOLDER)
    time.sleep(5)
    cluster.wait_for_health(30)
    is_intact = blob_path.exists() and blob_path.read_bytes() == payloads[0]
    log_step(f"{error_count} reads failed; the receiver's blob is still intact: {is_intact}")
    failure = cluster.check_read(RECEIVER, spec, payloads)
    return [f"after {error_count} transient read errors: {failure}"] if failure else []


def add_arguments(parser):
    parser.add_argument("--fault", choices=("flip", "loss"), default="flip")


support.run_scenario(run_scenario, __doc__, add_arguments)
