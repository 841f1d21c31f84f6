#!/usr/bin/python3
"""S4, S5: a flow whose read hangs must be rebuilt from its copy, also on a well-filled disk.

A receiver has a flow of 120 MiB, and 100 MiB of free space. One read of that blob never returns
(delayed by strace); all later reads would succeed, and the holder's copy is intact. The promise
holds if the gauges return to 0 and a Read returns the flow. --control leaves 300 MiB free.
"""

import os
import pathlib
import shutil
import subprocess

import support
from support import MIB, log_step

RECEIVER, HOLDER = 0, 1


def stall_next_read(context, process_id, path):
    tracers = {}
    for task in pathlib.Path(f"/proc/{process_id}/task").iterdir():
        trace_path = context.directory / f"trace-{task.name}"
        trace_path.touch()
        command = ["strace", "-qq", "-o", trace_path, "-P", path, "-e", "trace=pread64"]
        command += ["-e", "inject=pread64:delay_enter=400s", "-p", task.name]
        tracers[trace_path] = subprocess.Popen(command)
        context.cleanups.callback(tracers[trace_path].kill)
    is_stalled = support.wait_until(lambda: any(trace.read_text() for trace in tracers), 2)
    for trace_path, tracer in tracers.items():
        if not trace_path.read_text():
            tracer.kill()
            tracer.wait()
    return is_stalled


def run_scenario(context, stall_reads=stall_next_read):
    cluster = support.Cluster(context, 4)
    disk = cluster.create_disk(RECEIVER, "ext4", 600 * MIB, "-m", "0")
    cluster.start_hosts()
    payloads = [support.generate_payload(1, 120 * MIB)]
    spec = cluster.store_flows(HOLDER, RECEIVER, payloads)
    free_bytes = (300 if context.arguments.control else 100) * MIB
    with open(disk.path / "filler", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk.path).free - free_bytes)
    cluster.require_health()

    (blob_path,) = cluster.get_data_directory(RECEIVER).glob("blob-*")
    process_id = cluster.daemons[RECEIVER].pid
    # The daemon can replace its reader thread after strace has attached.
    if not support.wait_until(lambda: stall_reads(context, process_id, blob_path), 20):
        raise support.SetupError("strace saw no read of the receiver's blob")
    if not support.wait_until(lambda: "or damaged" in cluster.read_log(RECEIVER), 30):
        raise support.SetupError("the receiver did not notice the hung read within 30 s")
    cluster.wait_for_health(60)
    log_step(f"gauges: {cluster.get_health_gauges()}")
    log_step(f"write_error: {cluster.get_metrics(RECEIVER)['write_error']}")
    failure = cluster.check_read(RECEIVER, spec, payloads)
    return [f"60 s after the hung read was noticed: {failure}"] if failure else []


if __name__ == "__main__":
    support.run_scenario(run_scenario, __doc__)
