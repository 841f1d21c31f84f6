#!/usr/bin/python3
"""S3, S5: a blob that cannot be opened must be rebuilt, like one that cannot be read.

Each open of one blob fails with EUCLEAN (injected by strace), as with a damaged inode. Other files
work. With --role holder, the blob is the second copy: after 45 s the receiver loses its disk, once
the gauges are 0. With --role receiver, it is the receiver's own, and the second copy is intact.
The promise holds if a Read then returns the flow. --control makes the blob's reads fail instead.
"""

import subprocess
import time

import support
from support import MIB, log_step

RECEIVER, HOLDER = 0, 1


def add_arguments(parser):
    parser.add_argument("--role", choices=["holder", "receiver"], default="holder")
    parser.add_argument("--error", default="EUCLEAN")


def run_scenario(context):
    arguments = context.arguments
    cluster = support.Cluster(context, 5)
    cluster.start_hosts()
    payloads = [support.generate_payload(1, 2 * MIB)]
    spec = cluster.store_flows(HOLDER, RECEIVER, payloads)
    cluster.require_health()
    host = HOLDER if arguments.role == "holder" else RECEIVER
    (blob_path,) = cluster.get_data_directory(host).glob("blob-*")
    trace_path = context.directory / "trace"

    call = "pread64" if arguments.control else "openat"
    command = ["strace", "-f", "-qq", "-o", trace_path, "-P", blob_path, "-P", blob_path.name]
    command += ["-e", f"trace={call}", "-e", f"inject={call}:error={arguments.error}"]
    with subprocess.Popen([*command, "-p", str(cluster.daemons[host].pid)]) as tracer:
        try:
            time.sleep(45)
            error_count = trace_path.read_text().count("INJECTED")
            if tracer.poll() is not None or error_count == 0:
                raise support.SetupError("strace injected no error")
            metrics = cluster.get_metrics(host)
            log_step(
                f"{error_count} calls failed; copies_damaged: {metrics['copies_damaged']}, "
                f"is_failing: {metrics['is_failing']}, gauges: {cluster.get_health_gauges()}"
            )
            if host == HOLDER:
                cluster.require_health()
                cluster.replace_disk(RECEIVER)
                cluster.wait_for_health(15)
            failure = cluster.check_read(RECEIVER, spec, payloads)
        finally:
            tracer.terminate()
    return (
        [f"45 s after the damage, of which {error_count} calls told: {failure}"] if failure else []
    )


support.run_scenario(run_scenario, __doc__, add_arguments)
