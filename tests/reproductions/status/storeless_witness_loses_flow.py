#!/usr/bin/python3
"""B4, S3: of two hosts, one runs as an embedded node without its data directory for 4 s.

Meanwhile the other starts with an empty disk, and takes itself for new. The flow and its intact
copy are then lost. With --control, the first host is stopped for those 4 s.
"""

import contextlib
import shutil
import signal
import time

from support import BackgroundCall, run_reproduction


def check_flow(context):
    import coflow

    cluster = context.create_cluster(range(2))
    cluster.start_cluster()
    spec = cluster.transfer_flow(1, 1, 0, b"acknowledged")
    time.sleep(7)
    cluster.kill_host(0)
    cluster.kill_host(1, signal.SIGTERM)
    shutil.rmtree(cluster.get_data_directory(0))
    node = None
    if not context.is_control:
        with contextlib.suppress(coflow.CoflowError):  # A refusal of this start keeps the promise.
            node = coflow.Client.start_embedded(cluster.directory / "cluster.toml", 1)
    cluster.start_hosts([0])
    time.sleep(4)
    if node:
        node.close()
    cluster.start_hosts([1])
    time.sleep(10)
    read = BackgroundCall(cluster.connect_client(0).read, spec)
    read.wait_for_end(25)
    print(f"Read: {read.describe_result()}")
    is_readable = bool(read.result and read.result.flows)
    return is_readable, f"the acknowledged flow is readable: {is_readable}"


run_reproduction(__doc__, check_flow)
