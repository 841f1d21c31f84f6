#!/usr/bin/python3
"""docs/disk-format.md#failed-disks: the gathers of a host with a stalled disk continue.

A job reads one stored flow of 50 KB while its daemon's disk stalls (reads are delayed by strace).
Its gathers to another host use no disk, and must complete. --control makes the Read through
another client of the same daemon.
"""

import concurrent.futures
import subprocess
import time

import support

RECEIVER, SHARD = 0, 1


def run_scenario(context):
    cluster = support.Cluster(context, 5)
    cluster.start_hosts()
    spec = cluster.store_flows(SHARD, RECEIVER, [support.generate_payload(1, 50_000)])
    cluster.restart_host(RECEIVER)  # The flow is then not in the payload cache.
    cluster.require_health()
    server, caller, other_client = (
        context.cleanups.enter_context(cluster.connect_client(host))
        for host in (SHARD, RECEIVER, RECEIVER)
    )
    server.serve("search", lambda request: b"reply")

    command = ["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=pread64"]
    command += ["-e", "inject=pread64:delay_enter=30s", "-p", str(cluster.daemons[RECEIVER].pid)]
    with concurrent.futures.ThreadPoolExecutor(1) as pool, subprocess.Popen(command) as tracer:
        try:
            time.sleep(0.5)
            if tracer.poll() is not None:
                raise support.SetupError("strace could not attach to the receiver")
            pool.submit((other_client if context.arguments.control else caller).read, spec)
            time.sleep(0.2)
            statuses = [
                caller.gather("search", [SHARD], timeout=0.3).wait().status for _ in range(20)
            ]
        finally:
            tracer.kill()
    miss_count = len(statuses) - statuses.count("complete")
    return [f"{miss_count} of {len(statuses)} gathers missed"] if miss_count > 2 else []


support.run_scenario(run_scenario, __doc__)
