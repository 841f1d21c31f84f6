#!/usr/bin/python3
"""L1: if the gather ends first, the program and its children are killed.

A child in a new session survives if the leader of that session has exited, although it still has
the program's stdout and so delays the reply. In the control, that leader waits for the child.
"""

import contextlib
import os
import select
import signal

from support import require, run_reproduction, wait_until


def run_scenario(cluster, is_control):
    script = "sleep 20 & echo $! > new; mv new pid" + "; wait" * is_control
    service = cluster.start_cli(1, "serve", "db", "--", "setsid", "--wait", "sh", "-c", script)
    require(service.stdout.readline(), "serve did not start")
    client = cluster.connect_client(0)
    gather = client.gather("db", [1], timeout=1)
    pid_path = cluster.directory / "pid"
    require(wait_until(pid_path.exists, 5), "the program did not start")
    child = os.pidfd_open(int(pid_path.read_text()))
    require(gather.wait().status == "missed", "the gather did not miss")
    has_exited = select.select([child], [], [], 3)[0]
    with contextlib.suppress(ProcessLookupError):
        signal.pidfd_send_signal(child, signal.SIGKILL)
    return [] if has_exited else ["the child still runs 3 s after the end of the gather"]


run_reproduction(run_scenario, __doc__)
