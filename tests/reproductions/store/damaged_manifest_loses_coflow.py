#!/usr/bin/python3
"""S3, S5, O17, B4: one flipped bit on one disk must not lose a complete coflow.

Host 0 receives a coflow, and then 320 MiB of other flows, so that a start no longer verifies the
first coflow's records. One bit of that coflow's receiver fact is flipped in host 0's
log, and host 0 restarts. The flows, their second copies and the witnesses' facts are all intact.
The promise holds if Read returns the flows, either at once or after the documented remedy: a
restart with an empty directory. With --damaged-host 2, the bit is flipped in the log of a witness
that has no copy of the flows; host 0 receives other coflows while that witness is down, and then
restarts with it, 2 s before witness 3. --control flips no bit.
"""

import signal
import time

import support
from support import KIB, MIB, log_step

RECEIVER_FACT_GROUP_KIND = 7


def add_arguments(parser):
    parser.add_argument("--damaged-host", type=int, default=0, help="0: receiver; 2: a witness")
    parser.add_argument("--fact-index", type=int, default=0, help="0: the outcome; 1: the manifest")


def decode_fact_index(record):
    """A fact record of owner 0 is: type, owner, key (8 bytes), kind, index."""
    return record[11]


def run_scenario(context):
    host = context.arguments.damaged_host
    cluster = support.Cluster(context, 5)
    cluster.start_hosts()
    payloads = [
        support.generate_payload(n, size) for n, size in enumerate([KIB, 200 * KIB, 2 * MIB])
    ]
    filler = [support.generate_payload(9, MIB)] * 64
    cluster.store_flows(2, 0, filler[:1])
    spec = cluster.store_flows(1, 0, payloads)
    for _ in range(5):
        cluster.store_flows(2, 0, filler)
    time.sleep(8)  # The witnesses save their watermarks.
    cluster.require_health()
    if failure := cluster.check_read(0, spec, payloads):
        raise support.SetupError(f"Read before the trigger: {failure}")
    log_step(f"the coflow is complete; host 1 has {cluster.get_metrics(1)['held_copies']} copies")

    cluster.kill_host(host, signal.SIGTERM)
    if host != 0:
        for _ in range(20):
            cluster.store_flows(3, 0, [b"other"])
        cluster.kill_host(0, signal.SIGTERM)
        cluster.kill_host(3, signal.SIGTERM)
    segments = support.list_segments(cluster.get_data_directory(host))
    entries = [entry for path in segments for entry in support.list_payload_entries(path)]
    (blob_path,) = cluster.get_data_directory(0).glob("blob-*")
    key = int(blob_path.name.split("-")[1], 16)
    fact = [
        entry
        for entry in entries
        if entry.group_kind == RECEIVER_FACT_GROUP_KIND
        and entry.record[2:10] == key.to_bytes(8, "little")
        and decode_fact_index(entry.record) == context.arguments.fact_index
    ][-1]
    if not context.arguments.control:
        support.flip_bit(fact.path, fact.payload_offset + 3)
        log_step(f"flipped one bit at offset {fact.payload_offset + 3} of {fact.path.name}")
    try:
        cluster.start_host(host)
    except support.SetupError as error:
        log_step(f"host {host} refused its directory, which is emptied: {str(error)[-300:]}")
        cluster.replace_disk(host)
    if host != 0:
        cluster.start_host(0)
        time.sleep(2)
        cluster.start_host(3)
    cluster.require_health()
    log_step(f"Read after the restart: {cluster.check_read(0, spec, payloads) or 'correct'}")

    support.wait_until(lambda: cluster.get_metrics(1)["held_copies"] == 0, 15)
    log_step(f"host 1 has {cluster.get_metrics(1)['held_copies']} copies")
    log_step(
        f"gauges: {cluster.get_health_gauges()}, flows_lost {cluster.get_metrics(0)['flows_lost']}"
    )
    if cluster.check_read(0, spec, payloads) is None:
        return []
    cluster.replace_disk(host)
    cluster.require_health()
    failure = cluster.check_read(0, spec, payloads)
    log_step(f"Read after a restart with an empty directory: {failure or 'correct'}")
    return [f"one flipped bit on one disk lost a complete coflow: {failure}"] if failure else []


support.run_scenario(run_scenario, __doc__, add_arguments)
