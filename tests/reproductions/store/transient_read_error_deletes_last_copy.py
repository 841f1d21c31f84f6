#!/usr/bin/python3
"""S3: one transient read error during a repair must not delete the last, intact copy.

The receiver loses its disk. While it fetches a blob back, the holder's first read of that blob in
each thread fails with EIO (injected by strace); the bytes on the disk are intact. The promise holds
if a Read returns the flow once reads succeed again. --control injects no error.
"""

import subprocess
import time

import support
from support import MIB, log_step


def run_scenario(context):
    cluster = support.Cluster(context, 5)
    cluster.start_hosts()
    payloads = [support.generate_payload(1, 2 * MIB)]
    spec = cluster.store_flows(1, 0, payloads)
    cluster.require_health()
    (blob_path,) = cluster.get_data_directory(1).glob("blob-*")
    trace_path = context.directory / "trace"

    cluster.kill_host(0)
    command = ["strace", "-f", "-qq", "-o", trace_path, "-P", blob_path, "-e", "trace=pread64"]
    if not context.arguments.control:
        command += ["-e", "inject=pread64:error=EIO:when=1"]
    with subprocess.Popen([*command, "-p", str(cluster.daemons[1].pid)]) as tracer:
        try:
            time.sleep(0.3)
            cluster.replace_disk(0)
            time.sleep(1)
            if tracer.poll() is not None:
                raise support.SetupError("strace could not attach to the holder")
        finally:
            tracer.terminate()
    error_count = trace_path.read_text().count("INJECTED")
    log_step(f"{error_count} reads failed; the holder's blob exists: {blob_path.exists()}")
    cluster.wait_for_health(30)
    failure = cluster.check_read(0, spec, payloads)
    return (
        [f"after one disk loss and {error_count} transient read errors: {failure}"]
        if failure
        else []
    )


support.run_scenario(run_scenario, __doc__)
