#!/usr/bin/python3
"""S3, S5: damage to the frame of a stored flow must be found before a restart needs that frame.

One bit of the header of the log frame with a receiver's flow is flipped. 75 s later, after two
passes of the scrubber, the holder's disk is replaced while the receiver restarts. The receiver then
cannot start, and no other host has the flow. --control flips a bit of the flow's payload instead.
"""

import os
import shutil
import signal
import time

import support
from support import log_step

RECEIVER, HOLDER = 0, 1


def run_scenario(context):
    cluster = support.Cluster(context, 5)
    cluster.start_hosts()
    payloads = [support.generate_payload(1, 50_000)]
    spec = cluster.store_flows(HOLDER, RECEIVER, payloads)
    time.sleep(5)
    directory = cluster.get_data_directory(RECEIVER)
    (entry,) = [
        entry
        for path in support.list_segments(directory)
        for entry in support.list_payload_entries(path)
        if entry.payload_size == len(payloads[0])
    ]
    data, file_status = entry.path.read_bytes(), entry.path.stat()
    frame_offset = data.rindex(data[24:32], 0, entry.payload_offset)
    offset = entry.payload_offset if context.arguments.control else frame_offset
    # Damage on a device does not change the modification time.
    cluster.daemons[RECEIVER].send_signal(signal.SIGSTOP)
    support.flip_bit(entry.path, offset + 10)
    os.utime(entry.path, ns=(file_status.st_atime_ns, file_status.st_mtime_ns))
    cluster.daemons[RECEIVER].send_signal(signal.SIGCONT)
    time.sleep(75)
    cluster.require_health()
    log_step(f"all gauges are 0; write_error: {cluster.get_metrics(RECEIVER)['write_error']}")

    cluster.kill_host(RECEIVER, signal.SIGTERM)
    cluster.replace_disk(HOLDER)
    try:
        cluster.start_host(RECEIVER)
    except support.SetupError:
        log_step(cluster.read_log(RECEIVER).splitlines()[-1])
        shutil.rmtree(directory)
        cluster.start_host(RECEIVER)
    failure = cluster.check_read(RECEIVER, spec, payloads)
    return [f"after two faults that were 75 s apart: {failure}"] if failure else []


support.run_scenario(run_scenario, __doc__)
