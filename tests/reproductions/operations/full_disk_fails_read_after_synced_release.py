#!/usr/bin/python3
"""O18 (K2122): on a full disk, Read waits for a partial release that the disk already has.

Host 0 has three flows of a complete coflow, and the job has released one. Another process then
fills that host's file system, and the sender's daemon is killed, so its copies are rebuilt
elsewhere. Read must return the two other flows, since that release has long been durable.

--control leaves the sender running.
"""

import contextlib
import signal
import subprocess
import time

from support import SetupError, make_payload, require_condition, run_scenario

HOSTS = range(6)
RECEIVER, SENDER, OTHER_HOST = range(3)
REPAIR_TIME_S = 15


def fill_file_system(cluster) -> None:
    """Also opens coflows, until they have used the space that the log has allocated."""
    import coflow

    path = cluster.get_path(RECEIVER, "data") / "filler"
    with contextlib.suppress(OSError), path.open("wb", buffering=0) as file:
        while True:
            file.write(bytes(1 << 16))
    client = cluster.get_client(RECEIVER)
    flows = [coflow.ExpectedFlow(0, OTHER_HOST, OTHER_HOST)]
    for coflow_id in range(2, 2000):
        try:
            client.open(client.create_spec(coflow_id, flows, timeout=1.5), flows)
        except coflow.CoflowError as error:
            return print(f"Open of coflow {coflow_id}: {error}")
    raise SetupError("no Open has failed")


def check_read(cluster, options):
    import coflow

    directory = cluster.get_path(RECEIVER, "data")
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "tmpfs", directory], check=True)
    cluster.start_hosts(HOSTS)
    cluster.require_repair()
    receiver, sender = cluster.get_client(RECEIVER), cluster.get_client(SENDER)
    flows = [coflow.ExpectedFlow(flow_id, RECEIVER, SENDER) for flow_id in range(3)]
    spec = receiver.create_spec(1, flows, timeout=10)
    receiver.open(spec, flows)
    for send in [sender.send(spec, f.id, make_payload(1, f.id, 1000), RECEIVER) for f in flows]:
        send.wait(20)
    receiver.release(spec, [0])
    time.sleep(3)

    fill_file_system(cluster)
    require_condition(set(receiver.read(spec).flows) == {1, 2}, "the first Read lacks flows")
    if not options.control:
        cluster.stop_host(SENDER, signal.SIGKILL)
    time.sleep(REPAIR_TIME_S)
    try:
        flow_ids = set(receiver.read(spec).flows)
    except coflow.CoflowError as error:
        return f"Read gives {type(error).__name__}: {error}"
    return None if flow_ids == {1, 2} else f"Read returns the flows {flow_ids}"


run_scenario(check_read, __doc__)
