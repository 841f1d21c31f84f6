#!/usr/bin/python3
"""O1: a lead whose disk fails before it has committed a success can be drained.

--control leaves its file system running.
"""

import subprocess
import time

from support import MIB, Cluster, Context, run_scenario


def check_drain(context: Context) -> list[str]:
    cluster = Cluster(context, 6)
    disk = cluster.create_disk(1, "ext4", 200 * MIB)
    cluster.start_hosts()
    lead, sender = cluster.connect_client(1), cluster.connect_client(2)
    flows = [context.coflow.ExpectedFlow(0, 3)]
    spec = lead.create_spec(1, flows, timeout=5)
    lead.open(spec, flows)
    time.sleep(1)
    if not context.arguments.control:
        disk.shut_down()
    sender.send(spec, 0, b"payload", 3)
    command = [cluster.cli_path, "drain", "-t", "45s", "-s", cluster.get_socket_path(1)]
    drained = subprocess.run(command, capture_output=True, text=True)
    return [drained.stdout.strip()] if drained.returncode else []


run_scenario(check_drain, __doc__)
