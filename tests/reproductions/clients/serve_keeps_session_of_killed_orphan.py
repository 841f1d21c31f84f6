#!/usr/bin/python3
"""L1: `serve` kills a process of a session without a leader, but not its child in a new session.

As serve_keeps_child_of_killed_orphan (K810), but the child calls setsid. Its parent is alive, has
the program's stdout, and is killed. In the control, the leader waits for the job.
"""

import contextlib
import os
import pathlib
import signal
import time

from support import require, run_reproduction


def run_scenario(cluster, is_control):
    job = (
        "(setsid sleep 30 >/dev/null & echo $! >child_id; wait; echo done) &" + " wait" * is_control
    )
    program = ["sh", "-c", 'setsid sh -c "$0"; sleep 30', job]
    service = cluster.start_cli(1, "serve", "db", "--", *program)
    require(service.stdout.readline(), "serve did not start")
    cluster.run_cli(0, "gather", "db", "host1", "-t", "1s")
    time.sleep(2)
    child_id = int((cluster.directory / "child_id").read_text())
    with contextlib.suppress(FileNotFoundError):
        if pathlib.Path(f"/proc/{child_id}/cwd").readlink() == cluster.directory:
            os.kill(child_id, signal.SIGKILL)
            return ["the child still runs 2 s after the end of the gather"]
    return []


run_reproduction(run_scenario, __doc__)
