#!/usr/bin/python3
"""O17: one transient read error must not make the daemon call an intact log corrupt.

When the only host of a cluster starts, one read of a segment fails with EIO (injected by strace).
The error must not say that the segment is corrupt, since the operator is then told to move the only
copy of the data aside. --control injects no error.
"""

import signal

import support
from support import log_step


def run_scenario(context):
    cluster = support.Cluster(context, 1, ["allow_single_copy = true"])
    cluster.start_hosts()
    payloads = [support.generate_payload(1, 50_000)]
    spec = cluster.store_flows(0, 0, payloads)
    cluster.kill_host(0, signal.SIGTERM)

    segment_path = support.list_segments(cluster.get_data_directory(0))[0]
    prefix = ["strace", "-D", "-qq", "-o", "/dev/null", "-P", segment_path, "-e", "trace=pread64"]
    if not context.arguments.control:
        prefix += ["-e", "inject=pread64:error=EIO:when=1"]
    message = ""
    try:
        cluster.start_host(0, prefix)
    except support.SetupError:
        message = cluster.read_log(0).splitlines()[-1]
    cluster.kill_host(0)
    cluster.start_host(0)
    failure = cluster.check_read(0, spec, payloads)
    log_step(f"Read after the next start: {failure or 'intact'}")
    if "is corrupt" in message:
        return [f"an intact log was reported as corrupt: {message}"]
    return [failure] if failure else []


support.run_scenario(run_scenario, __doc__)
