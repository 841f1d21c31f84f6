#!/usr/bin/python3
"""O17: on corruption of the log, the daemon does not start.

One bit of a flow is flipped in the log of its stopped receiver. The script also reports whether the
flow is then read correctly. --control flips a bit of the flow's record instead.
"""

import signal

import support

RECEIVER, SENDER = 0, 1
FLOW_SIZE = 17 * support.KIB


def check_start(context):
    cluster = support.Cluster(context, 3)
    cluster.start_hosts()
    payloads = [support.generate_payload(1, FLOW_SIZE)]
    spec = cluster.store_flows(SENDER, RECEIVER, payloads)
    cluster.kill_host(RECEIVER, signal.SIGTERM)
    (entry,) = (
        entry
        for path in support.list_segments(cluster.get_data_directory(RECEIVER))
        for entry in support.list_payload_entries(path)
        if entry.payload_size == FLOW_SIZE
    )
    offset = entry.payload_offset
    if context.arguments.control:
        offset = entry.path.read_bytes().rindex(entry.record, 0, offset)
    support.flip_bit(entry.path, offset)
    try:
        cluster.start_host(RECEIVER)
    except support.SetupError as error:
        return [] if entry.path.name in str(error) else [f"the file is not named: {error}"]
    failure = cluster.check_read(RECEIVER, spec, payloads)
    return [f"the daemon starts; Read: {failure or 'correct'}"]


support.run_scenario(check_start, __doc__)
