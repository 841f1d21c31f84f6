#!/usr/bin/python3
"""S17: a local flow that is damaged before its first copy neither resumes nor fails.

Host 0 sends 8 MiB to itself while the other hosts are paused for 2 s, and one bit of its blob is
flipped meanwhile. The Send still has its source, but the coflow misses. --control flips no bit.
"""

import signal
import time

from support import MIB, Cluster, Context, flip_bit, generate_payload, run_scenario


def check_local_flow(context: Context) -> list[str]:
    coflow = context.coflow
    cluster = Cluster(context, 4)
    cluster.start_hosts()
    payload = generate_payload(0, 8 * MIB)
    client = cluster.connect_client(0)
    flows = [coflow.ExpectedFlow(0, 0)]
    spec = client.create_spec(1, flows, timeout=30)
    client.open(spec, flows)
    for host in (1, 2, 3):
        cluster.daemons[host].send_signal(signal.SIGSTOP)
    handle = client.send(spec, 0, payload, 0)
    time.sleep(2)
    (blob_path,) = cluster.get_data_directory(0).glob("blob-*")
    if not context.arguments.control:
        flip_bit(blob_path, MIB)
    for host in (1, 2, 3):
        cluster.daemons[host].send_signal(signal.SIGCONT)
    try:
        handle.wait(40)
    except coflow.CoflowError as error:
        return [f"the Send failed: {error!r}"]
    cluster.replace_disk(0)
    error = cluster.check_read(0, spec, [payload])
    return [f"the Read from the second copy failed: {error}"] if error else []


run_scenario(check_local_flow, __doc__)
