#!/usr/bin/python3
"""O11: after SIGTERM, a daemon exits within 30 s of its drain, also if its disk is stalled.

The file system of host 0 is frozen, and a Send to it starts a write. The daemon then gets SIGTERM,
and must have exited 50 s later. --control thaws the file system before the signal.
"""

import contextlib
import signal
import time

import support
from support import MIB, log_step


def run_scenario(context):
    cluster = support.Cluster(context, 4)
    disk = cluster.create_disk(0, "ext4", 64 * MIB)
    cluster.start_hosts()
    payloads = [support.generate_payload(1, 1000)]
    cluster.store_flows(1, 0, payloads)
    daemon = cluster.daemons[0]
    with contextlib.ExitStack() as stack:
        support.run_command("fsfreeze", "--freeze", disk.path)
        stack.callback(support.run_command, "fsfreeze", "--unfreeze", disk.path)
        with contextlib.suppress(context.coflow.CoflowError):
            cluster.store_flows(1, 0, payloads, lead=1, timeout=2)
        if context.arguments.control:
            stack.close()
            time.sleep(1)
        daemon.send_signal(signal.SIGTERM)
        if support.wait_until(lambda: daemon.poll() is not None, 50):
            return []
        log_step(cluster.read_log(0).splitlines()[-1])
    return ["the daemon has not exited 50 s after SIGTERM"]


support.run_scenario(run_scenario, __doc__)
